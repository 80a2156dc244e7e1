//go:build full

package test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/writeid"
)

// A blackout cuts a client off from the moment that it sends one command, so that it gets no reply to that.
type blackout struct {
	command   string
	began, on atomic.Bool
}

func (b *blackout) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if b.on.Load() {
		return nil, errors.New("no route to host")
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	return blackedOutConn{conn, b}, err
}

type blackedOutConn struct {
	net.Conn
	*blackout
}

func (c blackedOutConn) Write(data []byte) (int, error) {
	if c.on.Load() {
		return 0, io.ErrClosedPipe
	}
	if bytes.Contains(data, []byte(c.command)) && !c.began.Swap(true) {
		c.on.Store(true)
	}
	return c.Conn.Write(data)
}

func (c blackedOutConn) Read(data []byte) (int, error) {
	n, err := c.Conn.Read(data)
	if c.on.Load() {
		return 0, io.EOF
	}
	return n, err
}

// leaveInDoubt has a new client make a transaction on a session, which another client then reads. The writer
// gets no reply, and can repeat its transaction only once outcome is called.
func (p *guardedFleet) leaveInDoubt(name string) (outcome func() error) {
	ctx, key := p.t.Context(), p.key(name)
	before, err := p.store.Get(ctx, key)
	must(p.t, err)
	for {
		b, result := &blackout{command: "SESSION.ATOMIC"}, make(chan error, 1)
		writer := rigtest.Dial(p.t, client.Options{Addrs: p.Config.Voters[1], Dialer: b.dial})
		transaction := client.Bytes(writer).Transaction()
		transaction.Update(key, before.Fence, []byte("in doubt"), client.IfVersion(before.Version))
		go func() {
			_, err := transaction.Commit(ctx)
			result <- err
		}()
		for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(10 * time.Millisecond) {
			if found, err := p.store.Get(ctx, key); err == nil && string(found.Value) == "in doubt" {
				return func() error {
					b.on.Store(false)
					return <-result
				}
			}
		}
		writer.Close() // its one attempt has met an election
	}
}

// rollBackInDoubt leaves a transaction in doubt, and then restores disks from before it. confirm must recover the group.
func (p *guardedFleet) rollBackInDoubt(confirm func()) (outcome func() error) {
	backups := p.backUp(0)
	found, err := p.store.Get(p.t.Context(), p.key("pdu"))
	must(p.t, err)
	_, err = p.store.Update(p.t.Context(), p.key("pdu"), found.Fence, []byte("after the backups"))
	must(p.t, err)
	outcome = p.leaveInDoubt("pdu")
	p.rollBack(backups)
	confirm()
	return outcome
}

func (p *guardedFleet) restartAndMoveInDoubt() (outcome func() error) {
	outcome = p.leaveInDoubt("pdu")
	rig.Kill(p.groups[0]...)
	p.start(0)
	p.AwaitReady(p.groups[0]...)
	p.move(1)
	return outcome
}

// The repeat fails its condition, unless the group remembers its ID.
func TestAWriteThatOthersHaveReadIsNotReportedAsFailedAfterItsIDIsLost(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a fleet for each case")
	}
	t.Parallel()
	for name, c := range map[string]struct {
		want error
		play func(*guardedFleet) (outcome func() error)
	}{
		"a lossy recover": {client.ErrUnknown, func(p *guardedFleet) func() error { return p.rollBackInDoubt(p.recover) }},
		"a restore that has the write": {client.ErrUnknown, func(p *guardedFleet) func() error {
			outcome, operator := p.leaveInDoubt("pdu"), &site{Fleet: p.Fleet, t: p.t}
			operator.restore(operator.backUp())
			return outcome
		}},
		"a lossy recover and then a move": {client.ErrUnknown, func(p *guardedFleet) func() error {
			outcome := p.rollBackInDoubt(p.recover)
			p.move(1)
			return outcome
		}},
		"but a move keeps it": {nil, func(p *guardedFleet) func() error {
			outcome := p.leaveInDoubt("pdu")
			p.move(1)
			return outcome
		}},
		"as does a restart before a move": {nil, (*guardedFleet).restartAndMoveInDoubt},
		"and so does a restart after a move": {nil, func(p *guardedFleet) func() error {
			p.move(1)
			outcome := p.leaveInDoubt("pdu")
			rig.Kill(p.groups[1]...)
			p.start(1)
			return outcome
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := rigtest.New(t, rig.Options{Groups: 2})
			p := &guardedFleet{Fleet: f, t: t, groups: f.Boot()}
			p.store = client.Bytes(p.dial())
			p.create("pdu")
			began := time.Now()
			err := c.play(p)()
			ranOutOfTime := errors.Is(err, client.ErrUnknown) && time.Since(began) > 85*time.Second
			if !errors.Is(err, c.want) && !ranOutOfTime {
				t.Errorf("the transaction ended in %v, want %v", err, c.want)
			}
		})
	}
}

