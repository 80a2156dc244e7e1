package formats

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/golden"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

func TestAWriteThatNamesItsOwner(t *testing.T) {
	var b session.Batch
	b.Add(&session.Op{Kind: session.Delete, Key: []byte("key"), Fence: 2, IfOwner: []byte("owner")})
	golden.Check(t, "if-owner", fmt.Sprintf("level %d: %x\n", b.Level(), b.Writes()))
}

func TestAWriteThatFollowsAnother(t *testing.T) {
	var b session.Batch
	op := session.Op{Kind: session.Set, Key: []byte("key"), ID: []byte("id")}
	op.SetAfter([]byte("other"), []byte("earlier"))
	b.Add(&op)
	golden.Check(t, "after", fmt.Sprintf("level %d: %x\n", b.Level(), b.Writes()))
}

// A pool, a value in quarantine, and the remembered replies of a take and of three counters.
func TestPoolsAndCounters(t *testing.T) {
	definition, err := session.DefinePool([]byte("2001:db8::/80"), []byte("2001:db8:0:1::/80"), time.Minute)
	require.NoError(t, err)
	counters := session.Op{Kind: session.Atomic, ID: []byte("2")}
	for range 3 {
		counters.AddPart(&session.Op{Kind: session.Increment, Key: []byte("n"), Delta: 5})
	}
	var b session.Batch
	b.Add(&session.Op{Kind: session.CreatePool, Key: []byte("p"), Value: definition})
	b.Add(&session.Op{Kind: session.TakeFromPool, Key: []byte("p"), Value: []byte("key"), ID: []byte("1")})
	b.Add(&session.Op{Kind: session.Release, Key: []byte("p{p}@pool:2001:db8::/80"), IfVersion: 2})
	b.Add(&counters)
	s := session.New()
	s.RaiseLevel(b.Level())
	s.Apply(b.Writes())
	view, export := s.View(), s.Export()
	defer view.Close()
	defer export.Close()
	golden.Check(t, "pools", fmt.Sprintf("levels %d and %d: %x\nsnapshot %q\nbackup %x\n", b.Level(), counters.Level(), b.Writes(), view.Next(nil), export.Next(nil)))
}

func TestWritesInALogEntry(t *testing.T) {
	var b session.Batch
	b.Add(&session.Op{
		Kind: session.Update, Flags: session.WithValue, Key: []byte("key"), Keys: [][]byte{[]byte("a"), []byte("b")},
		Value: []byte("value"), Owner: []byte("owner"), ID: []byte("id"),
		Labels: session.Labels{}.Append(session.Label{Kind: session.Alias, Name: []byte("name"), Value: []byte("tag"), Slot: 8, Token: 9}),
		Fence:  2, IfVersion: 3, TTL: 4, Delta: -5, Cursor: 6, Limit: 7,
	})
	golden.Check(t, "writes", fmt.Sprintf("an op with every field %x\nkinds %d\nflags %d\nlabels %d\nstatuses %d\n", b.Writes(),
		[]any{
			session.Create, session.Update, session.Handover, session.Touch, session.Delete, session.Set, session.Remove,
			session.Increment, session.Expire, session.Reserve, session.Revoke, session.Release, session.Subscribe, session.Acknowledge,
			session.Unsubscribe, session.SetMany, session.SetExpired, session.ExpireIf, session.Watch, session.Guard, session.Atomic,
		},
		[]any{
			session.WithValue, session.IfAbsent, session.IfPresent, session.IfPersistent, session.IfVolatile,
			session.IfLater, session.IfSooner, session.Versioned,
		},
		[]any{session.Tag, session.Alias, session.Untag, session.Unalias},
		[]any{
			session.OK, session.Exists, session.NotFound, session.Fenced, session.Conflict, session.Revoked,
			session.ReusedID, session.NotInteger, session.TooMany, session.Full, session.RepeatedKey,
		}))
}

// The store holds one of each thing that a snapshot can.
func TestSnapshot(t *testing.T) {
	s := session.New()
	apply := func(op session.Op) (version uint64) {
		var b session.Batch
		b.Add(&op)
		s.Run(&b, func(r *session.Result) {
			if version = r.Version; r.Status != session.OK {
				t.Fatalf("an op of kind %d has status %d", op.Kind, r.Status)
			}
		})
		return version
	}
	tag := session.Labels{}.Append(session.Label{Kind: session.Tag, Name: []byte("site"), Value: []byte("north")})
	apply(session.Op{Kind: session.Subscribe, Flags: session.Versioned, Key: []byte("consumer")})
	apply(session.Op{Kind: session.Create, Key: []byte("kept"), Owner: []byte("smf"), Value: []byte("v"), TTL: time.Hour, Labels: tag, ID: []byte("1")})
	apply(session.Op{Kind: session.Create, Key: []byte("expires"), Owner: []byte("smf"), TTL: time.Second, ID: []byte("2")})
	apply(session.Op{Kind: session.Set, Key: []byte("plain"), Value: []byte("v"), ID: []byte("3")})
	token := apply(session.Op{Kind: session.Reserve, Key: []byte("alias"), Value: []byte("absent")})
	apply(session.Op{Kind: session.Revoke, Key: []byte("absent"),
		Labels: session.Labels{}.Append(session.Label{Kind: session.Alias, Name: []byte("alias"), Slot: 8, Token: token})})
	apply(session.Op{Kind: session.Watch, Key: []byte("watched")})
	s.Advance(2 * time.Second)

	var text strings.Builder
	dump := func(what string, next func([]byte) []byte) {
		for chunk := next(nil); chunk != nil; chunk = next(nil) {
			fmt.Fprintf(&text, "%s %x\n", what, chunk)
		}
	}
	sent, stored := s.View(), s.View()
	defer sent.Close()
	defer stored.Close()
	dump("as sent to a peer", sent.Next)
	first, segments := stored.SplitReplies(2)
	for i, next := range segments {
		dump(fmt.Sprint("reply segment ", first+uint64(i)), next)
	}
	dump("as stored", stored.Next)
	golden.Check(t, "snapshot", text.String())
}

