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

// WithoutZonesOf returns the configuration in which no zone lists these machines.
func (c *Config) WithoutZonesOf(machines ...string) *Config {
	next := c.clone()
	next.Zones = map[string][]string{}
	for zone, listed := range c.Zones {
		listed = slices.DeleteFunc(slices.Clone(listed), func(m string) bool { return slices.Contains(machines, m) })
		if len(listed) > 0 {
			next.Zones[zone] = listed
		}
	}
	return next
}
