package outbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/client"
	"example.com/muster/internal/store/binfmt"
)

const (
	// Retention is how long a parked notice is tried.
	Retention = 10 * time.Minute

	// The tags of a parked notice.
	chainTag, strandTag, hostTag, sizeTag = "chain", "strand", "host", "size"
)

// LanesFor returns how many lanes suit a fleet of so many groups.
func LanesFor(groups int) int { return max(4*groups, 8) }

func (o *Outbox) laneOf(chain string) string {
	return o.lane(int64(crc32.ChecksumIEEE([]byte(chain))) % o.Lanes())
}

func (o *Outbox) lane(number int64) string { return fmt.Sprintf("%s{%d}/", o.Prefix, number) }

func (o *Outbox) noticesOf(lane string) string { return lane + "n/" }

// park stores notices in a lane, in order for each chain, as far as there is room. inUse says that it has some already.
func (o *Outbox) park(ctx context.Context, lane string, notices []Notice, inUse bool) error {
	lock := o.room.lockOf(lane)
	lock.Lock()
	defer lock.Unlock()
	dropped := map[string]int64{}
	defer func() {
		for host, count := range dropped {
			o.Lost(Loss{Full, host, count})
		}
	}()
	if !slices.ContainsFunc(notices, func(n Notice) bool { return o.room.admits(digest(n.host())) }) {
		for _, n := range notices {
			dropped[n.host()]++
		}
		return nil
	}

	var writes errgroup.Group
	var storeIsFull bool
	if inUse { // so it has a tick, and both writes can share a round
		writes.Go(func() error {
			if err := o.keepTicking(ctx, lane); !errors.Is(err, client.ErrFull) {
				return err
			}
			return nil
		})
	} else if err := o.keepTicking(ctx, lane); errors.Is(err, client.ErrFull) {
		storeIsFull = true
	} else if err != nil {
		return err
	}

	chains := map[string][]parking{}
	for _, n := range notices {
		key, host := fmt.Sprintf("%s%s/%019d", o.noticesOf(lane), n.chain(), n.Serial), digest(n.host())
		if storeIsFull || !o.room.admits(host) {
			dropped[n.host()]++
			continue
		}
		value := n.encode()
		size := max(len(value), leastBytes)
		held := &claim{lane: lane, key: key, host: host, size: size}
		o.room.take(held)
		defer o.room.end(held, false)
		chains[n.chain()] = append(chains[n.chain()], parking{held, n, value})
	}
	err := each(chains, chainsAtOnce, func(_ string, chain []parking) error {
		for len(chain) > 0 {
			n := fitting(chain, func(p parking) int { return p.size })
			if err := o.store(ctx, chain[:n]); err != nil {
				return err
			}
			chain = chain[n:]
		}
		return nil
	})
	return cmp.Or(err, writes.Wait())
}

// keepTicking makes a lane's tick outlast the notices that are about to be parked. It leaves a running timer alone,
// which would never fire if it were set again and again.
func (o *Outbox) keepTicking(ctx context.Context, lane string) error {
	sessions, ttl := client.Bytes(o.Fleet), client.TTL(Retention+time.Minute)
	_, err := sessions.Patch(ctx, lane+"tick", 0, ttl)
	if errors.Is(err, client.ErrNotFound) {
		_, _, err = sessions.Put(ctx, lane+"tick", nil, ttl, client.SetTimer(client.Timer{Name: "retry", After: retryEvery, Every: retryEvery}))
	}
	return err
}

// A parked notice is stored as an envelope in JSON, after its length, and then the body.
type envelope struct {
	Subscriber string      `json:"subscriber"`
	Serial     int64       `json:"serial"`
	URI        string      `json:"uri"`
	Header     http.Header `json:"header"`
	Nonce      string      `json:"nonce,omitempty"`
}

func (n Notice) encode() []byte {
	header, body := n.Message()
	return append(binfmt.AppendBytes(nil, binfmt.JSON(envelope{n.Subscriber, n.Serial, n.URI, header, n.Nonce})), body...)
}

// decode gives what it cannot read an empty URI, which is then refused and reported.
func decode(value []byte) Notice {
	in, e := binfmt.NewReader(value), envelope{Header: http.Header{}}
	_ = json.Unmarshal(in.Bytes(), &e)
	return Notice{Subscriber: e.Subscriber, Nonce: e.Nonce, Serial: e.Serial, URI: e.URI, Message: func() (http.Header, []byte) { return e.Header, in.Rest() }}
}
