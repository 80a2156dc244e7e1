package admin

import (
	"fmt"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// CheckProtected returns an error unless a crossed group's leader is known to wait for its far voters, and every later leader will.
// digest is that of the layout which asks for them.
//
// A voter that does not answer may have older files, and may lead next. It can do without far voters only if a quorum agrees.
// But a voter of release 7 does not ask, and is taken to agree. So while the group has one, all its voters must have the files.
func (g *Group) CheckProtected(digest string) error {
	if leader := g.Leader(); leader == nil || leader.Status.SecondSite != voter.Protected {
		return fmt.Errorf("%s is not yet known to have all its writes in both zones", GroupName(g.Number))
	}
	hasFiles := func(p Process) bool { return p.Runs() && !p.HasOtherLayout(digest) }
	isUpgraded := LowestLevel([]*Group{g}) >= session.EighthLevel
	if isUpgraded && g.Shape().Commits(g.CountSlots(hasFiles)) {
		return nil
	}
	for _, p := range g.Slots {
		if hasFiles(p) {
			continue
		}
		advice := "start it, or let this command reach it"
		if !isUpgraded {
			advice = "start or replace it, since its group still has voters of release 7"
		}
		return fmt.Errorf("%v may have older files at %s, with which it could save writes in one zone: %s", fleet.Voter{Group: g.Number, Slot: p.Slot}, p.Addr, advice)
	}
	return nil
}
