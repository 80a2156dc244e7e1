package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// A SiteState is what an operator has said of a site, which is a zone or a single host.
type SiteState string

const (
	InService SiteState = ""
	// Drained means that its voters lead only while no other can.
	Drained SiteState = "drained"
	// Lost means that too, and that commands do without its voters, and that its slots may have stand-ins.
	Lost SiteState = "lost"
)

// Sites has the states of those that are not in service, by name. No vote depends on it.
type Sites map[string]SiteState

// Of returns the graver of a host's own state and its zone's.
func (s Sites) Of(h Host) SiteState {
	if s[h.Zone] == Lost {
		return Lost
	}
	return cmp.Or(s[h.Name], s[h.Zone])
}

// With returns a copy in which one site has another state.
func (s Sites) With(site string, state SiteState) Sites {
	next := Sites{}
	maps.Copy(next, s)
	next[site] = state
	if state == InService {
		delete(next, site)
	}
	return next
}

// In reports whether a host is a site, or is in it.
func (h Host) In(site string) bool { return site != "" && (h.Name == site || h.Zone == site) }

// IsLost reports whether a host, or its zone, is lost.
func (c *Config) IsLost(host string) bool {
	return len(c.Sites) > 0 && c.Sites.Of(c.machine(host)) == Lost
}

// That returns the names of the sites in a state, in order.
func (s Sites) That(state SiteState) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(site string) bool { return s[site] != state })
}

// WithSites returns the configuration in which the sites have other states.
func (c *Config) WithSites(sites Sites) *Config {
	next := *c
	next.Sites = sites
	return &next
}

// WithZonesRebuilt returns the configuration in which a lost zone's idle hosts may take the place of those that
// are leaving it. Such a zone is no longer lost as a whole, and each of its other hosts is lost in its own right.
func (c *Config) WithZonesRebuilt(leaving []string) *Config {
	sites, busy := c.Sites, c.votersByHost()
	isIdle := func(host string) bool { return busy[host] == nil && !slices.Contains(leaving, host) }
	for _, host := range leaving {
		zone := c.ZoneOf(host)
		if sites[zone] != Lost || !slices.ContainsFunc(c.Zones[zone], isIdle) {
			continue
		}
		sites = sites.With(zone, InService)
		for _, old := range slices.DeleteFunc(slices.Clone(c.Zones[zone]), isIdle) {
			sites = sites.With(old, Lost)
		}
	}
	return c.WithSites(sites)
}

// CheckNoneLost is for a command that would take a lost site's stand-ins for moves that have begun.
func (c *Config) CheckNoneLost() error {
	if lost := c.Sites.That(Lost); len(lost) > 0 {
		return fmt.Errorf("%s is lost, so nothing has been changed. Once it is back, run `muster site return --dir %s %[1]s`; "+
			"or if it is gone for good, remove its hosts with `muster host remove --gone`", lost[0], c.Dir)
	}
	return nil
}

func (c *Config) checkSites() error {
	for site, state := range c.Sites {
		if site == "" || state != Drained && state != Lost {
			return fmt.Errorf("sites.%q is %q: put back what `muster site` wrote", site, state)
		}
	}
	return nil
}

const sitesHeading = "# The zones and hosts that are out of service, until `muster site return`."

func (c *Config) renderSites() (text string) {
	if len(c.Sites) > 0 {
		text = sitesHeading + "\n"
	}
	for _, site := range slices.Sorted(maps.Keys(c.Sites)) {
		text += fmt.Sprintf("sites.%q = %q\n", site, c.Sites[site])
	}
	return text
}
