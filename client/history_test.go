//go:build full

package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// ownFleet has two groups, whose history the test may change.
func ownFleet(t *testing.T) (_ *rig.Fleet, groups [][]*rig.Process, dial func() *client.Client) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	return f, f.Boot(), func() *client.Client { return rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0]}) }
}

func TestARawWriteThatWritesNothingIsNotLostInAMove(t *testing.T) {
	f, _, dial := ownFleet(t)
	ctx, clients := t.Context(), []client.Raw{dial().Raw(), dial().Raw(), dial().Raw()}
	for _, raw := range clients {
		must(raw.Write(ctx, wordsOn("SET KEY v", inGroup1)))
	}
	f.MustRun("move", "--key", inGroup0, "--to", "1")
	must(clients[0].Write(ctx, wordsOn("GET KEY", inGroup0)))
	must(clients[1].Transact(ctx, [][][]byte{wordsOn("GET KEY", inGroup0)}))
	must(clients[2].Transact(ctx, [][][]byte{wordsOn("INCRBY KEY word", inGroup0)}))
	f.MustRun("move", "--key", inGroup0, "--to", "0")
	for i, raw := range clients {
		if _, err := raw.Read(ctx, wordsOn("GET KEY", inGroup0)); err != nil {
			t.Errorf("client %d got %v", i, err)
		}
	}
}

func TestALookupReportsTheLossOfASessionThatHadMoved(t *testing.T) {
	f, groups, dial := ownFleet(t)
	const alias = "{c}" // of group 0, like the key
	sessions, other := client.Bytes(dial()), dial().Raw()
	must(sessions.Create(t.Context(), inGroup0, "smf", nil, client.Alias(alias)))
	creator, batcher := client.Bytes(dial()), client.Bytes(dial())
	must(creator.Create(t.Context(), inGroup0+"1", "smf", nil, client.Alias(alias+"1")))
	must(batcher.Create(t.Context(), inGroup0+"2", "smf", nil, client.Alias(alias+"2")))
	f.MustRun("move", "--key", inGroup0, "--to", "1")
	loseGroup1(f, groups[1])
	f.Await("the alias is free", func() error {
		for _, alias := range []string{alias, alias + "1", alias + "2"} {
			if reply, err := other.Read(t.Context(), wordsOn("ALIAS.GET KEY", alias)); err != nil || reply[1] != '-' {
				return fmt.Errorf("it gives %q, %v", reply, err)
			}
		}
		return nil
	})
	if _, err := creator.Create(t.Context(), alias+"k1", "smf", nil, client.Alias(alias+"1")); !errors.Is(err, client.ErrLost) {
		t.Errorf("a write that takes the alias got %v", err)
	}
	batch := batcher.Batch()
	batch.Create(alias+"k2", "smf", nil, client.Alias(alias+"2"))
	if err := batch.Send(t.Context())[0].Err; !errors.Is(err, client.ErrLost) {
		t.Errorf("a batch that takes the alias got %v", err)
	}
	if _, err := sessions.Lookup(t.Context(), alias); !errors.Is(err, client.ErrLost) {
		t.Errorf("got %v", err)
	}
}

func TestAWriteReportsTheLossOfASessionWhoseHashSlotHasSinceMoved(t *testing.T) {
	f, groups, dial := ownFleet(t)
	const alias = "{c}" // of group 0
	sessions, other := client.Bytes(dial()), dial().Raw()
	must(sessions.Create(t.Context(), inGroup1, "smf", nil, client.Alias(alias)))
	loseGroup1(f, groups[1])
	f.Await("the alias is free", func() error {
		if reply, err := other.Read(t.Context(), wordsOn("ALIAS.GET KEY", alias)); err != nil || reply[1] != '-' {
			return fmt.Errorf("it gives %q, %v", reply, err)
		}
		return nil
	})
	f.MustRun("move", "--key", inGroup1, "--to", "0")
	if _, err := sessions.Create(t.Context(), alias+"k", "smf", nil, client.Alias(alias)); !errors.Is(err, client.ErrLost) {
		t.Errorf("a write that takes the alias got %v", err)
	}
}

