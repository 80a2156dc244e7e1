package server

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/store/bounded"
)

// A host's users.json is old if the host was down or cut off during a change, or could not store it. So a voter on a host
// asks the other voters of its group for their bundles, and applies any later one's removals from memory.
//
// It admits no user until a majority of the group, with itself, has answered. That includes one which has
// any change that reached a majority, and it costs no service, since a group serves only with a majority.
// Nothing here touches the voter's seat, or the logins of Muster's own parts.

const (
	// usersCheck is the longest time between two looks at another voter, and usersRetry that while in doubt.
	usersCheck, usersRetry = 10 * time.Second, 2 * time.Second
	// usersPause is the least time between two rounds of asking, and the longest that a new client waits for one.
	usersPause = 500 * time.Millisecond
	// usersPatience bounds a round. The next does not wait for it.
	usersPatience = 30 * time.Second
	// longestHead is many times that of the largest fleet's bundle.
	longestHead = 16 << 20
)

// A usersDoubt says whether the voter has yet to show that it has the latest users.
type usersDoubt struct {
	// ended is nil if there is no doubt. It is closed when that becomes so.
	ended atomic.Pointer[chan struct{}]
	// isFirst means that no doubt has ended since the voter started.
	isFirst atomic.Bool
	// isStuck means that the doubt has lasted for usersCheck beside a leader, so the HTTP ports must be at fault.
	isStuck atomic.Bool
	// wanted asks for a round.
	wanted chan struct{}
}

func (d *usersDoubt) lasts() bool { return d.ended.Load() != nil }

func (d *usersDoubt) begin() { d.ended.CompareAndSwap(nil, new(make(chan struct{}))) }

// ender returns a function that ends the present doubt, and no later one: a round shows nothing of changes since it began.
func (d *usersDoubt) ender() func() {
	ended := d.ended.Load()
	return func() {
		if ended != nil && d.ended.CompareAndSwap(ended, nil) {
			d.isFirst.Store(false)
			close(*ended)
		}
	}
}

// await gives a doubt a moment to end, so that a client seldom has to be refused.
func (d *usersDoubt) await() {
	if ended := d.ended.Load(); ended != nil {
		signal(d.wanted)
		select {
		case <-*ended:
		case <-time.After(usersPause):
		}
	}
}

// doubtsLogin reports whether the HTTP port must refuse a user. Only the first doubt counts there, or
// a group that lost its majority would also lose its metrics.
func (s *server) doubtsLogin(r *http.Request) bool {
	name, _, given := r.BasicAuth()
	if !given || strings.HasPrefix(name, users.ReservedPrefix) || !s.usersDoubt.isFirst.Load() {
		return false
	}
	s.usersDoubt.await()
	return s.usersDoubt.isFirst.Load()
}

// startCheckingUsers comes before the first client. Any folder but a host's is the source of its users, or is kept by Kubernetes.
func (s *server) startCheckingUsers(ctx context.Context) {
	if s.cfg.Fleet.JoinedAs() != "" {
		s.usersDoubt.wanted = make(chan struct{}, 1)
		s.usersDoubt.isFirst.Store(true)
		s.usersDoubt.begin()
		go s.checkUsers(ctx)
	}
}

func (s *server) checkUsers(ctx context.Context) {
	excusedAt := time.Now()
	for ctx.Err() == nil {
		doubted, lacksLeader := s.usersDoubt.lasts(), false
		if doubted || !s.anotherHasOurBundle(ctx) {
			// Without a leader it may be cut off, and miss a change. But a doubt that has just ended must not begin again.
			lacksLeader = s.lacksLeader(ctx)
			if lacksLeader && !doubted {
				s.usersDoubt.begin()
			}
			go s.askForUsers(ctx)
		}
		if !doubted || lacksLeader {
			excusedAt = time.Now()
		}
		isStuck := time.Since(excusedAt) > usersCheck
		wasStuck := s.usersDoubt.isStuck.Swap(isStuck)
		if isStuck && !wasStuck {
			s.log.Warn("refusing every login: this voter cannot compare its users with its group's. Open the voters' HTTP ports to each other")
		}
		time.Sleep(usersPause)
		wait := usersCheck
		if s.usersDoubt.lasts() {
			wait = usersRetry
		}
		select {
		case <-s.usersDoubt.wanted:
		case <-time.After(wait/2 + rand.N(wait/2) - usersPause):
		case <-ctx.Done():
		}
	}
}

