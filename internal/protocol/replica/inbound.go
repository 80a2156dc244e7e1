package replica

import (
	"bytes"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/growth"
	"example.com/muster/internal/store/session"
)

// An Inbound is the receiving end of the latest snapshot that a peer has begun to send.
type Inbound struct {
	Head *message.SnapshotHead
	// Base, if set, is a state that the receiver has. The sender may then send the entries that lead from it to the snapshot.
	Base *Replica

	id      uint64
	next    int
	loader  *session.Loader // nil once it has ended
	entries []*pb.Entry     // those that have come, after Base.Applied
}

// Receive takes a chunk. It returns the replica if that was the last, and a receipt unless
// it ignores the snapshot, as it does one that is above this build's feature level.
func (in *Inbound) Receive(c *message.Chunk, level int) (whole *Replica, _ *message.Receipt, err error) {
	if c.Transfer != in.id && c.Head != nil && c.Head.Roster.Check() == nil && c.Head.Roster.Level <= level {
		*in = Inbound{Head: c.Head, Base: in.Base, id: c.Transfer, next: 1, loader: session.NewLoader()}
	}
	if c.Transfer != in.id {
		return nil, nil, nil
	}
	if c.Sequence == in.next && in.loader != nil {
		if c.HasEntries() {
			whole, err = in.takeEntries(c)
		} else {
			whole, err = in.takeSessions(c)
		}
		if err != nil {
			*in = Inbound{}
			return nil, nil, err
		}
		if c.Last {
			in.loader, in.Base, in.entries = nil, nil, nil
		}
		in.next++
	}
	receipt := &message.Receipt{Transfer: in.id, Sequence: in.next - 1, Probe: c.Probe}
	if in.Base != nil {
		receipt.Holds = in.Base.History().Position()
	}
	return whole, receipt, nil
}

func (in *Inbound) takeSessions(c *message.Chunk) (whole *Replica, err error) {
	in.Base = nil // it would only take memory
	if !c.Last {
		return nil, in.loader.Add(c.Data)
	}
	whole = &Replica{Applied: in.Head.At, Roster: in.Head.Roster, TailKey: in.Head.TailKey}
	whole.Sessions, err = in.loader.Done()
	return whole, err
}

func (in *Inbound) takeEntries(c *message.Chunk) (*Replica, error) {
	r := in.Base
	if r == nil || c.After != r.History().Position() {
		return nil, errors.New("its entries follow a state that this process does not have")
	}
	growth.Note(len(c.Data))
	f := binfmt.NewReader(c.Data)
	for f.More() {
		index := r.Applied.Index + 1 + uint64(len(in.entries))
		in.entries = append(in.entries, &pb.Entry{Index: &index, Term: new(f.Number()), Type: pb.EntryType(f.Number()).Enum(), Data: f.Bytes()})
	}
	if !f.Complete() {
		return nil, errors.New("an entry is cut short")
	} else if !c.Last {
		return nil, nil
	}
	decoded, _, err := decodeStored(in.entries)
	if err != nil {
		return nil, err
	}
	r.Expect(decoded)
	r.Tail = in.entries
	r.applyTail(^uint64(0))
	sameRoster := bytes.Equal(binfmt.JSON(r.Roster), binfmt.JSON(in.Head.Roster))
	if len(in.entries) == 0 || r.Applied != in.Head.At || !sameRoster || r.TailKey != in.Head.TailKey {
		return nil, errors.New("its entries do not lead to it")
	}
	return r, nil
}

// NextEntries encodes the first few entries for a chunk of about a size, and returns the others.
func NextEntries(entries []*pb.Entry, size int) (data []byte, rest []*pb.Entry) {
	for ; len(entries) > 0 && len(data) < size; entries = entries[1:] {
		e := entries[0]
		data = binfmt.AppendBytes(binfmt.AppendNumbers(data, e.GetTerm(), uint64(e.GetType())), e.GetData())
	}
	return data, entries
}
