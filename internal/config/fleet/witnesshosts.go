package fleet

import (
	"fmt"
	"slices"

	"example.com/muster/internal/store/witness"
)

// MayRun reports whether a plan may put a voter of a data group or a witness on a host.
func (c *Config) MayRun(host string, group int) bool {
	return len(c.WitnessHosts) == 0 || slices.Contains(c.WitnessHosts, host) == witness.Is(group)
}

// withWitnessHost returns the configuration in which one more host is kept for the witnesses.
func (c *Config) withWitnessHost(host string) (*Config, error) {
	switch {
	case slices.Contains(c.WitnessHosts, host):
		return c, nil
	case len(c.VotersOn(host)) > 0:
		return nil, fmt.Errorf("%s has voters already, so it cannot be kept for the witnesses", host)
	}
	next := *c
	next.WitnessHosts, next.AcceptsSharing = append(slices.Clip(c.WitnessHosts), host), false
	return &next, nil
}

func (c *Config) hasWitnessHostsOf(other *Config) bool {
	return slices.Equal(c.WitnessHosts, other.WitnessHosts) && c.AcceptsSharing == other.AcceptsSharing
}

const witnessHostsHeading = "# The hosts that are kept for the witnesses."

func (c *Config) renderWitnessHosts() string {
	if c.AcceptsSharing {
		return acceptingLine + " # the witnesses may share the groups' hosts\n"
	} else if len(c.WitnessHosts) == 0 {
		return ""
	}
	return fmt.Sprintf("%s\nwitness_hosts = [%s]\n", witnessHostsHeading, quoted(c.WitnessHosts))
}
