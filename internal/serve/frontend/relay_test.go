package frontend

import (
	"crypto/tls"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/protocol/voter"
)

// A pair is a follower and its leader. It implements Relays for both.
type pair struct {
	*testing.T
	follower, leader  *Service
	refusing, leading *backend
	leaderAddr        string
	dialled           []*Uplink
	links             map[*Uplink][2]*wire // the follower's end, and the leader's
}

func (p *pair) Leader() string                                     { return p.leaderAddr }
func (p *pair) Dial(_ string, u *Uplink)                           { p.dialled = append(p.dialled, u) }
func (p *pair) IsSeated(proof string, _ *tls.ConnectionState) bool { return proof == "seated" }

type asLeader struct{ *pair }

func (asLeader) Leader() string { return "" }

func newPair(t *testing.T) *pair {
	table := users.NewTable(users.List{
		Default: []users.Hash{users.HashOf("all")},
		Users:   []users.User{{Name: "smf", Role: "read", Prefixes: []string{"smf:"}, Hashes: []users.Hash{users.HashOf("some")}}},
	})
	latest := func() *users.Table { return table }
	p := &pair{T: t, leaderAddr: "h:1", links: map[*Uplink][2]*wire{}}
	p.follower, p.refusing = newService(1, Config{Relays: p, Users: latest})
	p.leader, p.leading = newService(1, Config{Relays: asLeader{p}, Users: latest})
	p.refusing.follows = true
	dial(p.leader).ask(p.leading, "SET", "k", "v")
	return p
}

func (p *pair) send(w *wire, commands string) {
	var input []byte
	for command := range strings.SplitSeq(commands, ", ") {
		input = append(input, frame(strings.Fields(command)...)...)
	}
	w.send(input)
}

// expect lets both voters do all that they can, and checks the replies.
func (p *pair) expect(w *wire, want string) {
	p.Helper()
	for _, u := range p.dialled {
		p.links[u] = [2]*wire{new(wire), dial(p.leader)}
		u.Opened(p.links[u][0], fleet.Login{}, "seated")
	}
	p.dialled = nil
	for u, ends := range p.links {
		ends[1].send(ends[0].out)
		ends[1].serve(p.leading)
		ends[0].out = nil
		u.Received(ends[1].read())
	}
	for len(p.refusing.waiting) > 0 {
		p.refusing.finish(0, &voter.Refusal{Kind: voter.Moved, Leader: p.leaderAddr})
	}
	if got := strings.Join(show(w.read()), ", "); got != want {
		p.Errorf("[reply] got %s, want %s", got, want)
	}
	checkIdle(p.T, w.conn)
}

func TestAFollowerRelaysTheReadsThatCannotFollowARedirect(t *testing.T) {
	const moved = "-MOVED 7629 h:1"
	for commands, want := range map[string]string{
		"GET k":                               moved,
		"READONLY, GET k, PING, MGET k {k}2":  `+OK, "v", +PONG, ["v" null]`,
		"READONLY, READWRITE, GET k":          "+OK, +OK, " + moved,
		"READONLY, GET k, SET k w, GET k":     `+OK, "v", ` + moved + ", " + moved,
		"READONLY, GET k, MULTI, DEL k, EXEC": `+OK, "v", +OK, +QUEUED, ` + moved,
		"SCAN 0, AUTH smf some, SCAN 0":       `["0" ["k"]], +OK, ["0" []]`,
	} {
		p := newPair(t)
		w := dial(p.follower)
		p.send(w, commands)
		p.expect(w, want)
	}
}

// The leader may run on a snapshot from before the witnesses left its host.
func TestNoReadIsRelayedToALeaderThatKnowsOnlyRetiredCredentials(t *testing.T) {
	old, renewed := users.HashOf("all"), users.HashOf("renewed")
	later := users.NewTable(users.List{Default: []users.Hash{renewed, old}, Retired: []users.Hash{old}})
	for leaderKnows, want := range map[bool]string{false: "-MOVED 7629 h:1", true: `"v"`} {
		p := newPair(t)
		if p.follower.cfg.Users = func() *users.Table { return later }; leaderKnows {
			p.leader.users = later
		}
		w := dial(p.follower)
		p.send(w, "AUTH renewed, READONLY, GET k")
		p.expect(w, "+OK, +OK, "+want)
	}
}

func TestARelayedReadIsInItsClientsVersionOfTheProtocol(t *testing.T) {
	p := newPair(t)
	w := dial(p.follower)
	w.ask(p.refusing, "HELLO", "3")
	p.send(w, "READONLY, GET missing")
	p.expect(w, "+OK, null3")
}

// The read would overtake the write, which its client is about to send again.
func TestNoReadIsRelayedAfterARefusal(t *testing.T) {
	p := newPair(t)
	w := dial(p.follower)
	p.send(w, "READONLY, SET k w")
	p.expect(w, "+OK, -MOVED 7629 h:1")
	p.send(w, "GET k")
	p.expect(w, "-MOVED 7629 h:1")
	if !w.closed {
		t.Error("the connection stays open, and will be redirected for ever")
	}
}

func TestRelayedReadsAreRedirectedIfTheLeaderChangesOrIsSilent(t *testing.T) {
	p := newPair(t)
	w := dial(p.follower)
	p.send(w, "READONLY, GET k")
	p.leaderAddr = "h:2"
	p.follower.endTurns(0, 0)
	p.expect(w, "+OK, -MOVED 7629 h:2")

	w = dial(p.follower)
	p.send(w, "READONLY, GET k")
	p.follower.endTurns(2*relayTimeout, 0)
	p.expect(w, "+OK, -MOVED 7629 h:2")
}

func TestOnlyASeatedVoterRelaysAndOnlyForAClient(t *testing.T) {
	p := newPair(t)
	for _, args := range [][2]string{{"default", "copied"}, {"nobody", "seated"}} {
		w := dial(p.leader)
		w.ask(p.leading, "AUTH", "smf", "some")
		got := w.ask(p.leading, "CLIENT", "RELAY", args[0], args[1])
		if user := w.ask(p.leading, "ACL", "WHOAMI"); !strings.HasPrefix(got, "-NOPERM") || user != `"smf"` {
			t.Errorf("[login] %v got %s, and made the user %s", args, got, user)
		}
	}
}
