//go:build full

package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/store/writeid"
)

// All of a subscriber's sessions change hands at once, or none does.
func ExampleTransaction() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	sessions := client.JSON[PDU](c)

	create := sessions.Transaction()
	create.Create("{imsi-7}:pdu1", "smf-1", PDU{IP: "10.45.7.1"})
	create.Create("{imsi-7}:pdu2", "smf-1", PDU{IP: "10.45.7.2"})
	stamps, err := create.Commit(ctx)
	if err != nil {
		log.Fatal(err)
	}

	// Two instances try to take them. The second one's fences are out of date.
	for _, owner := range []string{"smf-2", "smf-3"} {
		handover := sessions.Transaction()
		handover.Handover("{imsi-7}:pdu1", stamps[0].Fence, owner)
		handover.Handover("{imsi-7}:pdu2", stamps[1].Fence, owner)
		_, err := handover.Commit(ctx)
		fmt.Println(owner, "is fenced:", errors.Is(err, client.ErrFenced))
	}
	// Output:
	// smf-2 is fenced: false
	// smf-3 is fenced: true
}

func TestATransactionWhoseRepliesAreLostIsAppliedOnce(t *testing.T) {
	ctx, tag := t.Context(), "{"+rand.Text()+"}"
	store := scripted(t, &script{command: "session.atomic", mishaps: []mishap{lostReply, lostReply}})
	var fences []int64
	for i := range 4 {
		fences = append(fences, must(store.Create(ctx, fmt.Sprint(tag, i), "smf-1", []byte("old"))).Fence)
	}
	tx := store.Transaction()
	tx.Update(tag+"0", fences[0], []byte("new"), client.Tag("dnn", "ims"))
	tx.HandoverWith(tag+"1", fences[1], "smf-2", []byte("new"), client.Alias("ip:"+tag))
	tx.Touch(tag+"2", fences[2], time.Hour)
	tx.Delete(tag+"3", fences[3])
	tx.Create(tag+"4", "smf-2", nil)
	for i, stamp := range must(tx.Commit(ctx)) {
		if s, err := store.Get(ctx, fmt.Sprint(tag, i)); i == 3 && !errors.Is(err, client.ErrNotFound) || i != 3 && s.Stamp != stamp {
			t.Errorf("write %d returned %v, and left %+v, %v", i, stamp, s, err)
		}
	}
	if s := must(store.Lookup(ctx, "ip:"+tag)); s.Key != tag+"1" || s.Owner != "smf-2" || string(s.Value) != "new" {
		t.Errorf("the alias leads to %+v", s)
	}
}

func TestATransactionThatFailsChangesNothing(t *testing.T) {
	ctx, store, tag := t.Context(), scripted(t, &script{}), "{"+rand.Text()+"}"
	held := must(store.Create(ctx, tag+"held", "smf", nil, client.Alias("ip:"+tag)))
	type transaction = *client.Transaction[[]byte]
	for i, c := range []struct {
		add    func(transaction)
		commit []client.Option
		want   error
	}{
		{add: func(tx transaction) { tx.Create(tag+"held", "smf", nil) }, want: client.ErrExists},
		{add: func(tx transaction) { tx.Delete(tag+"missing", 1) }, want: client.ErrNotFound},
		{add: func(tx transaction) { tx.Handover(tag+"held", held.Fence+1, "smf") }, want: client.ErrFenced},
		{add: func(tx transaction) { tx.Delete(tag+"held", held.Fence, client.IfVersion(1)) }, want: client.ErrConflict},
		{add: func(tx transaction) { tx.Create(tag+"b", "smf", nil, client.Alias("ip:"+tag)) }, want: client.ErrAliasTaken},
		{add: func(tx transaction) { tx.Create(tag+"first", "smf", nil) }, want: client.ErrRejected},
		{add: func(tx transaction) { tx.Create("{a}", "smf", nil); tx.Create("{b}", "smf", nil) }, want: client.ErrRejected},
		{add: func(tx transaction) { tx.Create(tag+"b", "smf", make([]byte, 2<<20)) }, want: client.ErrRejected},
		{add: func(tx transaction) { tx.Create(tag+"b", "smf", nil, client.ID("x")) }, want: client.ErrRejected},
		{add: func(transaction) {}, commit: []client.Option{client.TTL(time.Hour)}, want: client.ErrRejected},
	} {
		tx := store.Transaction()
		tx.Create(tag+"first", "smf", nil)
		c.add(tx)
		if _, err := tx.Commit(ctx, c.commit...); !errors.Is(err, c.want) {
			t.Errorf("case %d: got %v, want %v", i, err, c.want)
		}
		if _, err := store.Get(ctx, tag+"first"); !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("case %d: reading the first write's session gave %v", i, err)
		}
	}
}

func TestATransactionCanBeRepeatedUnderItsID(t *testing.T) {
	tx := scripted(t, &script{}).Transaction()
	tx.Create(rand.Text(), "smf", nil)
	id := client.ID(writeid.New())
	first, again := must(tx.Commit(t.Context(), id)), must(tx.Commit(t.Context(), id))
	if !slices.Equal(first, again) {
		t.Errorf("got %v, and then %v", first, again)
	}
}

