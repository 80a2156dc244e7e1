package fleet

import (
	"strings"
	"testing"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

const twoHomes = `homes.a = { hash_slots = "0-8191", lead = ["z1", "z2"] }
homes.b = { hash_slots = "8192-16383", lead = ["z2", "z1"] }
`

func withHomes(lines string) (*Config, error) {
	return parseConfig("", append(placedOn(6, zonedHosts(6, 3), 6).render(), lines...))
}

func TestGroupsAreLedFromTheirHomesBesideAWitness(t *testing.T) {
	for drained, want := range map[string][2]string{"z0": {"z1", "z2"}, "z1": {"z2", "z2"}, "z2": {"z1", "z1"}} {
		c := must(withHomes(twoHomes)).WithSites(Sites{drained: Drained})
		for group := range c.Groups {
			p := c.Leadership(group, keyspace.Even(c.Groups).RangesOf(group))
			zoneOf := func(slot int) string { return c.HostAt(c.Addr(group, slot)).Zone }
			home := want[group/3]
			if zoneOf(p.Order[0]) != home || zoneOf(p.Order[Slots-1]) != drained || len(c.NearWitnesses(group, home)) != 1 {
				t.Errorf("with %s drained, group %d prefers %v of %v, and witnesses %v", drained, group, p.Order, c.Voters[group], c.NearWitnesses(group, home))
			}
			for slot := range Slots {
				if p.AtHome[slot] != (zoneOf(slot) == home) || p.Shunned[slot] != (zoneOf(slot) == drained) {
					t.Errorf("with %s drained, group %d at %v has %+v", drained, group, c.Voters[group], p)
				}
			}
		}
		if w := witness.Group(0); c.HostAt(c.Addr(w, c.Preference(w)[0])).Zone == c.HostAt(c.Addr(w+1, c.Preference(w + 1)[0])).Zone {
			t.Errorf("with %s drained, one zone leads both witnesses", drained)
		}
	}
}

func TestBadHomesAreRefused(t *testing.T) {
	published := must(withHomes(twoHomes))
	for _, bad := range []struct{ from, to, want string }{
		{"0-8191", "0-8192", "exactly one home"},
		{"0-8191", "1-8191", "exactly one home"},
		{"16383", "16000", "from 16001 on"},
		{"16383", "16384", "no hash slot or range"},
		{`"z1", "z2"`, "", "must list zones"},
		{`"z1", "z2"`, `"z1", "z1"`, "each once"},
		{`"z1", "z2"`, `"z9"`, "not among the zones"},
		{"homes.a", `homes."A b"`, "lower-case"},
		{"819", "409", "no longer find their sessions"},
	} {
		edited, err := withHomes(strings.ReplaceAll(twoHomes, bad.from, bad.to))
		if err == nil {
			err = published.checkKeyHomesEdit(edited, false)
		}
		wantError(t, err, bad.want)
	}
}

func TestLosingASiteKeepsTheOperatorsText(t *testing.T) {
	const tables = "\n# Ours.\n[homes.all]\nhash_slots = \"0-16383\"\nlead = [\"z1\"]\n"
	text := string(placedOn(2, zonedHosts(7, 3), 6).render()) + tables
	c, v := must(parseConfig("", []byte(text))), Voter{witness.Group(1), 0}
	lost := must(c.WithSites(Sites{"z0": Lost}).WithSecondHomes(Relocation{Voter: v, To: "h6"}))
	edited := c.edit(text, lost)
	if moved := lost.Arrived(v); !lost.hasGroupsOf(edited) || !moved.hasGroupsOf(lost.edit(string(edited), moved)) {
		t.Errorf("the edit has failed:\n%s", edited)
	}
	if back := string(lost.edit(string(edited), c)); back != text {
		t.Errorf("after the return, the file is:\n%s", back)
	}
}
