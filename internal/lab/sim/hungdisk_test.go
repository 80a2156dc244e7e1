package sim

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// A voter whose disk hangs answers heartbeats, and stores nothing.

func TestAGroupRestartsBesideAVoterWhoseDiskHangs(t *testing.T) {
	for name, c := range map[string]struct {
		writes   int
		restarts []int
		hung     int
	}{
		"the leader can commit nothing":     {10, []int{2, 3}, 4},
		"the hung voter has had a snapshot": {400, []int{0, 1, 2, 3}, 4},
		"the leader's own disk hangs":       {0, []int{3, 4}, 0},
	} {
		variant(t, name, func(w *World) {
			w.Limits.Retained = 4 << 10
			idling(w)
			five := w.Processes()
			kept := save(w, "before")
			five[c.hung].StallDisk(100 * time.Hour)
			for range c.writes {
				w.Do(session.Op{Kind: session.Set, Key: []byte("k"), Value: make([]byte, 32<<10)})
				w.Run(100 * ms)
			}
			for _, slot := range c.restarts {
				restart(&five[slot])
			}
			hung := five[c.hung]
			five[c.hung] = hung.Twin(w.NewDirectory())
			w.Await("five others serve", func() bool {
				if five[c.hung].Is(voter.Refused)() {
					w.Replace(five[c.hung])
					w.Run(second)
				}
				return allSeated(five...)()
			})
			hung.Kill()
			kept()
		})
	}
}

func TestAVoterWhoseDiskHangsIsNotServing(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, c, d, e := serving(w)
		e.StallDisk(100 * time.Hour)
		w.Run(15 * second)
		w.Require("it says so, and is not ready", e.Is(voter.Waiting)() && strings.Contains(e.Status().Reason, "disk") && !e.Ready())
		w.Require("the others serve", allSeated(a, c, d)() && a.Ready())
		c.StallDisk(100 * time.Hour)
		d.StallDisk(100 * time.Hour)
		w.Run(20 * second)
		w.Require("with three, nobody leads or is ready", w.Leader() == nil && !a.Ready())
		each([]*Process{c, d, e}, (*Process).mend)
		promptly(w, "all five serve", allSeated(w.Processes()...))
	})
}

// The votes were quick, so no estimate allows for the syncs that follow.
func TestALeaderThatKeepsSteppingDownGivesItsQuorumLonger(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := idling(w)
		kill(d, e)
		w.Catch(func(p Packet) bool {
			if !p.holds(pb.MsgAppResp) || p.Body.(*message.Raft).Message.GetReject() {
				return false
			}
			w.After(25*second, p.deliver)
			return true
		})
		applied := a.Status().Applied
		w.Run(second)
		w.Require("something is committed", w.Within(10*time.Minute, func() bool {
			return min(a.Status().Applied, b.Status().Applied, c.Status().Applied) > applied+1
		}))
		restart(&d, &e)
	})
}

func TestRandomOnDisksOfTheDocumentedSize(t *testing.T) {
	play(t, 4*scriptSeeds(), RandomOnSmallDisks)
}
