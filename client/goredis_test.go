//go:build full

package client_test

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
	"example.com/muster/client/goredis"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestTheGoRedisClientOfAFleetMayWatch(t *testing.T) {
	t.Parallel()
	stock := goredis.New(rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}}))
	defer stock.Close()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) { // the leader may change
		err := stock.Watch(t.Context(), func(*redis.Tx) error { return nil }, rand.Text())
		if err == nil {
			return
		} else if redis.HasErrorPrefix(err, "ioredis") || time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func TestTheGoRedisClientOfAFleetAppliesNoWriteTwice(t *testing.T) {
	lostOnceApplied := func(send func() error) error { return cmp.Or(send(), io.EOF) }
	for name, c := range map[string]struct {
		script    script
		pipelined bool
		want      error
	}{
		"a lost reply":                      {script{command: "incr", mishaps: []mishap{lostOnceApplied}, endless: true}, false, client.ErrUnknown},
		"a lost reply in a pipeline":        {script{command: "incr", mishaps: []mishap{lostOnceApplied}, endless: true}, true, client.ErrUnknown},
		"behind a read that is turned away": {script{command: "exists", mishaps: []mishap{says("TRYAGAIN moving")}}, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			stock, key := goredis.New((&stage{script: &c.script}).connect(t, patient)), unique(inGroup0)
			defer stock.Close()
			var err error
			if c.pipelined {
				pipe := stock.Pipeline()
				pipe.Exists(t.Context(), key)
				pipe.Incr(t.Context(), key)
				_, err = pipe.Exec(t.Context())
			} else {
				err = stock.Incr(t.Context(), key).Err()
			}
			if counter := stock.Get(t.Context(), key); counter.Val() != "1" || !errors.Is(err, c.want) {
				t.Errorf("one INCR got %v, and then %v", err, counter)
			}
		})
	}
}

func TestAPipelinedReadOfGoRedisNeverSeesALaterWrite(t *testing.T) {
	lost := script{command: "incr", mishaps: []mishap{func(send func() error) error { return cmp.Or(send(), io.EOF) }}, endless: true}
	stock, key := goredis.New((&stage{script: &lost}).connect(t, patient)), unique(inGroup0)
	defer stock.Close()
	pipe := stock.Pipeline()
	read, write := pipe.Get(t.Context(), key), pipe.Incr(t.Context(), key)
	pipe.Exec(t.Context())
	if read.Err() == nil || !errors.Is(write.Err(), client.ErrUnknown) {
		t.Errorf("the pipeline got %v and %v", read, write)
	}
}

func TestAPipelineOfGoRedisThatWasTurnedAwayAppliesNoWriteTwice(t *testing.T) {
	away, lost := says("TRYAGAIN moving"), func(send func() error) error { return cmp.Or(send(), io.EOF) }
	withheld := func(send func() error) error { return cmp.Or[error](send(), wholeReply("")) }
	stock := goredis.New((&stage{script: &script{command: "incr", mishaps: []mishap{away, away, withheld, lost}}}).connect(t, patient))
	defer stock.Close()
	keys, pipe := []string{unique(inGroup0), unique(inGroup0)}, stock.Pipeline()
	writes := []*redis.IntCmd{pipe.Incr(t.Context(), keys[0]), pipe.Incr(t.Context(), keys[1])}
	pipe.Exec(t.Context())
	for i, write := range writes {
		counter, _ := scripted(t, &script{}).Get(t.Context(), keys[i])
		mayBeApplied := write.Err() == nil || errors.Is(write.Err(), client.ErrUnknown)
		if count := string(counter.Value); count != "" && (count != "1" || !mayBeApplied) {
			t.Errorf("%v left %s", write, count)
		}
	}
}
