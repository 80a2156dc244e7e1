package fleet

import (
	"context"
	"fmt"
	"maps"
	"os"
	"regexp"
	"strings"
	"testing"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/users"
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
	if !believes(c, "h0", "h1", "h2", "h3", "h4") {
		t.Error("a witness that shares is not believed")
	}
	part(t, c)
	if !believes(c, "h0", "h1", "h2", "h3", "h4") {
		t.Error("[stalled] a witness that has yet to leave is not believed")
	}
	ok(t, addUser(t, c, "later", "read"))
	if !believes(c, "w0", "w1", "w2", "h3", "h4") || believes(c, "w0", "w1", "h2", "h3", "h4") {
		t.Error("[stale-read] after the parting, only a witness whose majority has left must be believed")
	}
}

func TestAVoterJudgesWitnessesByTheFilesThatAdmitItsClients(t *testing.T) {
	c := onHosts(t)
	voter := must(c.Credentials(0, 0))
	restored := witnessOn("h0", "h1", "h2")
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

func witnessOn(hosts ...string) (members []roster.Process) {
	for slot, host := range hosts {
		members = append(members, roster.Process{Slot: slot, Addr: host + ":6994"})
	}
	return members
}

// believes reports whether a data voter that starts in a folder takes receipts from a witness on some hosts.
func believes(c *Config, hosts ...string) bool {
	return must(must(Load(c.Dir)).Credentials(0, 4)).CheckWitness(witnessOn(hosts...)) == nil
}

func retire(t *testing.T, c *Config) {
	t.Helper()
	ok(t, c.ChangeUsers(t.Context(), "user retire", func(list *users.List) error {
		list.BeginRetiring()
		return nil
	}))
}

// bornApart has retired nothing, like a fleet that an earlier release has parted.
func bornApart(t *testing.T) *Config {
	hosts := must(ParseHosts(strings.Fields("h0 h1 h2 h3 h4 w0 w1 w2 w3 w4")))
	return must(Init(t.TempDir(), Options{Groups: 1, Hosts: hosts[:Slots], WitnessHosts: hosts[Slots:]}))
}

func rotationsDue(c *Config) int { return len(new(must(c.Users())).RotationsDue()) }

func editWitnessHosts(t *testing.T, c *Config, line string) error {
	text := regexp.MustCompile(`(?m)^witness_hosts = .*\n`).ReplaceAllString(string(must(os.ReadFile(c.path(configFile)))), "")
	ok(t, os.WriteFile(c.path(configFile), []byte(line+"\n"+text), public))
	return apply(t, c, ApplyOptions{})
}

func TestAWitnessOnEmptiedHostsIsNotBelieved(t *testing.T) {
	c := onHosts(t)
	part(t, c)
	ok(t, addUser(t, c, "later", "read"))
	for slot := range roster.Five.Quorum() {
		from := must(Load(c.Dir))
		ok(t, from.Publish(t.Context(), "rebalance", from.Relocated(Relocation{Voter: Voter{0, slot}, To: fmt.Sprint("n", slot)})))
	}
	if believes(c, "h0", "h1", "h2", "h3", "h4") || !believes(c, "w0", "w1", "w2", "w3", "w4") {
		t.Error("[stale-read] it does not tell the restored witness from the present one")
	}
	for _, host := range []string{"x0", "x1", "x2"} {
		ok(t, must(Load(c.Dir)).AddWitnessHost(t.Context(), Host{Name: host}))
	}
	if !believes(c, "x0", "x1", "x2", "w3", "w4") {
		t.Error("[stalled] a witness cannot move to new hosts")
	}
}

func TestRetiringAgainExposesNoCredential(t *testing.T) {
	c := onHosts(t)
	restored := joined(t, c, "h1")
	part(t, c)
	ok(t, addUser(t, c, "later", "read"))
	retire(t, c)
	if _, err := restored.Take(t.Context(), c.WholeBundle(), "h1"); err == nil {
		t.Error("[stale-read] a restored host has taken the files")
	}
	if believes(c, "h0", "h1", "h2", "h3", "h4") {
		t.Error("[stale-read] the restored witness is believed")
	}
}

func TestAMergeRetiresWhatWasMadeWithoutTheList(t *testing.T) {
	a := bornApart(t)
	b := copyOf(t, a)
	retire(t, a)
	ok(t, addUser(t, b, "smf", "read"))
	ok(t, apply(t, a, splitFrom(b)))
	if due := rotationsDue(a); due != 2 {
		t.Errorf("[stale-read] %d rotations are due", due)
	}
}

// An older snapshot may know it from when it reached keys.
func TestAPromotedMonitorMustBeRotated(t *testing.T) {
	c := onHosts(t)
	ok(t, addUser(t, c, "smf", "monitor"))
	part(t, c)
	before := rotationsDue(c)
	ok(t, c.ChangeUsers(t.Context(), "user set", func(list *users.List) error {
		must(list.Find("smf")).Role = "read"
		return nil
	}))
	if after := rotationsDue(c); before != 1 || after != 2 {
		t.Errorf("[stale-read] %d rotations were due, and now %d", before, after)
	}
}

func TestTheWitnessesHostsAreUnlistedOnlyWithConsent(t *testing.T) {
	c := onHosts(t)
	part(t, c)
	ok(t, addUser(t, c, "later", "read"))
	if editWitnessHosts(t, c, "") == nil {
		t.Error("[stale-read] the line can be dropped")
	}
	ok(t, editWitnessHosts(t, c, acceptingLine), editWitnessHosts(t, c, `witness_hosts = ["w0", "w1", "w2", "w3", "w4"]`))
	if due := rotationsDue(c); due != 2 {
		t.Errorf("[stale-read] %d rotations are due once it is back", due)
	}
}

func TestAnEmptiedHostIsKeptForTheWitnessesOnlyWithANewKey(t *testing.T) {
	c := onHosts(t)
	part(t, c)
	from := must(Load(c.Dir))
	ok(t, from.Publish(t.Context(), "rebalance", from.Relocated(Relocation{Voter: Voter{0, 0}, To: "n0"})))
	keep := func() error { return must(Load(c.Dir)).AddWitnessHost(t.Context(), Host{Name: "h0"}) }
	if keep() == nil {
		t.Error("[stale-read] its old snapshots would be believed")
	}
	ok(t, c.RevokeHost(t.Context(), "h0"), keep())
}

func TestAPasswordThatIsGivenBackIsNotTakenForANewOne(t *testing.T) {
	rotate := func(c *Config) { ok(t, c.BeginPassword(t.Context()), c.FinishPassword(t.Context())) }
	for name, publish := range map[string]func(c, parted *Config) error{
		"no command": func(_, _ *Config) error { return nil },
		"apply":      func(c, _ *Config) error { return apply(t, c, ApplyOptions{}) },
		"a rotation": func(c, _ *Config) error { return c.FinishPassword(t.Context()) },
		"a merge":    func(c, parted *Config) error { return apply(t, c, splitFrom(parted)) },
	} {
		c := onHosts(t)
		dropped, parted := must(os.ReadFile(c.PasswordsPath())), c
		rotate(c)
		if name == "a merge" {
			parted = copyOf(t, c)
			ok(t, addUser(t, c, "watcher", "monitor"))
			part(t, parted)
		} else {
			part(t, c)
			rotate(c)
		}
		voter := must(c.Credentials(0, 4))
		ok(t, os.WriteFile(c.PasswordsPath(), dropped, 0o600), publish(c, parted))
		if due := rotationsDue(c); due != 1 || voter.Users().List().HasSuccessors() {
			t.Errorf("[stale-read] after %s it passes for new, with %d rotations due", name, due)
		}
		rotate(c)
		if due := rotationsDue(c); due != 0 {
			t.Errorf("[stalled] after %s and a rotation, %d more are due", name, due)
		}
	}
}

func TestTheFirstNewCredentialWaitsUntilTheWitnessesHaveLeft(t *testing.T) {
	c := onHosts(t)
	part(t, c)
	rotate := func(hosts ...string) error {
		return c.BeginPassword(WithPartingGuard(t.Context(), func(_ context.Context, _ *Config, accept func([]roster.Process) error) error {
			return accept(witnessOn(hosts...))
		}))
	}
	before := contentsOf(c)
	if rotate("w0", "w1", "h2", "h3", "h4") == nil || !maps.Equal(before, contentsOf(c)) {
		t.Error("[stalled] the password is made while most of a witness is on the groups' hosts")
	}
	ok(t, rotate("w0", "w1", "w2", "h3", "h4"))
}

func TestAMergeThatPartsTheWitnessesAndChangesThePasswordLocksNoHostOut(t *testing.T) {
	c := onHosts(t)
	host, next := joined(t, c, "h0"), planParting(t, c)
	offer(t, c, host, bundle.Newer)
	other := copyOf(t, c)
	ok(t, addUser(t, other, "smf", "read"), addUser(t, c, "amf", "read"))
	text := must(Load(c.Dir)).edit(string(must(os.ReadFile(c.path(configFile)))), next)
	ok(t, os.WriteFile(c.path(configFile), text, public), os.WriteFile(c.PasswordsPath(), []byte(strings.Repeat("new", 10)+"\n"), 0o600))
	o := splitFrom(other)
	o.Force = true
	ok(t, apply(t, c, o))
	offer(t, c, host, bundle.Newer)
}
