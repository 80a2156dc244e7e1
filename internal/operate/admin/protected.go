package admin

import (
	"fmt"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// FilesWanted names the fleet's files that ask for far voters: the digest of their layout, and the ID of their bundle if there is one.
type FilesWanted struct{ Layout, Bundle string }

// WantedOf returns those of a configuration. Without routes.pub its digest matches no voter's, which is the safe side.
func WantedOf(c *fleet.Config) FilesWanted {
	layout, _ := c.Layout()
	want := FilesWanted{Layout: layout.Digest}
	if b := c.Bundle(); b != nil {
		want.Bundle = b.ID()
	}
	return want
}

// areAt reports whether a process has them. One of release 7 does not say whether it is async, so it must have the very bundle.
func (want FilesWanted) areAt(p Process) bool {
	return p.Runs() && !p.HasOtherLayout(want.Layout) && !p.Status.Async &&
		(p.Status.FeatureLevel >= session.EighthLevel || p.Status.Bundle == want.Bundle)
}

// CheckProtected returns an error unless a crossed group's leader is known to wait for its far voters, and every later leader will.
//
// A voter that does not answer may have older files, and may lead next. It can do without far voters only if a quorum agrees.
// But a voter of release 7 does not ask, and is taken to agree. So while the group has one, all its voters must have the files.
func (g *Group) CheckProtected(want FilesWanted) error {
	if leader := g.Leader(); leader == nil || leader.Status.SecondSite != voter.Protected {
		return fmt.Errorf("%s is not yet known to have all its writes in both zones", GroupName(g.Number))
	}
	isUpgraded := LowestLevel([]*Group{g}) >= session.EighthLevel
	if isUpgraded && want.areAt(*g.Leader()) && g.Shape().Commits(g.CountSlots(want.areAt)) {
		return nil
	}
	for _, p := range g.Slots {
		if want.areAt(p) {
			continue
		}
		advice := "see that its host runs `muster up`, and can be reached"
		if !isUpgraded {
			advice += ". All five must have them while any is of release 7"
		}
		return fmt.Errorf("%v may have older files at %s, with which it could save writes in one zone: %s", fleet.Voter{Group: g.Number, Slot: p.Slot}, p.Addr, advice)
	}
	return nil
}
