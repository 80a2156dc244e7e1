package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/session"
)

// These scenarios are of where moves meet notes, and of what a resize changes for a group's voters.

func TestAMoveDoesNotWaitForTheNextPeriodsNote(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		for range 4 {
			m := order(f, "ue")
			source := f.Groups[m.Source]
			source.Send(source.Leader(), session.MoveOp(session.Freeze, m), timeout, func(Reply) {})
			for _, side := range []*World{source, f.Groups[m.Target]} {
				leader := side.Leader().voter
				f.Await("it takes its step", func() bool {
					o := leader.Sessions().Ownership()
					return o != nil && !o.Map.IsBehind(m.HashSlots...)
				})
				f.Require("that is settled at once", f.Within(f.Timing.Note/10, func() bool { return leader.HasSettled() }))
			}
			f.Finish(m)
		}
	})
}

func TestAVoterThatMissedAResizeDoesNotLead(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.StartLoad(time.Hour)
		preferred := f.inSlot(0)[0]
		f.Await("the preferred voter leads", func() bool { return f.Leader() == preferred })
		preferred.MissedGroups = 1
		f.Throughout(3*second, "it leads while it knows every owner", func() bool { return f.Leader() == preferred })
		move(f, "ue")
		f.Await("another leads", func() bool { return f.Leader() != nil && f.Leader() != preferred })
		f.Throughout(f.Timing.Avoid+30*second, "it never leads", func() bool { return f.Leader() != preferred })
		preferred.MissedGroups = 0
		f.Run(f.Timing.Avoid)
		f.Await("with the new files it leads again", func() bool { return f.Leader() == preferred })
	})
}

func TestVotersThatAllMissedAResizeKeepTheirLeader(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.StartLoad(time.Hour)
		move(f, "ue")
		for _, p := range f.Processes() {
			p.MissedGroups = 1
		}
		f.Run(5 * second)
		leader := f.Leader()
		f.Throughout(30*second, "one voter leads", func() bool { return leader != nil && f.Leader() == leader })
	})
}

func TestTheNextLeaderSendsAParcelUnderItsLatestSignature(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		m := f.Sign(1, ue)
		underAnOldKey := *m
		underAnOldKey.Signature = make([]byte, len(m.Signature))
		f.catch = func(*courier.Batch) bool { return true }
		instruct(f, &underAnOldKey)
		instruct(f, m)
		restartAll(f.Processes())
		f.catch = nil
		f.AwaitNext(stepDropped)
		kept()
	})
}
