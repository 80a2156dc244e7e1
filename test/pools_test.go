//go:build full

package test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/muster/client"
)

// As in recoveredaliases_test.go, {b} is in group 0, which goes back, and {a} in group 1.

func (p *guardedFleet) attach(pool, key string) (client.Taken, client.Stamp) {
	p.t.Helper()
	c := p.dial()
	value, err := c.Pool(pool).Take(p.t.Context(), key)
	must(p.t, err)
	stamp, err := client.Bytes(c).Create(p.t.Context(), key, "smf", nil, value.Option())
	must(p.t, err)
	return value, stamp
}

// expectFree empties a pool.
func (p *guardedFleet) expectFree(pool string, want ...string) {
	p.t.Helper()
	var got []string
	for c := p.dial(); ; {
		value, err := c.Pool(pool).Take(p.t.Context(), "{a}taker")
		if errors.Is(err, client.ErrPoolEmpty) {
			break
		}
		must(p.t, err)
		got = append(got, value.Value)
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		p.t.Errorf("%s gives %q, and not %q", pool, got, want)
	}
}

func TestALossyRecoverFreesNoValueThatASessionCarries(t *testing.T) {
	p, ctx := newGuardedFleet(t), t.Context()
	must(t, p.client.Pool("{b}old").Create(ctx, "1", "2", 0))
	must(t, p.client.Pool("{a}kept").Create(ctx, "1", "2", time.Hour))
	returning, stamp := p.attach("{a}kept", "{b}returns")
	backups := p.backUp(0)

	// Group 0 will forget a take, a whole pool, and the end of a session whose value has gone into quarantine.
	p.attach("{b}old", "{a}1")
	must(t, p.client.Pool("{b}lost").Create(ctx, "1", "2", 0))
	p.attach("{b}lost", "{a}2")
	_, err := p.store.Delete(ctx, returning.Key, stamp.Fence)
	must(t, err)
	if _, err := p.client.Reserve(ctx, "{a}other", returning.Alias); !errors.Is(err, client.ErrAliasTaken) {
		t.Fatalf("a value in quarantine is reserved with error %v", err)
	}
	p.goBack(backups)
	p.recover()

	must(t, p.dial().Pool("{b}lost").Create(ctx, "1", "2", 0))
	p.expectCarrier(returning.Alias, returning.Key)
	for _, pool := range []string{"{b}old", "{b}lost", "{a}kept"} {
		p.expectFree(pool, "2")
	}
}

func TestARestoreFreesJustTheValuesOfTheSessionsThatItLacks(t *testing.T) {
	p, ctx := newGuardedFleet(t), t.Context()
	must(t, p.client.Pool("{b}ips").Create(ctx, "10.0.0.1", "10.0.0.3", 0))
	p.attach("{b}ips", "{a}1")
	slow, err := p.client.Pool("{b}ips").Take(ctx, "{a}slow")
	must(t, err)
	p.BackUpAndRestore()
	p.expectFree("{b}ips", "10.0.0.2", "10.0.0.3")
	if _, err := client.Bytes(p.dial()).Create(ctx, slow.Key, "smf", nil, slow.Option()); !errors.Is(err, client.ErrAliasTaken) {
		t.Errorf("a value that was taken before the restore, and again after it, is added with error %v", err)
	}
}

func TestValuesGoBackToTheirPoolAndReadyOnesDoNot(t *testing.T) {
	p, ctx := newGuardedFleet(t), t.Context()
	pool := p.client.Pool("{b}ids")
	must(t, pool.Create(ctx, "1", "4", time.Second))
	ready := pool.KeepReady(ctx, 1, func() string { return fmt.Sprint("{a}", time.Now().UnixNano()) })
	awaitFree := func(want int64) {
		p.Await(fmt.Sprint(want, " are free"), func() error {
			if _, free, err := pool.Info(ctx); err != nil || free != want {
				return fmt.Errorf("%d are: %v", free, err)
			}
			return nil
		})
	}
	awaitFree(3)
	p.attach("{b}ids", "{a}stays")
	ended, stamp := p.attach("{b}ids", "{a}ends")
	_, err := p.store.Delete(ctx, ended.Key, stamp.Fence)
	must(t, err)
	_, err = pool.Take(ctx, "{a}crashes")
	must(t, err)
	awaitFree(2)
	p.expectFree("{b}ids", "3", "4")
	if value, err := ready.Take(ctx); err != nil || value.Value != "1" {
		t.Errorf("the ready value is %+v, with error %v", value, err)
	}
}
