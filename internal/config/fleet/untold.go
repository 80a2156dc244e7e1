package fleet

import (
	"os"
	"slices"
	"strings"
)

// untoldFile lists the hosts of witnesses that a change has missed which makes them wait for the first zone, as naming the zones
// or that zone's return does. A zone that is cut off cannot be asked, so the folder that sent the change remembers. It is in no bundle.
const untoldFile = "untold"

// Untold returns the hosts that are not known to have such a change.
func (c *Config) Untold() ([]string, error) {
	text, err := readIfAny(c.path(untoldFile))
	return strings.Fields(string(text)), err
}

// RecordMissed follows an offer of the folder's files to every host. It is given the configuration from before the change.
func (c *Config) RecordMissed(before *Config, missed []string) error {
	old, err := c.Untold()
	if err != nil {
		return err
	}
	missed = slices.Concat(missed, c.revokedWitnessHosts())
	untold := append(c.newlyHeldBack(before), old...)
	untold = slices.DeleteFunc(untold, func(host string) bool { return !slices.Contains(missed, host) })
	untold = slices.Compact(slices.Sorted(slices.Values(untold)))
	switch {
	case slices.Equal(old, untold):
		return nil
	case len(untold) == 0:
		return os.Remove(c.path(untoldFile))
	}
	return writeFiles(c.Dir, file{untoldFile, []byte(strings.Join(untold, "\n") + "\n"), public})
}

// newlyHeldBack returns the hosts of the witnesses that wait for a first zone, and did not before.
func (c *Config) newlyHeldBack(before *Config) (hosts []string) {
	for _, w := range before.WitnessGroups() {
		if c.HasVoter(Voter{Group: w}) == nil && c.RollCallPlaces(w).InFirstZone != nil && before.RollCallPlaces(w).InFirstZone == nil {
			for _, addr := range c.row(w) {
				hosts = append(hosts, HostOf(addr))
			}
		}
	}
	return hosts
}

// revokedWitnessHosts are offered no files, and hosts that have missed the revocation still count their voters.
func (c *Config) revokedWitnessHosts() []string {
	addrs := slices.Concat(c.WitnessVoters...)
	return slices.DeleteFunc(c.RevokedHosts(), func(host string) bool {
		return !slices.ContainsFunc(addrs, func(addr string) bool { return HostOf(addr) == host })
	})
}