// The group that has the hash slots now is down, so the probe cannot win its race with the write.
func TestAWriteReportsALossInAGroupThatItsHashSlotOnlyPassedThrough(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 3})
	groups := f.Boot()
	dial := func() *client.Client { return rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[2]}) }
	// Both end in group 0, where the first begins. The second begins in group 2, which also has the aliases.
	stores, other := map[string]*client.Store[[]byte]{"{b}": client.Bytes(dial()), "{d}": client.Bytes(dial())}, dial().Raw()
	for key, sessions := range stores {
		must(sessions.Create(t.Context(), key, "smf", nil, client.Alias("{a}"+key)))
		f.MustRun("move", "--key", key, "--to", "1")
	}
	loseGroup1(f, groups[1])
	for key := range stores {
		f.Await("the alias is free", func() error {
			if reply, err := other.Read(t.Context(), wordsOn("ALIAS.GET KEY", "{a}"+key)); err != nil || reply[1] != '-' {
				return fmt.Errorf("it gives %q, %v", reply, err)
			}
			return nil
		})
		f.MustRun("move", "--key", key, "--to", "0")
	}
	rig.Kill(groups[0]...)
	take := func(ctx context.Context, key string) error {
		_, err := stores[key].Create(ctx, "{a}heir"+key, "smf", nil, client.Alias("{a}"+key))
		return err
	}
	for key := range stores {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if err := take(ctx, key); err == nil {
			t.Fatalf("a write has taken the alias of %s", key)
		}
	}
	f.AwaitReady(f.StartGroup(0)...)
	for key := range stores {
		f.Await("the loss is reported", func() error {
			err := take(t.Context(), key)
			if err == nil {
				t.Fatalf("a write has taken the alias of %s", key)
			} else if errors.Is(err, client.ErrLost) {
				return nil
			}
			return err
		})
	}
}

