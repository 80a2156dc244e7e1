//go:build full

package sim

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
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

func writesOf(op session.Op) []byte {
	var b session.Batch
	b.Add(&op)
	return b.Writes()
}

// entryOf returns an ordinary entry of a process, with some encoded ops.
func entryOf(p *Process, ops []byte) *pb.Entry {
	return &pb.Entry{Data: append(replica.Header{Proposer: p.live.RaftID()}.Append(nil), ops...)}
}

// commitAlone has a thief tell one voter that some entries are committed.
func commitAlone(w *World, thief, to *Process, entries ...*pb.Entry) {
	msg := appendAfter(w, to)
	for i, e := range entries {
		e.Index, e.Term = new(msg.GetIndex()+1+uint64(i)), msg.Term
	}
	msg.Entries, msg.Commit = entries, entries[len(entries)-1].Index
	lie(thief, to, msg)
}

func TestAMalformedEntryIsRefusedAndTheGroupGoesOn(t *testing.T) {
	key := []byte("key")
	for name, ops := range map[string][]byte{
		"cut short":             {1},
		"an unknown kind":       writesOf(session.Op{Kind: 63}),
		"a later level":         session.AppendLevel(nil, session.NewestLevel+1),
		"a key with no value":   writesOf(session.Op{Kind: session.SetMany, Keys: [][]byte{key}}),
		"a verb that is none":   writesOf(session.Op{Kind: session.Edit, Key: key, Fence: 200}),
		"a move from no groups": writesOf(*session.MoveOp(session.Freeze, &keyspace.Move{})),
	} {
		variant(t, name, func(w *World) {
			a, b, c, d, e := serving(w)
			kept := save(w, "before")
			commitAlone(w, b, c, entryOf(b, ops))
			w.Run(100 * ms)
			seated(w, a, b, c, d, e)
			kept()
		})
	}
}

// FuzzASeatedThiefsRostersAndChanges has one voter send another snapshots with altered rosters, and changes
// of its own making. Only a panic counts, as above, and so does a Raft node that disagrees with its roster.
func FuzzASeatedThiefsRostersAndChanges(f *testing.F) {
	for seed := range 6 * scriptSeeds() {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		_, err := Play(Options{Seed: seed}, func(w *World) {
			a, b, c, d, e := serving(w)
			w.Excuse()
			rng, to := w.rng, pick(w.rng, a, c, d, e)
			if rng.chance(0.5) {
				sendSnapshot(w, b, to)
			} else {
				var changes []*pb.Entry
				for r := *w.Roster(); len(changes) < 12; {
					slot := pick(rng, to.Slot, b.Slot, 0)
					seat := r.Seats[slot]
					change := roster.Change{Proposer: b.live.RaftID(), Version: seat.Version, Subject: pick(rng, seat.Voter, seat.Learner)}
					change.Step = pick(rng, roster.Admit, roster.Admit, roster.Retire, roster.Promote, roster.Abandon, roster.Reseal, roster.Found)
					change.Subject.Slot, change.Subject.Generation = slot, pick(rng, seat.Issued+1, seat.Issued+1, seat.Issued, 0)
					change.Subject.Level = pick(rng, -1, 0, 4, 99)
					cc := replica.ConfChange(&r, change)
					cc.Type, cc.NodeId = pb.ConfChangeType(rng.IntN(5)).Enum(), pick(rng, cc.NodeId, new(to.live.RaftID()))
					data, _ := proto.Marshal(cc)
					changes = append(changes, &pb.Entry{Type: pb.EntryConfChange.Enum(), Data: data})
					r.Apply(0, change)
				}
				commitAlone(w, b, pick(rng, c, d, e), changes...)
			}
			w.Run(2 * second)
		})
		v, ok := errors.AsType[*Violation](err)
		if ok && (v.Check == "panic" && !inReferee.MatchString(v.Detail) || strings.Contains(v.Detail, "Raft's configuration")) {
			t.Fatalf("seed %d: %v", seed, v)
		}
	})
}

// sendSnapshot has a thief send an empty store, with a roster in which some numbers are altered.
func sendSnapshot(w *World, thief, to *Process) {
	rng, r, term := w.rng, *w.Roster(), w.referee.term+1
	r.Foundings = slices.Clone(r.Foundings)
	head := &message.SnapshotHead{Term: term, At: storage.EntryID{Term: term, Index: w.referee.last.Index + 100}}
	seat := &r.Seats[pick(rng, to.Slot, thief.Slot, 0)]
	if rng.chance(0.5) {
		seat.Issued++
		seat.Learner, seat.Retired = seat.Voter, rng.chance(0.5)
		seat.Learner.Generation = seat.Issued
	}
	for range rng.IntN(3) {
		f := &r.Foundings[0]
		n := pick(rng, &head.Term, &head.At.Term, &head.At.Index, &r.Era, &r.OperatorEra, &f.Era, &f.Index, &f.LastTerm,
			&seat.Issued, &seat.Version, &seat.Reached, &seat.Voter.Generation, &seat.Learner.Generation)
		*n = pick(rng, 0, 1, *n-1, *n+1, 1<<60-1, 1<<62-1, math.MaxUint64)
	}
	r.Level = pick(rng, r.Level, 0, -1)
	head.Roster = r
	view := session.New().View()
	defer view.Close()
	w.referee.liar = true
	for i, chunk := range []*message.Chunk{{Head: head}, {Data: view.Next(nil)}, {Last: true}} {
		chunk.Transfer, chunk.Sequence = 1, i
		if m, err := message.Parse(message.Append(nil, message.Message{Sender: thief.live, Receiver: to.live, Body: chunk}), roster.Five); err == nil {
			m.From = thief.self
			Packet{To: to, Message: m}.deliver()
		}
	}
}

// A learner with no roster would have nothing to apply a change to.
func TestALearnerThatAwaitsItsSnapshotTakesNoEntries(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		chunks := w.Catch(is[message.Chunk])
		e.Kill()
		e = w.Start(e.Namesake(w.NewDirectory()))
		w.Await("its snapshot is held up", func() bool { return len(chunks.Caught) > 0 && e.live != roster.Incarnation{} })
		admit := roster.Change{Step: roster.Admit, Proposer: b.live.RaftID(), Subject: roster.Occupant{Generation: 1}}
		data, _ := proto.Marshal(replica.ConfChange(&roster.Roster{}, admit))
		term, first := new(w.referee.term), new(uint64(1))
		lie(b, e, &pb.Message{Type: pb.MsgApp.Enum(), Term: term, Commit: first, Entries: []*pb.Entry{
			{Type: pb.EntryConfChange.Enum(), Term: term, Index: first, Data: data},
		}})
		w.Run(10 * ms)
		w.traps = nil
		seated(w, a, b, c, d, e)
	})
}

func TestASeatedThiefDeletesASessionThatNoClientDeleted(t *testing.T) {
	showsLimit(t, "a voter has applied a well-formed delete that a thief made up", func(w *World) bool {
		_, b, c, _, _ := serving(w)
		w.Excuse()
		op, read := create(w, "key"), get("key")
		remove := session.Op{Kind: session.Delete, Key: op.Key, Fence: w.Do(op).Fence}
		isAbsent := func() bool { return c.voter.Sessions().Peek(&read).Status == session.NotFound }
		w.Await("the voter has the session", func() bool { return !isAbsent() })
		commitAlone(w, b, c, entryOf(b, writesOf(remove)))
		return w.Within(second, isAbsent)
	})
}
