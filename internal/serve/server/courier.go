package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/bounded"
	"example.com/muster/internal/store/keyspace"
)

const (
	// A batch that is not answered within parcelTimeout goes to another of the target's
	// voters. Each timeout in a row doubles that, in case the target is only slow.
	parcelTimeout, longestParcelTimeout = 2 * time.Second, time.Minute
	parcelDialTimeout                   = time.Second
	longestReceipt                      = 4 << 10
)

func (s *server) newCourier() *courier.Courier {
	s.parcelCaller = s.newCaller(parcelDialTimeout)
	sender := &parcelSender{server: s, failures: map[int]failures{}}
	background := func(work, done func()) {
		go func() {
			work()
			s.loop.Post(done)
		}()
	}
	return courier.New(courier.Config{
		Sessions: s.voter.LeaderSessions, Eras: s.voter.Eras, Submit: inputs{s}.Submit, HasSettled: s.voter.HasSettled,
		Confirm: s.voter.Ready, Background: background, BatchBytes: courier.DefaultBatchBytes,
		Send: func(b *courier.Batch, done func(courier.Receipt, error)) {
			var receipt courier.Receipt
			var err error
			background(func() {
				// Waiting clients can be redirected now, without waiting for the drop.
				receipt, err = sender.send(b)
				if err == nil && receipt.Stage == keyspace.Installed {
					s.gossip.Remember(b.Move.HashSlots)
				}
			}, func() { done(receipt, err) })
		},
	})
}

// A parcelSender posts batches to other groups' leaders. It is safe for concurrent use.
type parcelSender struct {
	*server

	mu       sync.Mutex
	failures map[int]failures // by target
}

// failures counts the attempts that have failed since a group last answered.
type failures struct{ all, timeouts int }

// directAttempts outlast an election in the target, and reach each of its members.
const directAttempts = 6

// relay returns the slot of the source that is to pass the next batch on, if any. Two leaders may have no path between them,
// and a move cannot be cancelled. So after the direct attempts, every other one goes through each follower in turn.
func (f failures) relay(own int) (slot int, relays bool) {
	later := f.all - directAttempts
	return (own + 1 + later/2%(fleet.Slots-1)) % fleet.Slots, later >= 0 && later%2 == 0
}

// send goes to the leader that the routing map names. The map is only a hint, so after
// each failure it goes to the next member instead, and follows that one's redirect.
func (p *parcelSender) send(b *courier.Batch) (courier.Receipt, error) {
	target, routes := b.Move.Target, p.gossip.Map()
	if target >= routes.Groups() {
		return courier.Receipt{}, fmt.Errorf("this voter does not know group %d: its fleet.toml is behind", target)
	}
	p.mu.Lock()
	failed := p.failures[target]
	p.mu.Unlock()
	wire := b.Encode(p.credentials.GroupKey())
	timeout := min(parcelTimeout<<min(failed.timeouts, 8), longestParcelTimeout)
	defer p.vouchFor(wire)()

	var reply []byte
	var err error
	if slot, relays := failed.relay(p.cfg.Slot); relays {
		reply, _, err = p.postParcel(p.cfg.Group, routes.Route(p.cfg.Group).Members[slot], wire, 2*timeout)
	} else {
		reply, err = p.postToLeaderOf(target, failed.all, wire, timeout)
	}
	var receipt courier.Receipt
	if err == nil {
		receipt, err = courier.ParseReceipt(reply, &b.Move, p.groupKey)
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	if _, relays := failed.relay(p.cfg.Slot); err == nil && relays {
		if receipt.Stage == keyspace.Installed { // the next parcel makes one direct attempt, and then goes the same way
			p.failures[target] = failures{all: failed.all - 1}
		}
		return receipt, nil
	} else if err == nil {
		delete(p.failures, target)
		return receipt, nil
	}
	failed.all++
	if isTimeout(err) {
		failed.timeouts++
	}
	p.failures[target] = failed
	return receipt, fmt.Errorf("sending the parcel to group %d: %w", target, err)
}

// isTimeout reports whether a voter was reached, and then did not answer in time.
func isTimeout(err error) bool {
	_, inDial := errors.AsType[*net.OpError](err)
	return errors.Is(err, context.DeadlineExceeded) && !inDial
}

// relayParcel passes on a batch that this voter's own leader vouches for, and returns the target's receipt.
func (s *server) relayParcel(r *http.Request, target int, wire []byte) ([]byte, error) {
	if err := s.checkSender(r, s.cfg.Group, wire); err != nil {
		return nil, err
	} else if target >= s.gossip.Map().Groups() {
		return nil, fmt.Errorf("this voter does not know group %d: its fleet.toml is behind", target)
	}
	defer s.vouchFor(wire)()
	return s.postToLeaderOf(target, 0, wire, longestParcelTimeout)
}

// vouchFor has this voter tell a batch's receiver that it is sending that, until done is called.
func (s *server) vouchFor(wire []byte) (done func()) {
	digest := batchDigest(wire)
	s.departures.Store(digest, nil)
	return func() { s.departures.Delete(digest) }
}

// postToLeaderOf begins so many members past the one that the routing map names, and follows its redirect.
func (s *server) postToLeaderOf(target, skipped int, wire []byte, timeout time.Duration) ([]byte, error) {
	route := s.gossip.Map().Route(target)
	reply, leader, err := s.postParcel(target, route.Members[(route.Leader+skipped)%len(route.Members)], wire, timeout)
	if leader != "" {
		reply, _, err = s.postParcel(target, leader, wire, timeout)
	}
	return reply, err
}

// postParcel returns the reply, or an error and perhaps the address of the leader.
func (s *server) postParcel(target int, addr string, body []byte, timeout time.Duration) (reply []byte, leader string, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	sender := courier.Sender(s.cfg.Group, target, s.credentials.GroupKey())
	to := adminapi.Callee{Group: target, Seated: true} // the target's key, which signs the receipt, is on five disks
	response, err := s.parcelCaller.DoAt(ctx, to, http.MethodPost, addr, adminapi.ParcelPath, body,
		adminapi.Header{Name: adminapi.SenderHeader, Value: sender}, adminapi.Header{Name: adminapi.SenderSlotHeader, Value: strconv.Itoa(s.cfg.Slot)})
	if err != nil {
		return nil, "", fmt.Errorf("%s: %w", addr, err)
	}
	defer response.Body.Close()
	reply, err = bounded.ReadAtMost(response.Body, longestReceipt)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s answers: %s", addr, strings.TrimSpace(string(reply)))
	}
	return reply, response.Header.Get(adminapi.LeaderHeader), err
}
