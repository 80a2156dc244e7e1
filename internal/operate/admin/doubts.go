package admin

import (
	"example.com/muster/internal/store/session"
)

// Unrepaired returns the recoveries that keep a group closed.
func (g *Group) Unrepaired() []session.Recovery {
	if leader := g.Leader(); leader != nil {
		return leader.Status.Unrepaired
	}
	return nil
}

// MayHideReturn reports whether a recovery that did not close a group may have brought back old sessions in it.
func (g *Group) MayHideReturn() bool {
	var repairedEra uint64 // without a leader, no repair is known
	if leader := g.Leader(); leader != nil {
		repairedEra = leader.Status.RepairedEra
	}
	return g.Roster.MayHideLoss(repairedEra)
}

// MayHideLoss is true of a group with an unrepaired past below the floor level, where not every loss left a trace in the roster.
// The group must have a leader.
func (g *Group) MayHideLoss() bool {
	return g.MayHideReturn() || !g.Roster.BeganAccounted && g.Leader().Status.RepairedEra == 0
}