func TestAWriteInDoubtGetsItsResultAfterARecoverThatLosesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a fleet")
	}
	p := newGuardedFleetWith(t, fleet.Settings{RollCall: "manual"})
	p.create("pdu")
	began := time.Now()
	outcome := p.leaveInDoubt("pdu")
	rig.Kill(p.groups[0]...)
	p.start(0)
	p.AwaitState(rig.RecoveryRequired, p.groups[0]...)
	p.recover()
	err := outcome()
	if ranOutOfTime := errors.Is(err, client.ErrUnknown) && time.Since(began) > 85*time.Second; err != nil && !ranOutOfTime {
		t.Errorf("the transaction ended in %v", err)
	}
}

// createOnce is made by a new client, which has no earlier writes to ask about.
func (p *guardedFleet) createOnce(name, id string) (client.Stamp, error) {
	return client.Bytes(p.dial()).Create(p.t.Context(), p.key(name), "smf", []byte("attached"), client.IdempotencyKey(id))
}

func (p *guardedFleet) incrementOnce(id string) (count int64) {
	p.Await("an increment is answered", func() (err error) {
		stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: p.Config.Voters[0]})
		defer stock.Close()
		command := redis.NewIntCmd(p.t.Context(), "ONCE", id, "INCR", p.key("counter"))
		command.SetFirstKeyPos(3)
		_ = stock.Process(p.t.Context(), command)
		count, err = command.Result()
		return err
	})
	return count
}

func TestAProgramsOwnRepeatGetsTheFirstReplyAfterARestore(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a fleet")
	}
	p := newGuardedFleet(t)
	began := time.Now()
	first, err := p.createOnce("kept", "its own")
	must(t, err)
	count, operator := p.incrementOnce(writeid.Dated(began, "its own")), &site{Fleet: p.Fleet, t: t}
	operator.restore(operator.backUp())
	p.move(1) // which takes the restored replies along
	again, err := p.createOnce("kept", "its own")
	recount := p.incrementOnce(writeid.Dated(began, "its own"))
	if (again != first || err != nil || recount != count) && time.Since(began) < 2*time.Minute {
		t.Errorf("a create got %v and then %v, %v, and an increment got %d and then %d", first, again, err, count, recount)
	}
}

// The first call ends before the outage, so only the client's memory of it links the second to the lost attempt.
func TestAProgramsOwnRepeatThroughTheSameClientStaysInDoubtIfItsIDMayBeLost(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a fleet for each case")
	}
	t.Parallel()
	type store = *client.Store[[]byte]
	id := client.IdempotencyKey("its own")
	single := func(ctx context.Context, s store, key string) error {
		_, err := s.Create(ctx, key, "smf", nil, id)
		return err
	}
	for name, c := range map[string]struct {
		lossy bool
		write func(ctx context.Context, s store, key string) error
	}{
		"one write": {true, single},
		"a transaction": {true, func(ctx context.Context, s store, key string) error {
			transaction := s.Transaction()
			transaction.Create(key, "smf", nil)
			_, err := transaction.Commit(ctx, id)
			return err
		}},
		"a batch": {true, func(ctx context.Context, s store, key string) error {
			batch := s.Batch()
			batch.Create(key, "smf", nil, id)
			return batch.Send(ctx)[0].Err
		}},
		"but a restart loses nothing": {false, single},
	} {
		t.Run(name, func(t *testing.T) {
			p := newGuardedFleetWith(t, fleet.Settings{IDWindowSeconds: 3600})
			p.create("old")
			backups := p.backUp(0)
			p.create("after the backups")
			key, b := p.key("pdu"), &blackout{command: "SESSION.CREATE"}
			writer := client.Bytes(rigtest.Dial(t, client.Options{Addrs: p.Config.Voters[1], Dialer: b.dial}))
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			first := make(chan error, 1)
			go func() { first <- c.write(ctx, writer, key) }()
			p.Await("an attempt has been sent", func() error {
				if !b.on.Load() {
					return errors.New("none has")
				}
				return nil
			})
			cancel()
			if err := <-first; !errors.Is(err, client.ErrUnknown) {
				t.Fatalf("the first call ended in %v", err)
			}

			p.AwaitSettled(0)
			rig.Kill(p.groups[0]...)
			if c.lossy {
				p.start(0, backups...)
				p.recover()
			} else {
				p.start(0)
			}
			p.AwaitReady(p.groups[0]...)
			b.on.Store(false)
			p.Await("the repeat has an outcome", func() error {
				err := c.write(t.Context(), writer, key)
				doubted := errors.Is(err, client.ErrUnknown) && strings.Contains(err.Error(), "recovered or restored")
				if err != nil && !doubted {
					return err
				}
				if doubted != c.lossy {
					t.Errorf("the repeat ended in %v", err)
				}
				return nil
			})
		})
	}
}

