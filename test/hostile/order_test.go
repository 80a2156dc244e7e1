//go:build full

package hostile

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/internal/lab/rig"
)

// Every voter has a connection that pipelines increments whatever the replies are, while
// leaders are frozen and stopped. Each connection must get 1, 2, 3... and then nothing but errors.
func TestPipelinesKeepTheirOrderAcrossElections(t *testing.T) {
	g := newGroup(t)
	var (
		streams     sync.WaitGroup
		stopped     atomic.Bool
		applied, id atomic.Int64
	)
	defer streams.Wait()
	defer stopped.Store(true)
	for _, p := range g.voters {
		streams.Go(func() {
			for !stopped.Load() {
				if err := pipeline(p.Addr(), fmt.Sprint("n", id.Add(1)), &applied, &stopped); err != nil {
					t.Errorf("%v: %v", p, err)
					return
				}
			}
		})
	}
	awaitProgress := func() {
		before := applied.Load()
		g.Await("increments are applied", func() error {
			if applied.Load() < before+50_000 {
				return errors.New("too few are")
			}
			return nil
		})
	}
	for round := range 4 {
		awaitProgress()
		leader := g.Leader(g.voters...)
		if round%2 == 0 {
			leader.Pause()
			awaitProgress()
			leader.Resume()
		} else {
			g.Term(leader)
			g.voters[leader.Slot] = g.Start(leader.Place)
		}
		g.Await("all are ready", rig.AreReady(g.voters...))
	}
	awaitProgress()
}

// pipeline increments a new key over one connection, until that ends.
func pipeline(addr, key string, applied *atomic.Int64, stopped *atomic.Bool) error {
	c, err := tryDial(addr, time.Hour)
	if err != nil {
		time.Sleep(10 * time.Millisecond)
		return nil
	}
	defer c.Close()
	go c.flood([][]string{{"INCR", key}})
	var atoms []string
	for n, refusal := 1, ""; !stopped.Load(); n++ {
		switch atoms, err = c.read(atoms[:0]); {
		case err != nil:
			return nil
		case isError(atoms, ""):
			if refusal = atoms[0]; n%1000 == 0 {
				time.Sleep(time.Millisecond) // followers redirect far faster than the leader serves
			}
		case refusal != "" || atoms[0] != strconv.Itoa(n):
			return fmt.Errorf("increment %d got %s, and the last refusal was %q", n, atoms[0], refusal)
		default:
			applied.Add(1)
		}
	}
	return nil
}
