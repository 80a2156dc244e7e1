package sim

import (
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/message"
)

// afterALaggingZone returns five large voters that are all dead. The first two died long before the others.
func afterALaggingZone(w *World) []*Process {
	w.AddWitnesses(2)
	five, _, rewrite := filled(w)
	kill(five[:2]...)
	w.Await("there is a leader", someoneLeads(w))
	rewrite(300)
	w.Run(w.Timing.Retention + second)
	kill(five[2:]...)
	return five
}

// restartReading restarts a process, whose first reading of its log takes a while.
func restartReading(p **Process, takes time.Duration) {
	restart(p)
	reader := *p
	reader.drive.before = func(op memfs.Op, path string) {
		if op == memfs.Open && strings.HasSuffix(path, ".snapshot") {
			reader.drive.before = nil
			reader.world.sleep(takes)
		}
	}
}

// The first three to have read their logs include a laggard, and the fourth is the other one.
func TestARollCallThatWouldNeedALaggardWaitsForThoseThatStillRead(t *testing.T) {
	scenario(t, func(w *World) {
		five := afterALaggingZone(w)
		snapshots := w.Catch(func(p Packet) bool { return is[message.Chunk](p) && p.To.Slot < 2 })
		founded := w.Count("roll call: era founded")
		for slot, takes := range []time.Duration{20 * second, 29 * second, 21 * second, 25 * second, 35 * second} {
			restartReading(&five[slot], takes)
		}
		w.Require("there is a leader soon after the last has read", w.Within(40*second, someoneLeads(w)))
		w.Require("one era was founded", w.Count("roll call: era founded") == founded+1)
		snapshots.Lift()
		seated(w, five...)
	})
}

func TestARollCallMakesDoWithALaggardAfterOneMoreReading(t *testing.T) {
	scenario(t, func(w *World) {
		five := afterALaggingZone(w)
		for slot := 1; slot < 4; slot++ {
			restartReading(&five[slot], 20*second)
		}
		w.Require("there is a leader", w.Within(50*second, someoneLeads(w)))
		restart(&five[0], &five[4])
	})
}

// The laggard takes four times as long over its snapshot as a write that hangs. Two more slots appear meanwhile.
func TestAFoundingThatIsSlowlyStoredIsNotUndone(t *testing.T) {
	scenario(t, func(w *World) {
		five := afterALaggingZone(w)
		founded := w.Count("roll call: era founded")
		restart(&five[1], &five[2], &five[3])
		var beganAt time.Duration
		five[1].drive.before = func(op memfs.Op, path string) {
			if op == memfs.Write && strings.Contains(path, ".snapshot") {
				if beganAt == 0 {
					beganAt = w.now
				}
				if w.now < beganAt+4*w.Timing.Deadlock {
					w.sleep(3 * second)
				}
			}
		}
		w.Await("it stores its founding", func() bool { return beganAt != 0 })
		restart(&five[0], &five[4])
		w.Require("there is a leader", w.Within(5*w.Timing.Deadlock, someoneLeads(w)))
		w.Require("that took long", w.now > beganAt+2*w.Timing.Deadlock)
		w.Require("one era was founded", w.Count("roll call: era founded") == founded+1)
		seated(w, five...)
	})
}

// A member that read its log again for a survey would be silent meanwhile, and would have to read it back to keep it once more.
func TestAMemberOfAnEraWithoutALeaderDoesNotReadItsLogAgain(t *testing.T) {
	scenario(t, func(w *World) {
		five := afterALaggingZone(w)
		answers := 0
		snapshot := w.Catch(func(p Packet) bool {
			if a, isAnswer := p.Body.(*message.Answer); isAnswer && p.From == five[2] && a.Live.Generation != 0 {
				answers++
			}
			return is[message.Chunk](p) && p.To.Slot == 1
		})
		restart(&five[1], &five[2], &five[3])
		reads := 0
		five[2].drive.before = func(op memfs.Op, path string) {
			if op == memfs.Read && strings.HasSuffix(path, ".snapshot") {
				reads++
			}
		}
		w.Await("it is a member", func() bool { return five[2].live.Generation != 0 })
		w.Run(200 * ms)
		first := reads
		restart(&five[0], &five[4])
		w.Await("it answers a survey", func() bool { return answers > 0 })
		w.Require("it has read little more", reads-first < first/8)
		snapshot.Lift()
	})
}