// Rivals keep taking all of a subscriber's sessions from each other, and count that
// in each. Their fences come from separate reads, so only some may be out of date.
func TestSessionsChangeHandsTogetherAndOnceThroughFailovers(t *testing.T) {
	f, ctx := newStormy(t), t.Context()
	store := client.JSON[int64](f.dial())
	var work []func() error
	handovers := map[string]*atomic.Int64{}
	keysOf := func(subscriber string) []string {
		return []string{subscriber + "1", subscriber + "2", subscriber + "3"}
	}
	for _, anchor := range f.Config.Keyspace().Anchors() {
		subscriber, count := "{"+anchor+"}", new(atomic.Int64)
		handovers[subscriber] = count
		for _, key := range keysOf(subscriber) {
			must(store.Create(ctx, key, "smf", 0))
		}
		work = append(work, times(4, func() error {
			tx, owner := store.Transaction(), rand.Text()
			// Reading backwards makes the later writes the likelier to fail.
			var read []client.Session[int64]
			for _, key := range slices.Backward(keysOf(subscriber)) {
				s, err := store.Get(ctx, key)
				if err != nil {
					return err
				}
				read = append(read, s)
			}
			for _, s := range slices.Backward(read) {
				tx.HandoverWith(s.Key, s.Fence, owner, s.Value+1)
			}
			_, err := tx.Commit(ctx)
			if err == nil {
				count.Add(1)
			} else if errors.Is(err, client.ErrFenced) {
				return nil
			}
			return err
		})...)
	}
	f.storm(work...)
	for subscriber, count := range handovers {
		owner := must(store.Get(ctx, keysOf(subscriber)[0])).Owner
		for _, key := range keysOf(subscriber) {
			if s := must(store.Get(ctx, key)); s.Value != count.Load() || s.Value == 0 || s.Owner != owner {
				t.Errorf("after %d handovers, the last to %s, a session is %+v", count.Load(), owner, s)
			}
		}
	}
}

func TestATransactionThatGivesOneAliasToTwoSessionsIsRejected(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), calmFleet().Patience)
	defer cancel()
	tx, tag := scripted(t, &script{}).Transaction(), "{"+rand.Text()+"}"
	tx.Create(tag+"a", "smf", nil, client.Alias(tag))
	tx.Create(tag+"b", "smf", nil, client.Alias(tag))
	if _, err := tx.Commit(ctx); !errors.Is(err, client.ErrRejected) {
		t.Errorf("got %v", err)
	}
}

func TestATransactionReservesItsAliasesSideBySide(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), calmFleet().Patience)
	defer cancel()
	// Neither group answers until the other has been asked too.
	var arrived atomic.Int64
	both := make(chan struct{})
	meet := func(send func() error) error {
		if arrived.Add(1) == 2 {
			close(both)
		}
		select {
		case <-both:
		case <-ctx.Done():
		}
		return send()
	}
	s := &stage{script: &script{command: "alias.reserve", mishaps: []mishap{meet, meet}}}
	tx, tag := client.Bytes(s.connect(t, patient)).Transaction(), "{"+rand.Text()+"}"
	tx.Create(tag+"a", "smf", nil, client.Alias(unique(inGroup0)))
	tx.Create(tag+"b", "smf", nil, client.Alias(unique(inGroup1)))
	if _, err := tx.Commit(ctx); err != nil {
		t.Error(err)
	}
}

func TestATransactionUsesWhatWasReservedAhead(t *testing.T) {
	c := (&stage{script: &script{}}).connect(t, client.Options{})
	cannotReserve := scripted(t, &script{command: "alias.reserve", mishaps: []mishap{says("ERR not now")}, endless: true})
	calmFleet().Await("a reservation is used before the sweeper may revoke it", func() error {
		tx, key := cannotReserve.Transaction(), unique("ahead")
		tx.Create(key, "smf", nil, must(c.Reserve(t.Context(), key, unique("alias"))))
		_, err := tx.Commit(t.Context())
		return err
	})
}

func TestATransactionPassesAnAliasOn(t *testing.T) {
	ctx, tag := t.Context(), "{"+rand.Text()+"}"
	store := scripted(t, &script{command: "session.atomic", mishaps: []mishap{lostReply, lostReply}})
	name := unique("ip:")
	alias, first, second, third := client.Alias(name), tag+"1", tag+"2", tag+"3"
	expectCarrier := func(key string) {
		t.Helper()
		if s, err := store.Lookup(ctx, name); err != nil || s.Key != key {
			t.Fatalf("the alias leads to %q, %v, and not to %q", s.Key, err, key)
		}
		for _, rival := range []string{first, unique("stranger")} { // it stays reserved for the first
			if rival != key {
				_, err := store.Create(ctx, rival, "smf", nil, alias)
				if taken, _ := errors.AsType[*client.AliasError](err); taken == nil || taken.Key != key {
					t.Fatalf("while %q carries the alias, creating %q gets %v", key, rival, err)
				}
			}
		}
	}

	tx := store.Transaction()
	tx.Delete(first, must(store.Create(ctx, first, "smf", nil, alias)).Fence)
	tx.Create(second, "smf", nil, alias)
	fence := must(tx.Commit(ctx))[1].Fence
	expectCarrier(second)
	must(store.Update(ctx, second, fence, nil, alias))

	tx = store.Transaction()
	tx.Create(third, "smf", nil, alias)
	tx.Touch(second, fence, time.Hour)
	if _, err := tx.Commit(ctx); !errors.Is(err, client.ErrAliasTaken) {
		t.Fatalf("a transaction in which the carrier keeps the alias gets %v", err)
	}

	tx = store.Transaction()
	tx.Create(third, "smf", nil, alias)
	tx.Update(second, fence, nil, client.Unalias(name))
	fence = must(tx.Commit(ctx))[0].Fence
	expectCarrier(third)

	tx = store.Transaction()
	tx.Create(first, "smf", nil, alias)
	tx.Delete(third, fence)
	fence = must(tx.Commit(ctx))[0].Fence
	expectCarrier(first)

	must(store.Delete(ctx, first, fence))
	must(store.Create(ctx, unique("stranger"), "smf", nil, alias))
}
