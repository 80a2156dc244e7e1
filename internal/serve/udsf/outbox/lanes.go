package outbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/store/binfmt"
)

const (
	// Retention is how long a parked notice is tried.
	Retention = 10 * time.Minute
	// laneBytes is the room in a lane. A host may take only as much as is still free. A notice counts as at least leastBytes.
	laneBytes, leastBytes = 4 << 20, 2 << 10

	// The tags of a parked notice.
	chainTag, strandTag, hostTag, sizeTag = "chain", "strand", "host", "size"
)

// LanesFor returns how many lanes suit a fleet of so many groups.
func LanesFor(groups int) int { return max(4*groups, 8) }

func (o *Outbox) laneOf(chain string) string {
	return fmt.Sprintf("%s{%d}/", o.Prefix, crc32.ChecksumIEEE([]byte(chain))%uint32(o.Lanes()))
}

func (o *Outbox) noticesOf(lane string) string { return lane + "n/" }

// parking is what a process knows of a lane. It is locked while the process parks there.
type parking struct {
	sync.Mutex
	// full has the hosts for which the last listing showed no room. That is believed until the lane's next retry, since
	// listing a full lane for each page would slow the feed, and so cost the other hosts their notices.
	full   map[string]bool
	listed time.Time
}

// park stores notices in a lane, in order for each chain, as far as there is room.
// Processes do not take turns at that, so each may overfill a lane by one call's notices.
func (o *Outbox) park(ctx context.Context, lane string, notices []Notice) error {
	stored, _ := o.parking.LoadOrStore(lane, new(parking))
	known := stored.(*parking)
	known.Lock()
	defer known.Unlock()
	dropped := map[string]int64{}
	defer func() {
		for host, count := range dropped {
			o.Lost(Loss{Full, host, count})
		}
	}()
	if time.Since(known.listed) < retryEvery && !slices.ContainsFunc(notices, func(n Notice) bool { return !known.full[digest(n.host())] }) {
		for _, n := range notices {
			dropped[n.host()]++
		}
		return nil
	}

	parked, err := o.find(ctx, lane, client.Condition{}, 0)
	if err != nil {
		return err
	}
	free, used, has := laneBytes, map[string]int{}, map[string]bool{}
	for _, info := range parked {
		size, _ := strconv.Atoi(info.Tags[sizeTag])
		free -= size
		used[info.Tags[hostTag]] += size
		has[info.Key] = true
	}
	known.full, known.listed = map[string]bool{}, time.Now()
	for host := range used {
		known.full[host] = used[host] >= free
	}
	if err := o.keepTicking(ctx, lane); errors.Is(err, client.ErrFull) {
		free = 0
	} else if err != nil {
		return err
	}

	chains := map[string][]func() error{}
	for _, n := range notices {
		key, host := fmt.Sprintf("%s%s/%019d", o.noticesOf(lane), n.chain(), n.Serial), digest(n.host())
		if has[key] {
			continue
		} else if used[host] >= free {
			dropped[n.host()]++
			continue
		}
		value := n.encode()
		size := max(len(value), leastBytes)
		free -= size
		used[host] += size
		options := []client.Option{client.TTL(Retention), client.Tag(chainTag, n.chain()), client.Tag(hostTag, host), client.Tag(sizeTag, strconv.Itoa(size))}
		if strand := n.strand(); strand != "" {
			options = append(options, client.Tag(strandTag, strand))
		}
		chains[n.chain()] = append(chains[n.chain()], func() error {
			_, err := call(ctx, func() (int64, error) {
				version, _, err := client.Bytes(o.Fleet).Put(ctx, key, value, options...)
				return version, err
			})
			if errors.Is(err, client.ErrFull) {
				o.Lost(Loss{Full, n.host(), 1})
				return nil
			} else if err == nil {
				o.Count(Parked)
			}
			return err
		})
	}
	return each(chains, chainsAtOnce, func(_ string, writes []func() error) error {
		for _, write := range writes {
			if err := write(); err != nil {
				return err
			}
		}
		return nil
	})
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
