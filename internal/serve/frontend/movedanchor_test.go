package frontend

import (
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// giveAway moves a key's hash slot to the other group, and returns this one's new anchor.
func (v anchoredVoter) giveAway(key string) string {
	m := v.moveOf(key, v.routes.Keyspace)
	v.perform(session.MoveOp(session.Freeze, m))
	v.perform(session.MoveOp(session.Drop, m))
	v.routes.Keyspace = v.routes.Keyspace.With(m.HashSlots...)
	return v.routes.Keyspace.Anchors()[0]
}

func TestAPageIsAcknowledgedThoughAMoveHasChangedItsAnchor(t *testing.T) {
	v := newAnchoredVoter(t)
	v.expect("+OK", strings.Fields("EXPIRED.SUBSCRIBE b billing"), strings.Fields("SET {b}1 v PX 1"), strings.Fields("SET {b}2 v PX 2"))
	v.store.Advance(time.Second)
	anchor := "b"
	for i, key := range []string{"c", "f"} {
		cursor := []string{"1", "2"}[i]
		v.expect(`["`+cursor+`"`, []string{"EXPIRED.READ", anchor, "billing", "COUNT", "1"})
		next := v.giveAway(key)
		foreign := "{b}:anchor:" + strings.SplitAfter(v.routes.Keyspace.Anchors()[1], ":anchor:")[1]
		if keyspace.DigestOf([]byte(foreign)) == keyspace.Unmoved {
			t.Fatalf("%s has no digest", foreign)
		}
		v.expect("-STALE", []string{"EXPIRED.READ", foreign, "billing"})
		v.expect("-STALE", []string{"EXPIRED.ACK", foreign, "billing", cursor})
		v.expect("+OK", []string{"EXPIRED.ACK", anchor, "billing", cursor})
		v.expect("-STALE", []string{"EXPIRED.READ", anchor, "billing"}) // so the consumer finds the target
		anchor = next
	}
	if cursor, end, _ := v.store.Unacknowledged([]byte("billing"), 0); cursor != end {
		t.Errorf("%d events are left", end-cursor)
	}
}

// As in a group that has been retired and founded again on empty disks, whose events are numbered afresh.
func TestAPageThatThisVoterDidNotGiveIsNotAcknowledgedAcrossAMove(t *testing.T) {
	v := newAnchoredVoter(t)
	v.expect("+OK", strings.Fields("EXPIRED.SUBSCRIBE b billing"), strings.Fields("SET {b}1 v PX 1"))
	v.store.Advance(time.Second)
	v.giveAway("c")
	v.expect("-STALE", strings.Fields("EXPIRED.READ b billing"), strings.Fields("EXPIRED.ACK b billing 1"))
}
