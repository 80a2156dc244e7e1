package rig

import (
	"errors"
	"strconv"

	"example.com/muster/internal/config/fleet"
)

// GiveWitnesses runs `muster upgrade` or `muster migrate` on a fleet from an earlier release, and
// starts the witnesses that it adds. It returns all that the command printed.
func (f *Fleet) GiveWitnesses(subcommand string, args ...string) string {
	f.t.Helper()
	f.AwaitStarted()
	ports := f.Settings.WitnessesFor(f.Groups) * blockPorts
	args = append(args, "--witness-port", strconv.Itoa(f.reserve(ports)+ports))
	var out string
	var failure error
	ended, runner := make(chan struct{}), &Fleet{Options: f.Options, Config: f.Config, t: f.t}
	go func() {
		defer close(ended)
		out, failure = runner.Run(subcommand, args...)
	}()
	f.Await("fleet.toml has witnesses", func() error {
		select {
		case <-ended:
			f.must(failure)
		default:
		}
		if latest, err := fleet.Load(f.Config.Dir); err != nil || !latest.HasWitnesses() {
			return errors.New("it has none")
		}
		return nil
	})
	f.Reload()
	if f.Witnesses == nil {
		f.StartWitnesses()
	}
	<-ended
	f.must(failure)
	return out
}