// Each parcel changes an anchor, and so can overtake a probe that a write waits for. Large sessions make many parcels.
func TestWritesThatTakeAliasesOutlastMovesInAFleetThatWasOnceRecovered(t *testing.T) {
	f, groups, dial := ownFleet(t)
	loseGroup1(f, groups[1])
	sessions, moved := client.Bytes(dial()), make(chan struct{})
	for range 400 {
		must(sessions.Create(t.Context(), rand.Text(), "smf", make([]byte, 50_000)))
	}
	var writers sync.WaitGroup
	defer writers.Wait()
	defer close(moved)
	for range 8 {
		writers.Go(func() {
			for {
				select {
				case <-moved:
					return
				case <-time.After(5 * time.Millisecond):
				}
				if _, err := sessions.Create(t.Context(), rand.Text(), "smf", nil, client.Alias(rand.Text())); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	f.MustRun("move", "--hash-slots", "0-8000", "--to", "1")
}

func TestAListingEndsAtARestoreBetweenTwoGroups(t *testing.T) {
	f, groups, dial := ownFleet(t)
	for _, key := range []string{inGroup0, inGroup1} {
		must(client.Bytes(dial()).Create(t.Context(), key, "smf", nil))
	}
	listAcross := func(event func()) error {
		for _, err := range dial().List(t.Context(), client.Filter{}) {
			if err != nil {
				return err
			}
			event()
			event = func() {}
		}
		return nil
	}
	if err := listAcross(func() { rig.Kill(groups[0]...); f.AwaitReady(f.StartGroup(0)...) }); err != nil {
		t.Errorf("across a restart it got %v", err)
	}
	if err := listAcross(f.BackUpAndRestore); !errors.Is(err, client.ErrRejected) {
		t.Errorf("across a restore it got %v", err)
	}
}

// loseGroup1 has that group start empty.
func loseGroup1(f *rig.Fleet, voters []*rig.Process) {
	rig.Kill(voters...)
	f.WipeDisks(voters...)
	f.AwaitState(rig.RecoveryRequired, f.StartGroup(1)...)
	f.Await("a plan is confirmed", func() error { return f.Recover(1) })
	f.RepairAliases(1)
}

func TestAPipelinesUntakenOutcomeHidesNoLoss(t *testing.T) {
	f, groups, dial := ownFleet(t)
	sessions := client.Bytes(dial())
	must(sessions.Create(t.Context(), inGroup1, "smf", nil))
	loseGroup1(f, groups[1])
	p := sessions.Pipeline()
	p.Get(t.Context(), 0, inGroup1)
	p.Flush()
	<-p.Ready()
	if _, err := sessions.Get(t.Context(), inGroup1); !errors.Is(err, client.ErrLost) {
		t.Errorf("got %v", err)
	}
}

func TestAPipelinedLookupHidesNoLoss(t *testing.T) {
	f, groups, dial := ownFleet(t)
	sessions, alias := client.Bytes(dial()), "{"+inGroup0+"}alias"
	must(sessions.Create(t.Context(), inGroup1, "smf", nil, client.Alias(alias)))
	loseGroup1(f, groups[1])
	p := sessions.Pipeline()
	p.Lookup(t.Context(), 0, alias)
	p.Flush()
	<-p.Ready()
	if _, err := sessions.Get(t.Context(), inGroup1); !errors.Is(err, client.ErrLost) {
		t.Errorf("got %v", err)
	}
}

func TestABatchWithAnAliasDoesNotWritePastALoss(t *testing.T) {
	f, groups, dial := ownFleet(t)
	sessions := client.Bytes(dial())
	must(sessions.Create(t.Context(), inGroup1, "smf", nil))
	loseGroup1(f, groups[1])
	batch := sessions.Batch()
	batch.Create(inGroup0, "smf", nil, client.Alias("{"+inGroup0+"}alias"))
	batch.Create(inGroup1, "smf", nil)
	if written := batch.Send(t.Context()); !errors.Is(written[1].Err, client.ErrLost) {
		t.Errorf("got %+v", written)
	}
}

func TestAFenceWhoseReplyWasLostIsReportedLostAfterAMove(t *testing.T) {
	f, groups, _ := ownFleet(t)
	dialLosing := func(command string) *client.Client {
		s := &stage{script: &script{command: command, mishaps: []mishap{lostReply}}}
		c := rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0], Dialer: s.dial})
		s.mu.Lock()
		defer s.mu.Unlock()
		s.with = "\r\n" + c.Raw().Anchors()[1] + "\r\n$3\r\nsmf"
		return c
	}
	fencer, unfencer := dialLosing("owner.fence"), dialLosing("owner.unfence")
	must(fencer.FenceOwner(t.Context(), "smf", client.Fencing{}))
	must(0, unfencer.UnfenceOwner(t.Context(), "smf", ""))
	loseGroup1(f, groups[1])
	f.MustRun("move", "--key", inGroup1, "--to", "0")
	for name, c := range map[string]*client.Client{"FenceOwner": fencer, "UnfenceOwner": unfencer} {
		f.Await("the client knows of the move", func() error {
			if c.Reload(t.Context(), inGroup0); c.GroupOf(inGroup1) != 0 {
				return errors.New("its map is old")
			}
			return nil
		})
		if _, err := client.Bytes(c).Get(t.Context(), inGroup1); !errors.Is(err, client.ErrLost) {
			t.Errorf("after %s it got %v", name, err)
		}
	}
}

func TestAStepLeavesTheLossInAnAliasesGroupToItsCaller(t *testing.T) {
	lost := func() *client.Store[[]byte] {
		c := rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}})
		c.FindLoss(inGroup1)
		return client.Bytes(c)
	}
	key, alias := inGroup0+rand.Text(), inGroup1+rand.Text()
	for name, begin := range map[string]func(*client.Pipeline[[]byte]){
		"Lookup": func(p *client.Pipeline[[]byte]) { p.Lookup(t.Context(), 0, alias) },
		"Create": func(p *client.Pipeline[[]byte]) { p.Create(t.Context(), 0, key, "smf", nil, client.Alias(alias)) },
	} {
		sessions := lost()
		p := sessions.Pipeline()
		begin(p)
		<-p.Ready()
		if _, err := sessions.Get(t.Context(), alias); !errors.Is(err, client.ErrLost) {
			t.Errorf("behind a pipeline's %s, Get got %v", name, err)
		}
	}
	sessions := lost()
	batch := sessions.Batch()
	for i := range 300 {
		batch.Create(fmt.Sprint(key, i), "smf", nil, client.Alias(fmt.Sprint(alias, i)))
	}
	for _, w := range batch.Send(t.Context()) {
		if !errors.Is(w.Err, client.ErrLost) {
			t.Fatalf("a batch's write got %v", w.Err)
		}
	}
	if _, err := sessions.Get(t.Context(), alias); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("once the batch had reported the loss, Get got %v", err)
	}
}