// The Go client sets deadlines, so its undated IDs are accepted. The group then sees the same as if the write were new.
func TestAProgramsOwnUndatedIDCountsAsNewAfterALossyRecover(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a fleet")
	}
	p := newGuardedFleet(t)
	p.create("old")
	backups := p.backUp(0)
	first, err := p.createOnce("lost", "its own")
	must(t, err)
	p.rollBack(backups)
	p.recover()
	again, err := p.createOnce("lost", "its own")
	must(t, err)
	if again == first {
		t.Errorf("after a recover that lost it, the repeat of a create got its first reply, %v", first)
	}
}

// Such a backup has writes without their IDs, so a repeat that the restored fleet served would be applied again.
func TestABackupFromBelowLevel4IsServedOnlyOnceNoWriteInItCanBeRepeated(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a fleet, and the shortest memory of IDs")
	}
	t.Parallel()
	settings := fleet.Settings{IDWindowSeconds: 30}
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: settings, Unenrolled: true})
	update := rigtest.Outdate(t, f)
	p := &guardedFleet{Fleet: f, t: t, groups: f.Boot()}
	began := time.Now()
	count, operator := p.incrementOnce(writeid.Dated(began, "its own")), &site{Fleet: p.Fleet, t: t}
	backup, all := operator.backUp(), slices.Concat(p.groups...)
	update()
	rig.Kill(all...)
	rig.RestartAll(all)
	f.GiveWitnesses()
	p.AwaitReady(all...)
	restore := operator.begin("restore", operator.planRestore(backup)...)
	restore.await("opening")
	if took := time.Since(began); took < session.IDMemory(settings.IDWindow()) {
		t.Errorf("the fleet was opened %v after an increment that got %d, whose repeat got %d", took, count, p.incrementOnce(writeid.Dated(began, "its own")))
	}
	restore.await("The fleet is serving")
	must(t, restore.Wait())
}

// The new owner of one hash slot says that no ID was lost. That is no answer for another, which comes after a recover.
func TestAnEarlierMoveHidesNoRecoverFromAWriteInDoubt(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a fleet")
	}
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	p := &guardedFleet{Fleet: f, t: t, groups: f.Boot()}
	p.store = client.Bytes(p.dial())
	const early = "{c}pdu" // in group 0, as p.key is
	var b atomic.Pointer[blackout]
	b.Store(&blackout{command: "SESSION.ATOMIC"})
	writer := client.Bytes(rigtest.Dial(t, client.Options{Addrs: p.Config.Voters[1],
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			if slices.Contains(p.Config.Voters[1], addr) {
				return new(net.Dialer).DialContext(ctx, network, addr)
			}
			return b.Load().dial(ctx, network, addr)
		}}))
	leaveInDoubt := func(key string) <-chan error {
		before, err := p.store.Get(t.Context(), key)
		must(t, err)
		transaction, result := writer.Transaction(), make(chan error, 1)
		transaction.Update(key, before.Fence, []byte("in doubt"), client.IfVersion(before.Version))
		go func() {
			_, err := transaction.Commit(t.Context())
			result <- err
		}()
		for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(10 * time.Millisecond) {
			if found, err := p.store.Get(t.Context(), key); err == nil && string(found.Value) == "in doubt" {
				return result
			}
		}
		t.Log("the transaction's one attempt has met an election, so the case is not reached")
		return nil
	}
	p.create("pdu")
	_, err := p.store.Create(t.Context(), early, "smf", nil)
	must(t, err)
	if _, err := writer.Get(t.Context(), "{a}"); !errors.Is(err, client.ErrNotFound) { // so group 1's log time shows the writes' age
		t.Fatal(err)
	}
	result := leaveInDoubt(early)
	if result == nil {
		return
	}
	p.MustRun("move", "--key", early, "--to", "1")
	if err := <-result; !errors.Is(err, client.ErrUnknown) { // which it is only if it has run out of time
		must(t, err)
	}

	b.Store(&blackout{command: "SESSION.ATOMIC"})
	backups := p.backUp(0)
	found, err := p.store.Get(t.Context(), p.key("pdu"))
	must(t, err)
	_, err = p.store.Update(t.Context(), p.key("pdu"), found.Fence, []byte("after the backups"))
	must(t, err)
	if result = leaveInDoubt(p.key("pdu")); result == nil {
		return
	}
	p.rollBack(backups)
	p.recover()
	p.move(1)
	if err := <-result; !errors.Is(err, client.ErrUnknown) {
		t.Errorf("a transaction that another client had read ended in %v", err)
	}
}
