package sim

import (
	"errors"
	"math"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/replica"
)

// lie has one seated voter send another a message of Raft's.
func lie(from, to *Process, msg *pb.Message) {
	from.world.referee.liar = true
	msg.From, msg.To = new(from.live.RaftID()), new(to.live.RaftID())
	Packet{To: to, Message: message.Message{From: from.self, Sender: from.live, Receiver: to.live, Body: &message.Raft{Message: msg}}}.deliver()
}

// appendAfter returns an append that continues the log of one that was overheard, in the next term.
func appendAfter(w *World, to *Process) *pb.Message {
	appends := w.Catch(func(p Packet) bool {
		body, ok := p.Body.(*message.Raft)
		return ok && p.To == to && body.Message.GetType() == pb.MsgApp && len(body.Message.GetEntries()) > 0
	})
	w.Await("an append is overheard", func() bool { return len(appends.Caught) > 0 })
	w.traps = nil
	heard := appends.Caught[0].Body.(*message.Raft).Message
	return &pb.Message{Type: pb.MsgApp.Enum(), Term: new(heard.GetTerm() + 1), Index: heard.Index, LogTerm: heard.LogTerm}
}

func TestASeatedThiefCannotTripRaftsAssertions(t *testing.T) {
	for name, forge := range map[string]func(m *pb.Message){
		"a commit index beyond the log": func(m *pb.Message) { m.Type, m.Commit = pb.MsgHeartbeat.Enum(), new(uint64(1<<40)) },
		"an entry that is out of place": func(m *pb.Message) { m.Entries = []*pb.Entry{{Index: new(uint64(1)), Term: m.Term}} },
		"a read with a term":            func(m *pb.Message) { m.Type, m.Term = pb.MsgReadIndex.Enum(), m.LogTerm },
		"a transfer":                    func(m *pb.Message) { m.Type, m.Term = pb.MsgTransferLeader.Enum(), m.LogTerm },
		"a short count of reads": func(m *pb.Message) {
			m.Type, m.Term, m.Context = pb.MsgHeartbeatResp.Enum(), m.LogTerm, []byte{1}
		},
	} {
		variant(t, name, func(w *World) {
			a, b, c, d, e := serving(w)
			msg := appendAfter(w, c)
			forge(msg)
			lie(b, c, proto.CloneOf(msg))
			lie(b, a, msg)
			w.Run(100 * ms)
			seated(w, a, b, c, d, e)
		})
	}
}

// FuzzASeatedThiefsRaftMessages has one voter send altered copies of the messages that it overhears.
// It leaves the contents of entries alone. It may well break the group's promises, so only a panic counts.
func FuzzASeatedThiefsRaftMessages(f *testing.F) {
	for seed := range 4 * scriptSeeds() {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		_, err := Play(Options{Seed: seed}, func(w *World) {
			a, b, c, d, e := serving(w)
			w.Excuse()
			all, rng := []*Process{a, b, c, d, e}, w.rng
			thief, often, left := pick(rng, all...), pick(rng, 0.01, 0.1, 0.5), 2000
			alter := func(n *uint64) *uint64 {
				was := *pick(rng, n, n, new(uint64(rng.IntN(100))))
				return new(pick(rng, 0, 1, was+1, was+1, was-1, was+1000, 1<<61, math.MaxUint64))
			}
			w.Catch(func(p Packet) bool {
				body, ok := p.Body.(*message.Raft)
				to := pick(rng, p.To, p.To, p.From, pick(rng, all...))
				if !ok || left == 0 || !rng.chance(often) || to == thief || to == nil {
					return false
				}
				left--
				msg := proto.CloneOf(body.Message)
				numbers := []**uint64{&msg.Term, &msg.LogTerm, &msg.Index, &msg.Commit, &msg.RejectHint}
				for _, e := range msg.Entries {
					numbers = append(numbers, &e.Index, &e.Term)
				}
				for range 1 + rng.IntN(3) {
					switch n := pick(rng, numbers...); rng.IntN(8) {
					case 0:
						msg.Type = pb.MessageType(rng.IntN(26)).Enum()
					case 1:
						msg.Reject = new(!msg.GetReject())
					case 2:
						msg.Context = pick(rng, nil, []byte{1}, []byte("CampaignTransfer"), []byte("\xff\xff\xff\xff\xff\xff\xff\xff"))
					default:
						if *n == nil {
							*n = new(uint64)
						}
						*n = alter(*n)
					}
				}
				if msg.GetType() == pb.MsgHeartbeat {
					msg.Context = nil // the followers would echo it, and crash only the thief
				}
				lie(thief, to, msg)
				return false
			})
			w.Run(3 * second)
		})
		if v, ok := errors.AsType[*Violation](err); ok && v.Check == "panic" && !inReferee.MatchString(v.Detail) {
			t.Fatalf("seed %d: %v", seed, v)
		}
	})
}

func TestOpenBugASeatedThiefCrashesAVoter(t *testing.T) {
	t.Parallel()
	_, err := Play(Options{Seed: 1}, func(w *World) {
		_, b, c, _, _ := serving(w)
		w.Excuse()
		msg := appendAfter(w, c)
		cutShort := append(replica.Header{Proposer: b.live.RaftID()}.Append(nil), 1)
		msg.Commit = new(msg.GetIndex() + 1)
		msg.Entries = []*pb.Entry{{Index: msg.Commit, Term: msg.Term, Data: cutShort}}
		lie(b, c, msg)
		w.Run(100 * ms)
	})
	v, _ := errors.AsType[*Violation](err)
	openbug.Shows(t, v != nil && v.Check == "panic" && !inReferee.MatchString(v.Detail), "an entry whose writes do not parse makes its receiver panic")
}
