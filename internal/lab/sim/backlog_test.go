package sim

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/message"
)

// keepWriting has a leader begin a write in each millisecond.
func keepWriting(w *World, leader *Process, d time.Duration) {
	for at := time.Duration(0); at < d; at += ms {
		w.After(at, func() { w.Send(leader, new(create(w, fmt.Sprint("steady", at))), timeout, func(Reply) {}) })
	}
}

func TestAFollowerAcknowledgesBeforeItApplies(t *testing.T) {
	scenario(t, func(w *World) {
		a := atRestWithWitnesses(w, 1)[0]
		told := map[*Process]map[uint64]uint64{} // the commit index of the append that brought each entry
		acknowledged, unapplied := 0, 0
		w.Catch(func(p Packet) bool {
			if p.holds(pb.MsgApp) && p.From == a {
				m := p.Body.(*message.Raft).Message
				if told[p.To] == nil {
					told[p.To] = map[uint64]uint64{}
				}
				told[p.To][m.GetIndex()+uint64(len(m.GetEntries()))] = m.GetCommit()
			} else if p.holds(pb.MsgAppResp) && p.To == a {
				acknowledged++
				if p.From.Status().Applied < told[p.From][p.Body.(*message.Raft).Message.GetIndex()] {
					unapplied++
				}
			}
			return false
		})
		keepWriting(w, a, 500*ms)
		w.Run(500 * ms)
		w.Require("most acknowledgements leave first", 2*unapplied > acknowledged)
		w.Run(second)
		for p := range told {
			w.Require("no backlog outlasts the load", p.Status().Sessions == a.Status().Sessions)
		}
	})
}
