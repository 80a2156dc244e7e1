package rig

import (
	"errors"
	"strconv"

	"example.com/muster/internal/config/fleet"
)

// GiveWitnesses runs `muster migrate` on a fleet from an earlier release, and
// starts the witnesses that it adds. It returns all that the command printed.
func (f *Fleet) GiveWitnesses(args ...string) string {
	f.t.Helper()
	f.AwaitStarted()
	ports := f.Settings.WitnessesFor(f.Groups) * blockPorts
	args = append(args, "--witness-port", strconv.Itoa(f.reserve(ports)+ports))
	var out string
	var failure error
	ended, runner := make(chan struct{}), &Fleet{Options: f.Options, Config: f.Config, t: f.t}
	go func() {
		defer close(ended)
		out, failure = runner.runConfirming("migrate", args...)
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

// Migrate runs `muster migrate` where that adds no witnesses, and confirms its plan if it shows one.
func (f *Fleet) Migrate(args ...string) string {
	f.t.Helper()
	out, err := f.runConfirming("migrate", args...)
	f.must(err)
	return out
}

// runConfirming is Run for a subcommand that fails if it has a plan to confirm.
func (f *Fleet) runConfirming(subcommand string, args ...string) (string, error) {
	out, err := f.Run(subcommand, args...)
	if plan := PlanIn(out); err != nil && plan != "" {
		return f.Run(subcommand, append(args, "--confirm", plan)...)
	}
	return out, err
}
