package fleet

import (
	"fmt"
	"maps"
	"slices"
)

// ZoneOf returns the zone that fleet.toml gives a machine, or "".
func (c *Config) ZoneOf(machine string) string {
	for zone, machines := range c.Zones {
		if slices.Contains(machines, machine) {
			return zone
		}
	}
	return ""
}

func (c *Config) checkZones() error {
	zoneOf := map[string]string{}
	for _, zone := range slices.Sorted(maps.Keys(c.Zones)) {
		for _, machine := range c.Zones[zone] {
			if other, listed := zoneOf[machine]; listed {
				return fmt.Errorf("zones lists %s in %q and in %q: list each machine once", machine, other, zone)
			}
			zoneOf[machine] = zone
		}
	}
	return nil
}

// renderZones returns the lines of fleet.toml that list the zones, if there are any.
func (c *Config) renderZones() string {
	if len(c.Zones) == 0 {
		return ""
	}
	text := "\n# The machines of each zone, as the fleet page and the metrics name them.\n"
	for _, zone := range slices.Sorted(maps.Keys(c.Zones)) {
		text += fmt.Sprintf("zones.%q = [%s]\n", zone, quoted(c.Zones[zone]))
	}
	return text
}

// WithoutZonesOf returns the configuration in which no zone, and no other list of hosts, has these machines.
func (c *Config) WithoutZonesOf(machines ...string) *Config {
	next := c.clone()
	isLeaving := func(m string) bool { return slices.Contains(machines, m) }
	next.Zones, next.WitnessHosts = map[string][]string{}, slices.DeleteFunc(slices.Clone(c.WitnessHosts), isLeaving)
	for _, machine := range machines {
		next.Sites = next.Sites.With(machine, InService)
	}
	for zone, listed := range c.Zones {
		listed = slices.DeleteFunc(slices.Clone(listed), isLeaving)
		if len(listed) > 0 {
			next.Zones[zone] = listed
		} else {
			next.Sites = next.Sites.With(zone, InService)
		}
	}
	return next
}

// ZoneNames returns the names of the zones, in order.
func (c *Config) ZoneNames() []string { return slices.Sorted(maps.Keys(c.Zones)) }
