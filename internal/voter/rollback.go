package voter

import (
	"time"

	"example.com/muster/internal/marks"
	"example.com/muster/internal/roster"
)

// markState is what a process keeps for the sake of marks, outside a survey.
type markState struct {
	marker   marker
	markerOf *leader
	// reading is the member whose read is under way, and disproved the one that still lacked proof after it.
	reading, disproved *member
	proof              marks.Mark
	// rollback is what ended the last incarnation, if that is what did. A claimant repeats it to the others.
	rollback     *Rollback
	nextRollback time.Duration
}

// watchMarks ends each turn of a role.
func (v *Voter) watchMarks() {
	w, m := &v.marks, v.member()
	if m == nil {
		if w.rollback != nil && v.claimant() != nil && v.dir.own != nil && v.due(w.nextRollback) {
			w.nextRollback = v.now + v.timing.Election
			v.tellEveryone(w.rollback)
		}
		return
	}
	w.rollback = nil
	if l := m.leader; l != nil && l.ready {
		if w.markerOf != l {
			w.marker, w.markerOf = marker{node: l.node}, l
		}
		w.marker.work()
	}
	if w.disproved == m {
		v.latchRollback(w.proof)
	} else if w.reading != m && m.hasLeader() && m.standing() == roster.Seated {
		v.checkEra(m)
	}
}


func (v *Voter) checkEra(m *member) {
	w, k := &v.marks, &v.coordinator.marks
	k.heard = k.heard.NotCoveredBy(m.history())
	suspects := k.heard
	if len(suspects) == 0 {
		return
	}
	w.reading = m
	v.again()
	m.readiness.add(func(err error) {
		w.reading = nil
		if uncovered := suspects.NotCoveredBy(m.history()); err == nil && len(uncovered) > 0 {
			w.disproved, w.proof = m, uncovered[0]
			v.again()
		}
	})
}

func (v *Voter) receiveRollback(report *Rollback) {
	if m := v.member(); m != nil && report.Era == m.me.Era && !m.history().Covers(report.Mark) && v.genuine(report.Mark) {
		v.latchRollback(report.Mark)
	}
}

func (v *Voter) latchRollback(proof marks.Mark) {
	m := v.member()
	v.log.Error("the group has been rolled back; latching", "marked_entry", proof.End.Index, "applied", m.Applied.Index)
	v.marks = markState{rollback: &Rollback{Era: m.me.Era, Mark: proof}}
	v.becomeClaimant()
	v.coordinator.rolledBack(proof, m.history())
}
