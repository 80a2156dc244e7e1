package session

import (
	"strings"
	"testing"
	"time"
)

// collidingWrites returns creates of two keys, whose IDs make their XXH3 hashes equal.
func collidingWrites(t *testing.T) (honest, hostile Op) {
	honest = Op{Kind: Create, Key: []byte("z:imsi-00000001"), Owner: []byte("smf"), ID: []byte(strings.Repeat("0", 47) + "1")}
	hostile = Op{Kind: Create, Key: []byte("a:imsi-00000001"), Owner: []byte("smf"), ID: []byte(
		"\xcb\x79\xe6\x4e\xcc\xc0\xe5\x78\x8d\xf8\x7f\x01\x72\x5a\x42\xed\xb8\x08\x46\x74\xf7\x43\x24\x8e" +
			"\x62\x17\xd9\xb2\x4c\x89\x41\x10\xde\xd4\x6d\xe9\x83\x90\x97\xdb\x00\x00\x00\x00\x00\x00\x00\x00")}
	if legacyReplyID(&honest) != legacyReplyID(&hostile) {
		t.Fatal("the two writes do not collide")
	}
	return honest, hostile
}

func TestAWriteToOneKeyCannotTakeTheIDOfAnother(t *testing.T) {
	honest, hostile := collidingWrites(t)
	for _, order := range [][]Op{{hostile, honest}, {honest, hostile}} {
		s := New()
		do(s, Op{Kind: Set, Key: []byte("earlier"), ID: []byte("id")}) // so that XXH3 is still consulted
		s.RaiseLevel(SecureIDLevel)
		for _, op := range order {
			if s = reload(t, s); do(s, op).Status != OK || do(s, Op{Kind: Get, Key: op.Key}).Status != OK {
				t.Errorf("[collision] %s was not created", op.Key)
			}
		}
	}
}

// A secure ID is no secret, and XXH3 can be made to give any value.
func TestXXH3FindsNoSecureReply(t *testing.T) {
	_, hostile := collidingWrites(t)
	s := New()
	do(s, Op{Kind: Set, Key: []byte("earlier"), ID: []byte("id")})
	s.RaiseLevel(SecureIDLevel)
	s.replies.add(reply{id: legacyReplyID(&hostile), secure: true, until: s.replyDeadline()})
	if status := do(reload(t, s), hostile).Status; status != OK {
		t.Errorf("[collision] it found another key's reply, and got status %d", status)
	}
}

func TestAWriteIsRepeatedAcrossARiseOfLevelAndAMove(t *testing.T) {
	source, target, m := New(), New(), lowerHalf()
	before := Op{Kind: Create, Key: []byte("{b}before"), Owner: []byte("smf"), ID: []byte("id")}
	after := Op{Kind: Create, Key: []byte("{b}after"), Owner: []byte("smf"), ID: []byte("id")}
	versions := map[*Op]uint64{&before: do(source, before).Version}
	source.RaiseLevel(SecureIDLevel)
	versions[&after] = do(source, after).Version
	repeat := func(where string, s *Store) {
		for op, version := range versions {
			if res := do(s, *op); res.Status != OK || res.Version != version {
				t.Errorf("[level] in the %s, %s got status %d and version %d, want version %d", where, op.Key, res.Status, res.Version, version)
			}
		}
	}
	repeat("source", source)
	repeat("source's snapshot", reload(t, source))

	target.RaiseLevel(SecureIDLevel)
	do(source, *MoveOp(Freeze, m))
	deliver(t, m, &source, &target, func(s **Store) { *s = reload(t, *s) })
	repeat("target", target)

	if target.Advance(ReplyWindow + time.Minute); target.replies.legacy != 0 {
		t.Errorf("XXH3 is still computed for %d replies that are gone", target.replies.legacy)
	}
}

func TestFencesThatNameDifferentPrefixesShareNoID(t *testing.T) {
	for _, level := range []int{namedPrefixIDsLevel - 1, namedPrefixIDsLevel} {
		s := New()
		s.RaiseLevel(level)
		fence := func(prefix string) *Op {
			return &Op{Kind: FenceOwner, Key: []byte("node-7"), Value: []byte(prefix), ID: []byte("died")}
		}
		expectStatus(t, s, fence("amf:"), OK)
		s.RaiseLevel(namedPrefixIDsLevel)
		expectStatus(t, s, fence("smf:"), OK)
		expectStatus(t, s, &Op{Kind: Create, Key: []byte("smf:1"), Owner: []byte("node-7")}, Fenced)
		if !do(s, *fence("amf:")).Repeated || !do(s, *fence("smf:")).Repeated {
			t.Errorf("a repeat is applied again, after a first fence at level %d", level)
		}
	}
}
