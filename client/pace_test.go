package client_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
)

// callUntil makes calls that wait for nothing, in one group, and checks that each gets its own reply.
// It goes on for another hundred once done has reported true.
func callUntil(t *testing.T, c *client.Client, done func() bool) {
	var all sync.WaitGroup
	defer all.Wait()
	store, room := client.Bytes(c), make(chan struct{}, 200)
	for i, left := 0, 100; left > 0 && !t.Failed(); i++ {
		if left < 100 || done() {
			left--
		}
		time.Sleep(time.Millisecond)
		room <- struct{}{}
		all.Go(func() {
			defer func() { <-room }()
			key := fmt.Sprint("{b}", t.Name(), time.Now().UnixNano(), i)
			if _, err := store.Create(t.Context(), key, "smf", []byte(key), client.TTL(time.Hour)); err != nil {
				t.Error(err)
			} else if s, err := store.Get(t.Context(), key); err != nil || string(s.Value) != key {
				t.Errorf("%s was read as %q: %v", key, s.Value, err)
			}
		})
	}
}

func TestAGroupsMainClientComesToSetItsPace(t *testing.T) {
	c := connect()
	defer c.Close()
	callUntil(t, c, func() bool { return c.BatchInterval("{b}") > 0 })
}

func TestAVoterThatKnowsNoPaceGetsEachCallAtOnce(t *testing.T) {
	var asked atomic.Int32
	refuse := func(func() error) error { asked.Add(1); return errorReply("ERR unknown subcommand") }
	c := (&stage{script: &script{command: "client", with: "PACE", mishaps: []mishap{refuse}, endless: true}}).connect(t, patient)
	callUntil(t, c, func() bool { return asked.Load() > 1 })
	if interval := c.BatchInterval("{b}"); interval != 0 {
		t.Errorf("it leaves %v between batches", interval)
	}
}
