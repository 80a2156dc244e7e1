package voter

import (
	"fmt"
	"slices"

	"example.com/muster/internal/roster"
)

// An automatic roll call with more than two unsound slots can leave saved writes
// behind in an older era. Nobody can prevent that, but when the two eras meet
// it shows, and then neither goes on until an operator has chosen between them.

// greetStrangers has a leader say hello, at a slow pace, to every process that
// its roster lacks, and to the members of earlier eras. An older era that has a
// leader too would otherwise never speak to this one, and would serve on
// unfenced. A refused connection ends no greeting: a firewall that refuses is
// just how an era comes to be left behind alive.
func (n *node) greetStrangers() {
	if n.now < n.lead.nextHello {
		return
	}
	n.lead.nextHello = n.now + n.timing.Settle
	members := n.roster.Processes()
	strangers := slices.DeleteFunc(append(n.everyone(), n.roster.Former...), func(p roster.Process) bool {
		return slices.ContainsFunc(members, func(member roster.Process) bool {
			return p.Boot == member.Boot || p.Boot == roster.BootKey{} && p.Addr == member.Addr
		})
	})
	if n.reachOf(n.self) != ByName {
		strangers = append(strangers, roster.Process{Addr: n.self.Addr}) // whoever has taken its name
	}
	n.greet(strangers...)
}

// hearFork latches a member of either era. Nobody may be left to bear the witness
// out, so here one slot's word is enough: a false alarm costs only a recover.
func (v *Voter) hearFork(f *Fork) {
	n := v.node
	if n == nil || f.Older >= f.Newer { // no recover might write that off
		return
	}
	inOlder := n.me.Era == f.Older
	inNewer := n.me.Era >= f.Newer && n.hasRoster() && !n.roster.WritesOff(f.Older)
	if inOlder || inNewer {
		v.latchFork(f)
	}
}

// latchFork stops the Raft node and notes the fork in storage, where every
// later survey finds it until an operator recovers the group.
func (v *Voter) latchFork(f *Fork) {
	v.log.Error("the group has forked; latching", "older_era", f.Older, "newer_era", f.Newer)
	v.counters.Forks++
	v.fork = f
	v.becomeClaimant()
	v.caller.finding = finding{state: RecoveryRequired, evidence: []string{f.String()}}
}

func (f Fork) String() string {
	return fmt.Sprintf("the group has forked: era %d committed entries that era %d lacks", f.Older, f.Newer)
}
