//go:build full

package test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
)

// A bank moves a few coins between accounts with WATCH, MULTI and EXEC. An empty
// account is deleted, so watched keys keep vanishing and coming back. Each transfer
// also writes a receipt, which shows afterwards whether it was applied.
type bank struct {
	t  *testing.T
	mu sync.Mutex
	// transfers has every one for which EXEC was sent, by the key of its receipt.
	transfers map[string]transfer
	done      int
}

type transfer struct {
	from, to string
	// outcome is nil, redis.TxFailedErr, or an error that may leave it open.
	outcome error
}

const coins = 5

var accounts = []string{"{bank}a", "{bank}b", "{bank}c", "{bank}d"}

func (b *bank) transfer(ctx context.Context, c *redis.Client) error {
	order := mathrand.Perm(len(accounts))
	from, to := accounts[order[0]], accounts[order[1]]
	return c.Watch(ctx, func(tx *redis.Tx) error {
		balances, err := balancesOf(ctx, tx, from, to)
		if err != nil || balances[from] == 0 {
			return err
		}
		receipt := "{bank}" + rand.Text()
		_, err = tx.TxPipelined(ctx, func(p redis.Pipeliner) error {
			if balances[from] == 1 {
				p.Del(ctx, from)
			} else {
				p.Set(ctx, from, balances[from]-1, 0)
			}
			p.Incr(ctx, receipt)
			return p.Set(ctx, to, balances[to]+1, 0).Err()
		})
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.transfers[receipt] = (transfer{from, to, err}); err == nil {
			b.done++
		}
		return err
	}, from, to)
}

// audit reads the accounts one by one, but in a transaction.
func (b *bank) audit(ctx context.Context, c *redis.Client) error {
	replies, err := c.TxPipelined(ctx, func(p redis.Pipeliner) error {
		for _, account := range accounts {
			p.MGet(ctx, account)
		}
		return nil
	})
	if err != nil {
		return err
	}
	total := 0
	for _, reply := range replies {
		total += number(reply.(*redis.SliceCmd).Val()[0])
	}
	if total != coins {
		b.t.Errorf("an audit found %d coins: %v", total, replies)
	}
	return nil
}

func balancesOf(ctx context.Context, c redis.Cmdable, keys ...string) (map[string]int, error) {
	values, err := c.MGet(ctx, keys...).Result()
	balances := map[string]int{}
	for i, value := range values {
		balances[keys[i]] = number(value)
	}
	return balances, err
}

// number takes a missing key for zero.
func number(value any) int {
	n, _ := strconv.Atoi(fmt.Sprint(value))
	return n
}

func TestTransactionsAreAtomicAndIsolatedThroughFaults(t *testing.T) {
	g, ctx := newGroup(t, fleet.Settings{}), t.Context()
	b := &bank{t: t, transfers: map[string]transfer{}}
	g.must(g.do("SET", accounts[0], coins).Err())

	var clients []*redis.Client
	for _, p := range g.voters {
		clients = append(clients, direct(t, p))
	}
	working, stop := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	for _, work := range []func(context.Context, *redis.Client) error{b.transfer, b.transfer, b.transfer, b.transfer, b.transfer, b.audit} {
		workers.Go(func() {
			for slot := 0; working.Err() == nil; {
				if err := work(ctx, clients[slot]); err != nil && err != redis.TxFailedErr {
					slot = (slot + 1) % len(clients)
					time.Sleep(5 * time.Millisecond)
				}
			}
		})
	}

	awaitTransfers := func() {
		b.mu.Lock()
		target := b.done + 100
		b.mu.Unlock()
		g.Await("a hundred more transfers succeed", func() error {
			b.mu.Lock()
			defer b.mu.Unlock()
			if b.done < target {
				return fmt.Errorf("%d are missing", target-b.done)
			}
			return nil
		})
	}

	for range 2 {
		awaitTransfers()
		g.restart(g.Leader(g.voters...))
		g.AwaitReady(g.voters...)

		awaitTransfers()
		frozen := g.Leader(g.voters...)
		frozen.Pause()
		g.Leader(g.others(frozen)...)
		awaitTransfers()
		frozen.Resume()
		g.AwaitReady(g.voters...)
	}
	awaitTransfers()
	g.restart(g.voters...)
	g.AwaitReady(g.voters...)
	awaitTransfers()
	stop()
	workers.Wait()

	b.reconcile(g.Fleet, func() *redis.Client { return direct(t, g.Leader(g.voters...)) })
}

// reconcile insists that the receipts agree with the replies, and explain the balances.
func (b *bank) reconcile(f *rig.Fleet, leader func() *redis.Client) {
	var found map[string]int
	f.Await("all keys are read", func() error {
		found = map[string]int{}
		c, keys := leader(), accounts
		for receipt := range b.transfers {
			keys = append(keys, receipt)
		}
		for ; len(keys) > 0; keys = keys[min(1000, len(keys)):] {
			some, err := balancesOf(b.t.Context(), c, keys[:min(1000, len(keys))]...)
			if err != nil {
				return err
			}
			maps.Copy(found, some)
		}
		return nil
	})

	want, aborted, open := map[string]int{accounts[0]: coins}, 0, 0
	for receipt, transfer := range b.transfers {
		var reply redis.Error
		least, most := 0, 0
		switch {
		case transfer.outcome == nil:
			least, most = 1, 1
		case errors.As(transfer.outcome, &reply) && !redis.HasErrorPrefix(reply, "UNKNOWN"):
			aborted++
		default:
			most, open = 1, open+1
		}
		if times := found[receipt]; times < least || times > most {
			b.t.Errorf("a transfer that got %v was applied %d times", transfer.outcome, times)
		}
		want[transfer.from] -= found[receipt]
		want[transfer.to] += found[receipt]
	}
	for _, account := range accounts {
		if found[account] != want[account] {
			b.t.Errorf("%s has %d coins, and the receipts say %d", account, found[account], want[account])
		}
	}
	b.t.Logf("%d transfers succeeded, %d were not applied, and %d had no certain reply", b.done, aborted, open)
	if aborted == 0 {
		b.t.Error("no transfers collided, so WATCH was not tested")
	}
}
