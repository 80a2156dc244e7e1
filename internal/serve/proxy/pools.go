package proxy

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"example.com/muster/client"
)

// createsAddresses reports whether a command needs the check for strays.
func createsAddresses(cmd *command, words [][]byte) bool {
	return cmd.Name == "POOL.CREATE" && bytes.ContainsAny(words[2], ".:")
}

// createPool makes the Go client's check first. A departed write in any hash slot may be about to leave strays.
func (c *conn) createPool(ctx context.Context, cmd *command, words [][]byte) ([]byte, error) {
	if createsAddresses(cmd, words) {
		if err := c.awaitDeparted(ctx, c.precedenceIn(anywhere), true); err != nil {
			return nil, err
		}
		var done func()
		ctx, done = c.afterDeparted(ctx)
		defer done()
	}
	refusal, err := asReply(c.sendRead(ctx, func() ([]byte, error) {
		return nil, c.server.cfg.Fleet.CheckRange(ctx, string(words[1]), string(words[2]), string(words[3]))
	}))
	if refusal != nil || err != nil {
		return refusal, err
	} else if !c.maySend() {
		return nil, errAbandoned
	}
	return c.send(ctx, cmd, words)
}

// POOL.READY is the Go client's KeepReady. A reservation names its session, so the proxy chooses the key.

// It keeps readyValues for each of up to maxSupplies pools and prefixes, until they have not been asked for in idleTime.
const readyValues, maxSupplies = 16, 256

// A supplyName has its database's prefix in both parts.
type supplyName struct{ pool, keyPrefix string }

func (n supplyName) newKey() string { return n.keyPrefix + rand.Text() }

type supply struct {
	*client.Ready
	stop   context.CancelFunc
	losses uint64 // how many had been found when it began
	idle   *time.Timer
}

type supplies struct {
	mu     sync.Mutex
	byName map[supplyName]*supply
}

func (c *conn) takeReady(args [][]byte) func(context.Context) ([]byte, error) {
	name := supplyName{string(c.inDatabase(args[0])), string(c.inDatabase(args[1]))}
	ofDatabase := len(c.prefix())
	return func(ctx context.Context) ([]byte, error) {
		t, err := c.server.takeReady(ctx, name)
		if errors.Is(err, client.ErrPoolEmpty) {
			return inProtocol(c.resp3, c.server.commands["POOL.TAKE"], nullArray), nil
		} else if err != nil {
			return nil, err
		} else if err := c.server.lossOfAliases(ctx, t.Key, t.Alias); err != nil {
			return nil, err
		}
		return array(bulk(t.Value), bulk(t.Alias), bulk(t.Token()), bulk(t.Key[ofDatabase:])), nil
	}
}

// takeReady begins a supply only once a take has succeeded, so a mistake in a name costs the fleet nothing more.
func (s *Server) takeReady(ctx context.Context, name supplyName) (client.Taken, error) {
	losses, pool := s.cfg.Fleet.Losses(), s.cfg.Client.Pool(name.pool)
	if ready := s.supplies.find(name, losses); ready != nil {
		return ready.Take(ctx)
	}
	t, err := pool.Take(ctx, name.newKey())
	if err == nil {
		s.supplies.begin(name, pool, losses)
	}
	return t, err
}

func (all *supplies) find(name supplyName, losses uint64) *supply {
	all.mu.Lock()
	defer all.mu.Unlock()
	found := all.byName[name]
	usable := found == nil || found.losses == losses && found.idle.Reset(idleTime)
	if usable {
		return found
	}
	found.stop()
	delete(all.byName, name)
	return nil
}

func (all *supplies) begin(name supplyName, pool client.Pool, losses uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byName[name] != nil || len(all.byName) >= maxSupplies {
		return
	}
	ctx, stop := context.WithCancel(context.Background())
	begun := &supply{Ready: pool.KeepReady(ctx, readyValues, name.newKey), stop: stop, losses: losses}
	begun.idle = time.AfterFunc(idleTime, func() {
		stop()
		all.mu.Lock()
		defer all.mu.Unlock()
		if all.byName[name] == begun {
			delete(all.byName, name)
		}
	})
	all.byName[name] = begun
}
