package voter

import (
	"fmt"
	"slices"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/tuning/directory"
	"example.com/muster/internal/tuning/timers"
)

// A process is outdated if it offers less than [session.FloorLevel]. It lacks rules on which this build relies, so the two
// are never members of one roster. A leader refuses its claim, a claimant joins no roster that has it, nobody who has heard it claim
// promises to a roll call that includes it, and any other such roll call gets no further than the recheck. Its storage is not outdated, and opens as any other does.

// An outdatedPeer is the last such process that has been heard of. It decides only what the status says.
type outdatedPeer struct {
	slot  int
	until timers.Timer
}

func (o outdatedPeer) reason() string {
	return fmt.Sprintf("slot %d runs below feature level %d, and this build does not run beside it: "+
		"first upgrade every voter to %s, without --feature-level or MUSTER_FEATURE_LEVEL, or else start them all on this build", o.slot, session.FloorLevel, session.FloorRelease)
}

// refusesOutdated reports whether any of some processes is outdated, and notes that for the status.
func (e *env) refusesOutdated(others ...roster.Occupant) bool {
	for _, o := range others {
		if o.Level < session.FloorLevel && !o.IsAbsent() {
			if !slices.Contains(e.outdatedKeys, o.Boot) {
				e.outdatedKeys = directory.AppendBounded(e.outdatedKeys, o.Boot)
			}
			news := e.outdated.until.Over()
			e.outdated = outdatedPeer{o.Slot, e.clock.SightingLasts()}
			if news {
				e.log.Error(e.outdated.reason())
			}
			return true
		}
	}
	return false
}

// refusesRoster is refusesOutdated for a roster's voters, apart from the one that this process would succeed.
func (e *env) refusesRoster(r *roster.Roster) bool {
	for slot, seat := range r.Seats.All() {
		if slot != e.cfg.Slot && e.refusesOutdated(seat.Voter) {
			return true
		}
	}
	return false
}

// dropsAsOutdated reports whether a message from outside a Raft node must be ignored for the build that it shows.
func (e *env) dropsAsOutdated(m message.Message) bool {
	switch body := m.Body.(type) {
	case *message.Claim: // which a leader answers
		e.refusesOutdated(roster.Occupant{Process: m.From, Level: body.Level})
	case *message.Answer: // only the answer to a recheck has a seal and a level
		return body.Seal != roster.SealHash{} && e.refusesOutdated(roster.Occupant{Process: m.From, Level: body.Level})
	case *message.Prepare: // its coordinator may be such a process, which would found an era on the promise
		return slices.ContainsFunc(body.Present(), func(p roster.Process) bool { return slices.Contains(e.outdatedKeys, p.Boot) })
	case *message.BeginEra:
		return e.refusesOutdated(body.Voters.All()...)
	case *message.Ruling: // an outdated leader does not say by which entry it refuses, so it may have been deposed
		return body.Refusal != "" && body.At.Era == 0 && e.refusesOutdated(roster.Occupant{Process: m.From})
	}
	return false
}
