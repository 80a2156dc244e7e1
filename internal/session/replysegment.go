package session

import "fmt"

// A busy store's replies outweigh its sessions ten times over, and never change.
// So that a disk need not take them again with every snapshot, most of them can be
// set apart in annexes, which come first:
//
//	annex    number of a reply, how many, 48 bytes for each
//	annexed  numbers of the first reply that counts, and of the one after the last

// Detach takes most of the replies out of a view that has not been read, as annexes
// that give chunks as Next does. Annex n ends before reply (n+1)*size, and one from an
// earlier view of the same store will do in place of one with the same number.
func (v *View) Detach(size uint64) (first uint64, annexes []func(buf []byte) []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	oldest := v.replies.first
	for end := (oldest/size + 1) * size; end <= v.replies.end(); end += size {
		annex := v.replies.take(int(end - v.replies.first))
		annexes = append(annexes, annex.nextAnnexChunk)
	}
	if len(annexes) > 0 {
		v.head = append(appendUints(nil, itemAnnexed, oldest, v.replies.first), v.head...)
	}
	return oldest / size, annexes
}

func (q *replyQueue) nextAnnexChunk(buf []byte) []byte {
	if q.len == 0 {
		return nil
	}
	run := q.take(min(q.len, chunkBytes/replyBytes))
	buf = appendUints(buf[:0], itemAnnex, run.first, uint64(run.len))
	for i := range run.len {
		buf = appendReply(buf, run.at(i))
	}
	return buf
}

func (l *Loader) annex(d *decoder) error {
	rs, first, count := &l.store.replies, d.uint(), d.uint()
	if rs.len == 0 {
		rs.first = first
	}
	if first != rs.end() || first>>63 != 0 {
		return fmt.Errorf("reply %d comes where reply %d should", first, rs.end())
	}
	for ; count > 0 && !d.bad; count-- {
		if err := l.reply(d.reply()); err != nil {
			return err
		}
	}
	return nil
}

// annexed drops the replies that were forgotten after the first annex was written.
func (l *Loader) annexed(first, end uint64) error {
	rs := &l.store.replies
	if first < rs.first || first > end || end != rs.end() {
		return fmt.Errorf("it needs replies %d to %d, and the annexes have %d to %d", first, end, rs.first, rs.end())
	}
	for rs.first < first {
		rs.pop()
	}
	return nil
}