func TestARecentRevocation(t *testing.T) {
	var b session.Batch
	b.Add(&session.Op{Kind: session.Revoke, Key: []byte("key"),
		Labels: session.Labels{}.Append(session.Label{Kind: session.Alias, Name: []byte("alias"), Slot: 8, Token: 5})})
	s := session.New()
	s.RaiseLevel(session.SparedTokensLevel)
	s.Apply(b.Writes())
	view := s.View()
	defer view.Close()
	golden.Check(t, "revocations", fmt.Sprintf("snapshot %x\n", view.Next(nil)))
}

func TestAPackedReplySegment(t *testing.T) {
	s := session.New()
	s.RaiseLevel(session.EighthLevel)
	var b session.Batch
	b.Add(&session.Op{Kind: session.Create, Key: []byte("first"), Owner: []byte("smf"), ID: []byte("1")})
	b.Add(&session.Op{Kind: session.Set, Key: []byte("second"), Value: []byte("v"), ID: []byte("2")})
	s.Apply(b.Writes())
	view := s.View()
	defer view.Close()
	_, segments := view.SplitReplies(2)
	golden.Check(t, "packed-reply-segment", fmt.Sprintf("%x\n", segments[0](nil)))
}

func TestAMove(t *testing.T) {
	m, err := keyspace.NewMove("fleet", keyspace.Even(1), 1, keyspace.Range{Last: keyspace.HashSlots - 2})
	require.NoError(t, err)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	m.Sign(key)
	s := session.New()
	var b session.Batch
	b.Add(&session.Op{Kind: session.Subscribe, Key: []byte("consumer")})
	b.Add(&session.Op{Kind: session.Create, Key: []byte("key"), Owner: []byte("smf"), TTL: time.Hour, ID: []byte("1")})
	b.Add(&session.Op{Kind: session.Reserve, Key: []byte("alias"), Value: []byte("key")})
	b.Add(&session.Op{Kind: session.Revoke, Labels: session.Labels{}.Append(session.Label{Kind: session.Alias, Slot: 8, Token: 1})})
	b.Add(session.MoveOp(session.Freeze, &m))
	s.Apply(b.Writes())
	view := s.View()
	defer view.Close()
	pieces, name := s.Shipment(&m, keyspace.Lineage{{Era: 2, Founding: [8]byte{1}, First: 1, Last: 9, LastTerm: 3}}).Pieces()
	batch := courier.Batch{Move: m, Shipment: name, Of: len(pieces), Pieces: pieces}
	golden.Check(t, "move", fmt.Sprintf("kinds %d\nanchors %q\nsnapshot %q\nbatch %q\nreceipt %q\n",
		[]any{session.Freeze, session.Stage, session.Drop}, s.Ownership().Map.Anchors(), view.Next(nil), batch.Encode(key),
		courier.Receipt{Stage: keyspace.Awaited, Staged: 1}.Encode(&m, key)))
}

// The snapshot holds one reply whose ID is an XXH3, and one whose ID is a SHA-256.
func TestARiseOfLevel(t *testing.T) {
	s := session.New()
	for _, key := range []string{"before", "after"} {
		var b session.Batch
		b.Add(&session.Op{Kind: session.Set, Key: []byte(key), ID: []byte("id")})
		s.Apply(b.Writes())
		s.RaiseLevel(2)
	}
	view := s.View()
	defer view.Close()
	golden.Check(t, "level", fmt.Sprintf("the op %x\nsnapshot %x\n", session.AppendLevel(nil, 2), view.Next(nil)))
}

// A hash and a list in each form that leaves a voter, and the remembered reply of a write that counts.
func TestHashesAndLists(t *testing.T) {
	elements := session.AppendElements(nil, []byte("field"), []byte("value"))
	var b session.Batch
	b.Add(&session.Op{Kind: session.Edit, Fence: uint64(session.SetFields), Key: []byte("hash"), Value: elements})
	b.Add(&session.Op{
		Kind: session.Edit, Fence: uint64(session.PushLeft), Key: []byte("list"), Value: elements, ID: []byte("1"),
	})
	b.Add(&session.Op{
		Kind: session.Set, Flags: session.OfType, Key: []byte("list"), TTL: 1, Cursor: 2, ID: []byte("dated"),
	})
	s := session.New()
	s.RaiseLevel(b.Level())
	s.Apply(b.Writes())
	view, export := s.View(), s.Export()
	defer view.Close()
	defer export.Close()
	golden.Check(t, "collections", fmt.Sprintf("verbs %d\nstatuses %d\nwrites %x\nsnapshot %x\nbackup %x\n",
		[]any{
			session.SetFields, session.DeleteFields, session.IncrementField, session.PushLeft, session.PushRight,
			session.PopLeft, session.PopRight, session.SetElement, session.Trim, session.RemoveElements, session.Insert,
		},
		[]any{session.WrongType, session.TooBig}, b.Writes(), view.Next(nil), export.Next(nil)))
}
