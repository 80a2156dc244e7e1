package replica

import "example.com/muster/internal/store/writeid"

// KeepHorizon prepares an operator's founding. If there is no log to go on from, begin says whether the
// sessions keep a horizon of IDs. lost, unless it is zero, covers the IDs that the founding may forget.
func (r *Replica) KeepHorizon(begin bool, lost writeid.Span) {
	r.applyTail(^uint64(0))
	if begin && r.Applied.Index == 0 {
		r.Sessions.BeginDatingIDs()
		r.RecordLevel()
	}
	if lost != (writeid.Span{}) {
		r.Sessions.RaiseHorizon(lost)
	}
}
