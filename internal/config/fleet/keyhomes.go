package fleet

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/store/keyspace"
)

// A KeyHome is a range of hash slots, and the zones that should lead it, the best first. Users know it as a home.
//
// A group belongs to the home in which it has most of its hash slots. So the file lists no groups, and
// leadership follows the hash slots through any resize or move.
type KeyHome struct {
	HashSlots string   `toml:"hash_slots"`
	Lead      []string `toml:"lead"`
}

// Range returns the hash slots of a home that has been checked.
func (h KeyHome) Range() keyspace.Range {
	r, _ := keyspace.ParseRange(h.HashSlots)
	return r
}

// HomeNames returns the names of the homes, in the order of their hash slots.
func (c *Config) HomeNames() []string {
	names := slices.Sorted(maps.Keys(c.KeyHomes))
	slices.SortStableFunc(names, func(a, b string) int { return c.KeyHomes[a].Range().First - c.KeyHomes[b].Range().First })
	return names
}

// HomeRanges returns the hash slots of each of [Config.HomeNames]. If there are any, each hash slot is in exactly one.
func (c *Config) HomeRanges() (ranges []keyspace.Range) {
	for _, name := range c.HomeNames() {
		ranges = append(ranges, c.KeyHomes[name].Range())
	}
	return ranges
}

// HomeOf returns the name of the home of a group with these hash slots, or "" if it has none.
func (c *Config) HomeOf(hashSlots []keyspace.Range) string {
	if len(c.KeyHomes) == 0 || len(hashSlots) == 0 {
		return ""
	}
	shares := keyspace.Shares(hashSlots, c.HomeRanges())
	return c.HomeNames()[slices.Index(shares, slices.Max(shares))]
}

func (c *Config) checkKeyHomes() error {
	const rule = "every hash slot must be in exactly one home"
	next := 0
	for name, h := range c.KeyHomes {
		if _, err := keyspace.ParseRange(h.HashSlots); err != nil {
			return fmt.Errorf("hash_slots of home %q: %w", name, err)
		}
	}
	for _, name := range c.HomeNames() {
		h := c.KeyHomes[name]
		switch r := h.Range(); {
		case !isLabel(name):
			return fmt.Errorf("a home is named %q: use lower-case letters, digits and hyphens", name)
		case len(h.Lead) == 0 || len(slices.Compact(slices.Sorted(slices.Values(h.Lead)))) < len(h.Lead):
			return fmt.Errorf(`lead of home %q must list zones, each once, as in ["east", "west"]`, name)
		case r.First != next:
			return fmt.Errorf("home %q begins at hash slot %d, and should begin at %d: %s", name, r.First, next, rule)
		}
		next = h.Range().Last + 1
	}
	if len(c.KeyHomes) > 0 && next < keyspace.HashSlots {
		return fmt.Errorf("no home has the hash slots from %d on: %s", next, rule)
	}
	return nil
}

// checkKeyHomesEdit has the rules that hold only for an edit. A zone that has since been removed must not stop a voter from starting.
func (c *Config) checkKeyHomesEdit(edited *Config, force bool) error {
	for _, name := range edited.HomeNames() {
		is, was := edited.KeyHomes[name], c.KeyHomes[name]
		if !edited.HasWitnesses() {
			return errors.New("this fleet has no witnesses yet: run `muster migrate` first")
		}
		for _, zone := range is.Lead {
			if edited.Zones[zone] == nil && !slices.Contains(was.Lead, zone) {
				return fmt.Errorf("home %q is to be led from %q, which is not among the zones: correct the name", name, zone)
			}
		}
	}
	if len(c.KeyHomes) > 0 && len(edited.KeyHomes) > 0 && !slices.Equal(c.HomeRanges(), edited.HomeRanges()) && !force {
		return errors.New("that changes the homes' hash slots, from which clients make their keys, so they would no longer " +
			"find their sessions: change only lead, or pass --force")
	}
	return nil
}

func (c *Config) hasKeyHomesOf(other *Config) bool {
	return c.renderKeyHomes() == other.renderKeyHomes()
}

func (c *Config) renderKeyHomes() (text string) {
	for _, name := range c.HomeNames() {
		text += fmt.Sprintf("homes.%s = { hash_slots = %q, lead = [%s] }\n", name, c.KeyHomes[name].HashSlots, quoted(c.KeyHomes[name].Lead))
	}
	return text
}
