package client

import (
	"errors"
	"slices"
	"testing"
	"unique"
)

func TestAReplyThatWasOvertakenDisplacesNoLaterWrite(t *testing.T) {
	source, target := unique.Make("source"), unique.Make("target")
	for name, late := range map[string]*written{
		"from the last owner":  {position: "earlier", heldIn: source, conn: 3},
		"from the last leader": {position: "earlier", heldIn: target, conn: 1},
	} {
		ws := new(writes)
		ws.note(7, &written{position: "later", heldIn: target, conn: 2})
		ws.note(7, late)
		if w := ws.unjudged(7, target); w == nil || w.also == nil || w.also.position != "later" {
			t.Errorf("%s: the hash slot has %+v to be judged", name, ws[7].Load())
		}
	}
}

// Leadership can pass away and back, so the newer of two connections need not have the later write.
func TestOnlyAConnectionOpenedAfterAWriteDisplacesIt(t *testing.T) {
	in := unique.Make("group")
	for newestConn, displaced := range map[uint64]bool{1: true, 2: false} {
		ws := new(writes)
		ws.note(7, &written{position: "first reply", heldIn: in, conn: 1, newestConn: newestConn})
		ws.note(7, &written{position: "second reply", heldIn: in, conn: 2, newestConn: 2})
		if w := ws[7].Load(); (w.also == nil) != displaced {
			t.Errorf("with %d connections at the first reply, the hash slot has %+v", newestConn, w)
		}
	}
}

func TestALossFoundJustAfterAMoveStillStopsTheNewOwnersCalls(t *testing.T) {
	c := new(Client)
	source, target := newGroup(c, 0, []string{"source:1"}), newGroup(c, 1, []string{"target:1"})
	w := &written{position: "lost"}
	c.writes.note(7, w)
	c.fleet.owners[7].Store(target)
	in := unique.Make("target")
	target.audit.begunIn = in

	source.lose(7, w, unique.Make("source"), "lost", "")
	if err := (&conn{group: target, continuity: in}).withhold(&call{hashSlot: 7}); !errors.Is(err, ErrLost) {
		t.Errorf("a call to the new owner meets %v", err)
	}
}

func TestAFenceIsKeptForEveryHashSlotOfItsAnchor(t *testing.T) {
	c := newClient(Options{})
	defer c.cancel()
	g := newGroup(c, 0, []string{"127.0.0.1:1"})
	g.anchor.Store(new("anchor"))
	g.audit.hashSlots = []int{7}
	for _, command := range []string{"EXPIRED.UNSUBSCRIBE", "OWNER.FENCE"} {
		call := newCall([]any{command, "anchor", "smf"})
		call.anchored = true
		g.noteWrite(&arrival{call: call, written: &written{position: command}})
		if kept := c.writes[7].Load() != nil; kept != (command == "OWNER.FENCE") {
			t.Errorf("after %s, another hash slot has a position: %t", command, kept)
		}
	}
}

// A group that has been retired and added again has other events under the same cursors.
func TestACursorIsNotSentWithANewAnchorInAnotherContinuity(t *testing.T) {
	c := newClient(Options{})
	defer c.cancel()
	g := newGroup(c, 0, []string{"127.0.0.1:1"})
	for name, withheld := range map[string]bool{"the page's": false, "a later one": true} {
		g.audit.begunIn = unique.Make(name)
		err := (&conn{group: g, continuity: unique.Make(name)}).withhold(&call{onlyIn: unique.Make("the page's")})
		if (err != nil) != withheld {
			t.Errorf("in %s, the acknowledgement meets %v", name, err)
		}
	}
}

func TestAWriteThatHasMovedMayHaveBeenLostInEitherGroup(t *testing.T) {
	c := newClient(Options{})
	defer c.cancel()
	g := newGroup(c, 0, []string{"127.0.0.1:1"})
	g.audit.hashSlots = []int{6, 7, 8, 9}
	for hashSlot, position := range map[int]string{7: "0:own", 8: "0:other", 9: "1:moved"} {
		c.writes.note(hashSlot, &written{position: position})
	}
	want := []suspect{{0, "0:own"}, {0, "1:moved"}, {1, "1:moved"}}
	if got, hashSlot := g.suspects(); !slices.Equal(got, want) || hashSlot != 7 {
		t.Errorf("it suspects %v, and asks about hash slot %d", got, hashSlot)
	}
}
