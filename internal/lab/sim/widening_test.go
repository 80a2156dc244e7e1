package sim

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
)

// strandTheWidening leaves its first entry in two logs, while the other three go on as a quorum of five.
func strandTheWidening(w *World) {
	leader, six := w.Leader(), w.Processes()
	follower := six[(leader.Slot+1)%roster.DataSlots]
	entry := w.Catch(func(m Packet) bool {
		isChange := func(e *pb.Entry) bool { return e.GetType() != pb.EntryNormal }
		return m.holds(pb.MsgApp) && slices.ContainsFunc(m.Body.(*message.Raft).Message.GetEntries(), isChange)
	})
	w.Await("the leader proposes it", func() bool { return len(entry.Caught) >= 4 })
	entry.Release(follower)
	entry.Lift()
	w.Isolate(leader, follower, six[roster.SixthSlot])
	w.Run(w.rng.span(50*ms, 3*second))
}

// Each round cuts the power soon after some step of a widening, which two slots may have missed. Two disks then go back, perhaps
// to before it, and one host may stay dark. So roll calls of five slots and of six follow each other, in either order.
func TestRandomPowerCutsOfAWidening(t *testing.T) {
	printIfVerbose(play(t, seedsByTier(3, 40), func(w *World) {
		w.Be(LoneWitness)
		w.referee.promises = map[uint64]int{}
		serving(w)
		inSlot := func(slot int) *Process { return w.inSlot(slot)[0] }
		backups := map[int][]*Directory{}
		backUp := func() {
			for _, p := range w.Processes() {
				backups[p.Slot] = append(backups[p.Slot], p.Dir.Copy())
			}
		}
		backUp()
		w.Widen()
		if w.rng.chance(0.5) {
			strandTheWidening(w)
		}
		for range 3 {
			backUp()
			slots := w.rng.Perm(roster.MaxSlots)
			soonAfter := func(steps ...string) {
				step := pick(w.rng, steps...)
				before := w.Count(step)
				w.Within(5*second, func() bool { return w.Count(step) > before })
				w.Run(w.rng.span(0, 3*ms, 300*ms))
			}
			soonAfter("handoff: widen", "handoff: admit", "roll call: promise made", "roll call: era founded", "raft: entries committed")
			backUp()
			if inSlot(roster.SixthSlot).side == 0 { // or else it is still stranded
				w.Isolate(inSlot(slots[0]), inSlot(pick(w.rng, slots[:2]...)))
			}
			soonAfter("handoff: widen", "handoff: retire", "handoff: seat", "raft: leader elected", "raft: entries committed")

			six := make([]*Process, roster.MaxSlots)
			for slot := range six {
				six[slot] = inSlot(slot)
			}
			for _, p := range six {
				p.Dir.PowerCut()
			}
			w.Heal()
			own, restored := make([]*Directory, len(six)), slots[2:2+pick(w.rng, 1, 2, 2)]
			dark := pick(w.rng, -1, slots[4], slots[4], roster.SixthSlot)
			for slot, p := range six {
				if own[slot] = p.Dir; slices.Contains(restored, slot) {
					six[slot] = p.RestartOn(pick(w.rng, backups[slot]...).Copy())
				} else if slot != dark {
					restart(&six[slot])
				}
			}
			w.Run(w.rng.span(second, 6*second, 6*second))
			for slot, p := range six {
				if p.Dead() || !p.Seated() && p.Dir != own[slot] && !w.Sound(slot) && w.Leader() == nil && w.rng.chance(0.5) {
					p.RestartOn(own[slot])
				}
			}
		}
		w.Settle()
		w.Require("it has six slots", w.Roster().Shape() == roster.Six && !w.Roster().Widening)
	}))
}
