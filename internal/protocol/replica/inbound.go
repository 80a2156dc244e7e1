package replica

import (
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/store/session"
)

// An Inbound is the receiving end of the latest snapshot that a peer has begun to send.
type Inbound struct {
	Head   *message.SnapshotHead
	id     uint64
	next   int
	loader *session.Loader // nil once it has ended
}

// Receive takes a chunk. It returns the replica if that was the last, and a receipt unless
// it ignores the snapshot, as it does one that is above this build's feature level.
func (in *Inbound) Receive(c *message.Chunk, level int) (whole *Replica, _ *message.Receipt, err error) {
	if c.Transfer != in.id && c.Head != nil && c.Head.Roster.Check() == nil && c.Head.Roster.Level <= level {
		*in = Inbound{Head: c.Head, id: c.Transfer, next: 1, loader: session.NewLoader()}
	}
	if c.Transfer != in.id {
		return nil, nil, nil
	}
	if c.Sequence == in.next && in.loader != nil {
		if c.Last {
			whole = &Replica{Applied: in.Head.At, Roster: in.Head.Roster, TailKey: in.Head.TailKey}
			whole.Sessions, err = in.loader.Done()
			in.loader = nil
		} else {
			err = in.loader.Add(c.Data)
		}
		if err != nil {
			*in = Inbound{}
			return nil, nil, err
		}
		in.next++
	}
	return whole, &message.Receipt{Transfer: in.id, Sequence: in.next - 1, Probe: c.Probe}, nil
}
