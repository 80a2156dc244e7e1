package replica

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/store/session"
)

// An entry is checked when it arrives, and applied once it is committed. Both need it decoded, so a replica can be given
// what the check has made. That only saves time: an entry that it was not given, or has dropped, is decoded again.

// Decoded is what the check of a compressed entry has made.
type Decoded struct {
	entry   *pb.Entry
	outline *session.Outlined
}

// mostDecoded bounds the bytes that Decode returns, and those that a replica keeps.
const mostDecoded = 8 << 20

// Decode is [CheckEntries] for a caller that will pass the result to [Replica.Expect]. Any goroutine may call it.
func Decode(entries []*pb.Entry) ([]Decoded, error) {
	decoded, _, err := decode(entries, checkChange)
	return decoded, err
}

// decodeStored is Decode for entries that may include foundings. It also returns the memory that the result holds.
func decodeStored(entries []*pb.Entry) (_ []Decoded, size int, _ error) {
	return decode(entries, func(e *pb.Entry) error {
		if e.GetType() == foundingType {
			return checkFounding(e)
		}
		return checkChange(e)
	})
}

func decode(entries []*pb.Entry, checkOther func(*pb.Entry) error) (decoded []Decoded, size int, err error) {
	for _, e := range entries {
		var outline *session.Outlined
		if data := e.GetData(); e.GetType() == pb.EntryNormal {
			outline, err = session.DecodeEntry(data[min(len(data), HeaderSize):])
		} else {
			err = checkOther(e)
		}
		if err != nil {
			return nil, 0, fmt.Errorf("entry %d: %w", e.GetIndex(), err)
		}
		size += outline.Size()
		if outline != nil && size <= mostDecoded {
			decoded = append(decoded, Decoded{e, outline})
		} else {
			outline.Free()
		}
	}
	return decoded, min(size, mostDecoded), nil
}

// Expect takes over what Decode has returned, for entries that the replica may come to apply.
func (r *Replica) Expect(decoded []Decoded) {
	for _, d := range decoded {
		r.expected.add(d)
	}
}

// expected has decoded entries in order of index.
type expected struct {
	queue []Decoded
	size  int // of their outlines
}

// add drops any entries that the new one would overwrite in a log.
func (x *expected) add(d Decoded) {
	for n := len(x.queue); n > 0 && x.queue[n-1].entry.GetIndex() >= d.entry.GetIndex(); n-- {
		x.remove(n - 1).Free()
		x.queue = x.queue[:n-1]
	}
	if x.size+d.outline.Size() > mostDecoded {
		d.outline.Free()
		return
	}
	x.queue, x.size = append(x.queue, d), x.size+d.outline.Size()
}

// take returns the outline of this very entry, or nil, and drops those of earlier ones.
// An index and a term would not do, since they are only the sender's word.
func (x *expected) take(e *pb.Entry) *session.Outlined {
	for len(x.queue) > 0 && x.queue[0].entry.GetIndex() <= e.GetIndex() {
		first := x.queue[0].entry
		outline := x.remove(0)
		x.queue = x.queue[1:]
		if first == e {
			return outline
		}
		outline.Free()
	}
	return nil
}

// remove empties a place at either end of the queue.
func (x *expected) remove(i int) *session.Outlined {
	outline := x.queue[i].outline
	x.queue[i], x.size = Decoded{}, x.size-outline.Size()
	return outline
}
