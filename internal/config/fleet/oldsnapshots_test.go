package fleet

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/protocol/roster"
)

// part moves the witnesses' voters of [onHosts] to hosts of their own.
func part(t *testing.T, c *Config) {
	t.Helper()
	next := planParting(t, c)
	ok(t, must(Load(c.Dir)).Publish(t.Context(), "rebalance", next))
}

func planParting(t *testing.T, c *Config) *Config {
	t.Helper()
	for slot := range Slots {
		ok(t, must(Load(c.Dir)).AddWitnessHost(t.Context(), Host{Name: fmt.Sprint("w", slot)}))
	}
	c = must(Load(c.Dir))
	next := c
	for _, group := range c.WitnessGroups() {
		for slot := range Slots {
			next = next.Relocated(Relocation{Voter: Voter{group, slot}, To: fmt.Sprint("w", slot)})
		}
	}
	return next
}

func TestAnEditThatPartsTheWitnessesAndChangesThePasswordLocksNoHostOut(t *testing.T) {
	c := onHosts(t)
	host, next := joined(t, c, "h0"), planParting(t, c)
	offer(t, c, host, bundle.Newer)
	text := must(Load(c.Dir)).edit(string(must(os.ReadFile(c.path(configFile)))), next)
	ok(t, os.WriteFile(c.path(configFile), text, public), os.WriteFile(c.PasswordsPath(), []byte(strings.Repeat("new", 10)+"\n"), 0o600))
	ok(t, apply(t, c, ApplyOptions{Force: true}))
	offer(t, c, host, bundle.Newer)
}

func TestAHostFromBeforeAPartingLearnsNoLaterCredential(t *testing.T) {
	c := onHosts(t)
	healthy, restored := joined(t, c, "h0"), joined(t, c, "h1")
	part(t, c)
	offer(t, c, healthy, bundle.Newer)
	ok(t, addUser(t, c, "later", "read"))
	offer(t, c, healthy, bundle.Newer)
	if _, err := restored.Take(t.Context(), c.WholeBundle(), "h1"); err == nil {
		t.Error("[stale-read] it has taken the files")
	}
	wantUsers(t, restored)
}

func TestAWitnessOnTheHostsThatItHasLeftIsNotBelieved(t *testing.T) {
	c := onHosts(t)
	believes := func(hosts ...string) bool {
		var members []roster.Process
		for slot, host := range hosts {
			members = append(members, roster.Process{Slot: slot, Addr: host + ":6994"})
		}
		return must(Load(c.Dir)).WitnessCheck(new(must(c.Users())))(members) == nil
	}
	if !believes("h0", "h1", "h2", "h3", "h4") {
		t.Error("a witness that shares is not believed")
	}
	part(t, c)
	if !believes("h0", "h1", "h2", "h3", "h4") {
		t.Error("[stalled] a witness that has yet to leave is not believed")
	}
	ok(t, addUser(t, c, "later", "read"))
	if !believes("w0", "w1", "w2", "h3", "h4") || believes("w0", "w1", "h2", "h3", "h4") {
		t.Error("[stale-read] after the parting, only a witness whose majority has left must be believed")
	}
}

func TestAVoterJudgesWitnessesByTheFilesThatAdmitItsClients(t *testing.T) {
	c := onHosts(t)
	voter := must(c.Credentials(0, 0))
	restored := []roster.Process{{Slot: 0, Addr: "h0:6994"}, {Slot: 1, Addr: "h1:6994"}, {Slot: 2, Addr: "h2:6994"}}
	part(t, c)
	ok(t, addUser(t, c, "later", "read"))
	if voter.Users().Find("later") == nil || voter.CheckWitness(restored) == nil {
		t.Error("[stale-read] it does not both admit the user and refuse the witness")
	}
}

func TestAMergeAcrossAPartingRetiresWhatOldHostsMayKnow(t *testing.T) {
	for _, partedSideMerges := range []bool{true, false} {
		a := onHosts(t)
		b := copyOf(t, a)
		part(t, a)
		ok(t, addUser(t, b, "smf", "read"))
		if !partedSideMerges {
			a, b = b, a
		}
		ok(t, apply(t, a, splitFrom(b)))
		if list := must(a.Users()); len(list.RotationsDue()) != 2 {
			t.Errorf("[stale-read] the rotations due are %v", list.RotationsDue())
		}
	}
}
