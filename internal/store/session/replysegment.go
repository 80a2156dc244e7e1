package session

import (
	"encoding/binary"
	"fmt"

	"example.com/muster/internal/store/binfmt"
)

// A busy store's remembered replies take ten times the space of its sessions, and they never
// change. To avoid writing them to disk again with every snapshot, most of them can be split off
// into reply segments, which successive snapshots share. A snapshot then begins with these items:
//
//	reply segment  sequence number of its first reply, a count, and 48 bytes for each
//	packed segment likewise, but each is as appendPackedReply writes it, in about 30
//	reply range    sequence numbers of the first reply that is still remembered, and of
//	               the one after the last in a segment

// SplitReplies moves most of the replies out of a view that has not been read yet, and returns
// them as segments numbered from first. Each gives chunks as Next does. Segment n ends before
// reply (n+1)*size, so a segment with the same number from an earlier view of this store can be
// used instead.
func (v *View) SplitReplies(size uint64) (first uint64, replySegments []func(buf []byte) []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	oldest := v.replies.first
	for end := (oldest/size + 1) * size; end <= v.replies.end(); end += size {
		replySegment := v.replies.take(int(end - v.replies.first))
		replySegments = append(replySegments, func(buf []byte) []byte {
			v.done.Store(int64(replySegment.first-oldest) * replyBytes) // the disk may have had the earlier segments
			return replySegment.nextReplySegmentChunk(buf, v.level >= packedRepliesLevel)
		})
	}
	if len(replySegments) > 0 {
		v.head[0] = append(binfmt.AppendNumbers(nil, itemReplyRange, oldest, v.replies.first), v.head[0]...)
	}
	return oldest / size, replySegments
}

func (q *replyQueue) nextReplySegmentChunk(buf []byte, packed bool) []byte {
	if q.len == 0 {
		return nil
	}
	run := q.take(min(q.len, chunkBytes/replyBytes))
	item, last := uint64(itemReplySegment), new(reply)
	if packed {
		item = itemPackedReplySegment
	}
	buf = binfmt.AppendNumbers(buf[:0], item, run.first, uint64(run.len))
	for i := range run.len {
		if r := run.at(i); packed {
			buf, last = appendPackedReply(buf, r, last), r
		} else {
			buf = appendReply(buf, r)
		}
	}
	return buf
}

const packedRepliesLevel = EighthLevel

// appendPackedReply writes a reply's hashes and hash slot as they are. Its numbers are close to those of the last reply, and follow as differences:
//
//	| id, 16 | arguments, 8 | hash slot plus one, 2 | (until - last until) << 2, veiled << 1, secure | version - last version | version - fence |
func appendPackedReply(buf []byte, r, last *reply) []byte {
	le := binary.LittleEndian
	buf = le.AppendUint16(le.AppendUint64(le.AppendUint64(le.AppendUint64(buf, r.id.Hi), r.id.Lo), r.arguments), r.hashSlotPlusOne)
	flagged := uint64(r.until-last.until)<<2 | uint64(bit(r.veiled))<<1 | uint64(bit(r.secure))
	return binfmt.AppendNumbers(buf, flagged, r.version-last.version, r.version-r.fence)
}

func (d *decoder) packedReply(last *reply) reply {
	r := reply{id: replyID{Hi: d.Uint64(), Lo: d.Uint64()}, arguments: d.Uint64(), hashSlotPlusOne: binary.LittleEndian.Uint16(d.Fixed(2))}
	flagged := d.Number()
	r.until, r.veiled, r.secure = last.until+uint32(flagged>>2), flagged&2 != 0, flagged&1 != 0
	r.version = last.version + d.Number()
	r.fence = r.version - d.Number()
	return r
}

func (l *Loader) replySegment(d *decoder, packed bool) error {
	rs, first, count := &l.store.replies, d.Number(), d.Number()
	if rs.len == 0 {
		rs.first = first
	}
	if first != rs.end() || first>>63 != 0 {
		return fmt.Errorf("reply %d comes where reply %d should", first, rs.end())
	}
	for r := (reply{}); count > 0 && !d.Failed(); count-- {
		if packed {
			r = d.packedReply(&r)
		} else {
			r = d.reply()
		}
		if err := rs.load(r); err != nil {
			return err
		}
	}
	return nil
}

// replyRange drops the replies that were forgotten after the first reply segment was written.
func (l *Loader) replyRange(first, end uint64) error {
	rs := &l.store.replies
	if first < rs.first || first > end || end != rs.end() {
		return fmt.Errorf("it needs replies %d to %d, and the reply segments have %d to %d", first, end, rs.first, rs.end())
	}
	for rs.first < first {
		rs.pop()
	}
	return nil
}