func (s *server) lacksLeader(ctx context.Context) bool {
	lacks, _ := ask(ctx, s, stallTimeout, func(answer func(bool, error)) { answer(!s.hasLeader(), nil) })
	return lacks
}

// otherVoters returns the client addresses at which the group's other slots may be.
func (s *server) otherVoters() (addrs []string) {
	layout, members := s.credentials.Layout(), s.gossip.Map().Route(s.cfg.Group).Members
	for slot, member := range members {
		if slot != s.cfg.Slot {
			addrs = append(addrs, member, layout.Addr(s.cfg.Group, slot), layout.SecondHome(fleet.Voter{Group: s.cfg.Group, Slot: slot}))
		}
	}
	slices.Sort(addrs)
	return slices.DeleteFunc(slices.Compact(addrs), func(addr string) bool { return addr == "" })
}

// anotherHasOurBundle is all that an idle voter does, so it goes without TLS. It ends no doubt.
func (s *server) anotherHasOurBundle(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, usersRetry)
	defer cancel()
	own, members := s.credentials.Bundle(), s.gossip.Map().Route(s.cfg.Group).Members
	other := members[(s.cfg.Slot+1+rand.N(len(members)-1))%len(members)]
	return own != nil && other != "" && adminapi.HasBundle(ctx, s.names, other, own.ID())
}

// askForUsers is one round.
func (s *server) askForUsers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, usersPatience)
	defer cancel()
	type answer struct {
		slot int
		err  error
	}
	addrs, endDoubt := s.otherVoters(), s.usersDoubt.ender()
	answers := make(chan answer, len(addrs))
	for _, addr := range addrs {
		go func() {
			slot, err := s.learnUsersFrom(ctx, addr)
			answers <- answer{slot, err}
		}()
	}
	heard := map[int]bool{s.cfg.Slot: true}
	for range addrs {
		if a := <-answers; a.err == nil {
			heard[a.slot] = true
		}
		if len(heard) > fleet.Slots/2 {
			endDoubt()
		}
	}
}

// learnUsersFrom applies the bundle of another voter of the group, if that is later. It returns that voter's slot.
func (s *server) learnUsersFrom(ctx context.Context, addr string) (slot int, _ error) {
	f := s.cfg.Fleet
	config, err := f.DialTLS()
	if err != nil {
		return 0, err
	}
	conn, err := s.names.DialTLS(ctx, net.Dialer{}, fleet.HTTPAddr(addr), config)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	who, err := f.Identify(conn.ConnectionState().PeerCertificates[0])
	if err != nil || who.Group != s.cfg.Group {
		return 0, errors.New("it is no voter of this group")
	}
	head, err := s.fetchHead(ctx, conn, addr)
	if head != nil {
		s.heedUsers(head)
	}
	return who.Slot, err
}

// fetchHead returns nil and no error if the other voter has the same bundle. So it does if both have lost theirs,
// which leaves the other knowing no host's key, since a fleet must restart from its unpacked files alone.
func (s *server) fetchHead(ctx context.Context, conn *tls.Conn, addr string) (*bundle.Bundle, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+fleet.HTTPAddr(addr)+adminapi.BundleHeadPath, nil)
	if err != nil {
		return nil, err
	}
	own := s.credentials.Bundle()
	if own != nil {
		request.Header.Set("If-None-Match", own.ID())
	}
	response, err := adminapi.SendAsFolder(conn, request, s.cfg.Fleet, "")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotModified || own == nil && response.StatusCode == http.StatusForbidden {
		return nil, nil
	}
	return bundle.ParseHead(bounded.NewReader(response.Body, longestHead))
}

func (s *server) heedUsers(b *bundle.Bundle) {
	if isNews := s.credentials.HeedUsersOf(b); isNews {
		s.log.Info("this host lacks a later version of the fleet's files: any user that it removes is refused meanwhile", "version", b.Version())
		s.rereadUsers()
	}
}
