package frontend

import (
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/tuning/timers"
)

// anchoredVoter leads group 0 of two.
type anchoredVoter struct {
	*testing.T
	*backend
	wire *wire
}

func newAnchoredVoter(t *testing.T) anchoredVoter {
	s, b := newService(2, Config{})
	return anchoredVoter{t, b, dial(s)}
}

func (v anchoredVoter) expect(want string, commands ...[]string) string {
	v.Helper()
	got := converse(v.wire, v.backend, commands...)
	if !strings.HasPrefix(got, want) {
		v.Errorf("%.80q: got %.80s, want %s...", commands, got, want)
	}
	return got
}

func (v anchoredVoter) perform(op *session.Op) {
	var batch session.Batch
	batch.Add(op)
	v.store.RaiseLevel(batch.Level())
	v.store.Run(&batch, func(*session.Result) {})
}

// moveOf returns the move of a key's hash slot to the other group.
func (v anchoredVoter) moveOf(key string, from keyspace.Map) *keyspace.Move {
	hashSlot := keyspace.HashSlot([]byte(key))
	m, err := keyspace.NewMove("fleet", from, 1-from.Owner(hashSlot), keyspace.Range{First: hashSlot, Last: hashSlot})
	if err != nil {
		v.Fatal(err)
	}
	return &m
}

// The keys b and c are group 0's, and a is group 1's.

func TestAnotherGroupsAnchorIsRefusedWhileItsHashSlotIsFrozenHere(t *testing.T) {
	v := newAnchoredVoter(t)
	v.expect("+OK", strings.Fields("EXPIRED.SUBSCRIBE b billing"), strings.Fields("SET b v PX 1"))
	v.store.Advance(time.Second)
	here := v.moveOf("a", v.routes.Keyspace)
	v.perform(session.StageOp(here, []byte("empty"), 0, 0, nil))
	v.routes.Keyspace = v.routes.Keyspace.With(here.HashSlots...)
	v.perform(session.MoveOp(session.Freeze, v.moveOf("a", v.routes.Keyspace))) // so it serves just its first range again

	v.expect("-STALE", strings.Fields("SESSION.LIST a 0"))
	v.expect("-STALE", strings.Fields("EXPIRED.ACK a billing 1"))
	v.expect("[-STALE", inTransaction(strings.Fields("EXPIRED.ACK a billing 1"))...)
	if cursor, end, _ := v.store.Unacknowledged([]byte("billing"), 0); end-cursor != 1 {
		t.Errorf("%d events are left, of 1", end-cursor)
	}
}

func TestAFrozenHashSlotStopsNeitherTheEventsNorTheListingOfTheOthers(t *testing.T) {
	v := newAnchoredVoter(t)
	v.expect("+OK", strings.Fields("EXPIRED.SUBSCRIBE b billing"), strings.Fields("SET {b}timer v PX 1"), strings.Fields("SET {b}kept v"))
	m := v.moveOf("c", v.routes.Keyspace)
	v.perform(session.MoveOp(session.Freeze, m))
	v.store.Advance(time.Second)

	v.expect(`["1" 0 [["{b}timer"`, strings.Fields("EXPIRED.READ b billing"))
	v.expect("+OK", strings.Fields("EXPIRED.ACK b billing 1"))
	v.expect("-STALE", strings.Fields("EXPIRED.SUBSCRIBE b late")) // the parcel may have left without its name
	v.expect(`["2" [["{b}kept"`, strings.Fields("SESSION.LIST b 0"))
	v.expect("-STALE", strings.Fields("SESSION.LIST b 2")) // so the listing does not pass for complete

	v.routes.Keyspace = v.routes.Keyspace.With(m.HashSlots...)
	v.expect("-STALE", strings.Fields("EXPIRED.READ b billing")) // so the consumer finds the target
}

func TestATransactionThatIsRefusedForAMoveAcknowledgesNothing(t *testing.T) {
	for _, c := range []struct {
		frozenBefore, frozenAfter, want string // before and after the commands are queued
		eventsLeft                      uint64
	}{
		{"c", "", "[+OK +OK]", 0},
		{"b", "", "-TRYAGAIN", 1},
		{"c", "b", "-TRYAGAIN", 1},
	} {
		v := newAnchoredVoter(t)
		v.expect("+OK", strings.Fields("CLIENT UNORDERED"), strings.Fields("EXPIRED.SUBSCRIBE b billing"), strings.Fields("SET {b}timer v PX 1"))
		v.store.Advance(time.Second)
		v.perform(session.MoveOp(session.Freeze, v.moveOf(c.frozenBefore, v.routes.Keyspace)))
		v.expect("+QUEUED", []string{"MULTI"}, strings.Fields("EXPIRED.ACK b billing 1"), strings.Fields("SET {b}bill v"))
		if c.frozenAfter != "" {
			v.perform(session.MoveOp(session.Freeze, v.moveOf(c.frozenAfter, v.routes.Keyspace)))
		}
		v.expect(c.want, []string{"EXEC"})
		if cursor, end, _ := v.store.Unacknowledged([]byte("billing"), 0); end-cursor != c.eventsLeft {
			t.Errorf("%+v: %d events are left", c, end-cursor)
		}
	}
}

func TestEveryKindOfReadKeepsItsConsumerActiveForAMinute(t *testing.T) {
	read := strings.Fields("EXPIRED.READ b billing")
	for name, commands := range map[string][][]string{
		"alone":                      {read},
		"in a transaction":           inTransaction([]string{"PING"}, read),
		"in a watched transaction":   append([][]string{{"WATCH", "b"}}, inTransaction([]string{"GET", "b"}, read)...),
		"with an anchor that is old": {strings.Fields("EXPIRED.READ {b}:anchor:0000000000000001 billing")},
	} {
		// The last acknowledgement is of any age, and the read is judged by a log time that lags as far as it can.
		for age := time.Duration(0); age < 2*time.Minute; age += 5 * time.Second {
			v := newAnchoredVoter(t)
			v.perform(session.StageOp(v.moveOf("a", v.routes.Keyspace), []byte("begun"), 0, 1, nil))
			v.expect("+OK", strings.Fields("EXPIRED.SUBSCRIBE b billing"), strings.Fields("EXPIRED.ACK b billing 0"))
			v.store.Advance(age)
			converse(v.wire, v.backend, commands...)
			v.store.Advance(age + timers.Default().LogTime + time.Minute - 1)
			if res := v.store.Peek(&session.Op{Kind: session.Subscription, Key: []byte("billing")}); res.TTL == 0 {
				t.Errorf("a read %s, %v after an acknowledgement, did not keep its consumer active", name, age)
				break
			}
		}
	}
}

func TestAnAcknowledgementDoesNotWaitForItsAnchorsMove(t *testing.T) {
	useMode(t, atHome)
	v := newAnchoredVoter(t)
	v.expect("+OK", strings.Fields("EXPIRED.SUBSCRIBE b billing"))
	v.perform(session.MoveOp(session.Freeze, v.moveOf("b", v.routes.Keyspace)))
	c := v.wire.conn
	c.positions.wanted = true
	call := &resp.Call{Op: session.Op{Kind: session.Acknowledge}}
	c.weighAnchor(c.service.commands["EXPIRED.ACK"], call, keyspace.HashSlot([]byte("b")))
	if call.Op.Fence != session.AnyAnchor {
		t.Error("the acknowledgement does not pass")
	}
}
