package bundles

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/operate/admin"
)

const (
	// bundleTimeout bounds the giving or taking of a whole bundle.
	bundleTimeout = time.Minute
	// longestSkew is well within the week by which certificates are backdated.
	longestSkew = 24 * time.Hour
	// hostsAsked is how many other hosts one that wants to catch up asks at most.
	hostsAsked = 3
	// votersAsked is how many of a host's voters are tried, of those that neither answer nor refuse.
	votersAsked = 3
)

// unverified verifies no voter. A bundle proves itself, and a host that has been away
// for a whole rotation, or whose clock is wrong, has nothing to verify a certificate with.
var unverified = &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true}

// An Exchange carries bundles between a folder and the voters.
type Exchange struct {
	// Overrule has Spread offer a change of keys whatever that undoes. See outrank.go.
	Overrule bool

	folder *fleet.Config
	host   string

	mu sync.Mutex
	// skews are the differences between this machine's clock and those of the hosts that have answered.
	skews map[string]time.Duration
	// admitted and refused say whether any voter has accepted the folder's keys, and whether any has not.
	admitted, refused bool
	// These are what FindNewer has seen: the hosts that it heard, whether one is behind
	// the folder, and why a bundle that is not behind it could not be fetched.
	heard     []sighting
	behind    bool
	unfetched error
}

// NewExchange is for an operator's folder or, with its name, a host's.
func NewExchange(folder *fleet.Config, host string) *Exchange {
	resolver.Default.Load(folder.Dir)
	return &Exchange{folder: folder, host: host, skews: map[string]time.Duration{}}
}

// addrsByHost returns where to ask for each host. A voter keeps its port until it restarts,
// so that includes the addresses of the bundle's fleet.toml, and of any earlier ones.
func (e *Exchange) addrsByHost(earlier ...*fleet.Config) map[string][]string {
	all := map[string][]string{}
	for _, f := range append(earlier, cmp.Or(e.folder.Published(), e.folder), e.folder) {
		for host, addrs := range f.AddrsByHost() {
			isListed := func(addr string) bool { return slices.Contains(all[host], addr) }
			all[host] = append(all[host], slices.DeleteFunc(addrs, isListed)...)
		}
	}
	return all
}

// withHeirs adds the hosts that have no slot's home, and may be running heirs.
func (e *Exchange) withHeirs(hosts map[string][]string) map[string][]string {
	all := cmp.Or(e.folder.Published(), e.folder).HeirsByHost()
	maps.Copy(all, hosts)
	return all
}

func (e *Exchange) request(
	ctx context.Context, method, addr, path, unless string, body []byte,
) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+fleet.HTTPAddr(addr)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if unless != "" {
		request.Header.Set("If-None-Match", unless)
	}
	response, err := e.send(request)
	if err != nil {
		return nil, &admin.UnreachableError{Addr: addr, Err: err}
	}
	e.note(fleet.HostOf(addr), response)
	return response, nil
}

// send makes a connection for one request, and logs in on it. The connection ends with the request's context.
func (e *Exchange) send(request *http.Request) (*http.Response, error) {
	conn, err := resolver.Default.DialTLS(request.Context(), net.Dialer{}, request.URL.Host, unverified)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(request.Context(), func() { conn.Close() })
	return adminapi.SendAsFolder(conn, request, e.folder, e.host)
}

func (e *Exchange) note(host string, response *http.Response) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if response.StatusCode == http.StatusForbidden {
		e.refused = true
	} else {
		e.admitted = true
	}
	if theirs, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		e.skews[host] = time.Since(theirs).Abs()
	}
}

// Answered reports whether any voter has. The error is for a folder whose keys all of those have refused.
func (e *Exchange) Answered() (bool, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.refused && !e.admitted {
		return true, fmt.Errorf("the hosts do not know the keys in %s, so this folder can neither read nor change "+
			"the fleet's files. If the keys have been rotated, copy operator/ from the folder that did it", e.folder.Dir)
	}
	return e.admitted, nil
}

// CheckClock returns an error if this machine's clock is far from those of most hosts that have answered. One that
// agrees proves nothing, since it may be this machine.
// Bundles do not depend on a clock, but the certificates that a change may issue have dates.
func (e *Exchange) CheckClock() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if skews := slices.Sorted(maps.Values(e.skews)); len(skews) > 0 && skews[(len(skews)-1)/2] > longestSkew {
		return fmt.Errorf("this machine's clock is %v away from the voters', so they might refuse its certificates: "+
			"correct it. Nothing has been changed", skews[(len(skews)-1)/2].Round(time.Hour))
	}
	return nil
}

// get returns a voter's bundle. That is own, which may be nil, if the voter has the same.
func (e *Exchange) get(ctx context.Context, addr, path string, own *bundle.Bundle) (*bundle.Bundle, error) {
	unless := ""
	if own != nil {
		unless = own.ID()
	}
	response, err := e.request(ctx, http.MethodGet, addr, path, unless, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotModified && own != nil {
		return own, nil
	} else if response.StatusCode == http.StatusUnauthorized { // which it says of any path that it does not know
		return nil, beforeBundles(addr)
	} else if response.StatusCode != http.StatusOK {
		return nil, cmp.Or(admin.ReadReply(addr, response, nil), fmt.Errorf("%s gave no bundle", addr))
	}
	b, err := bundle.Parse(response.Body)
	if err != nil {
		return nil, fmt.Errorf("the bundle from %s is refused: %w", addr, err)
	}
	return b, nil
}

func beforeBundles(addr string) error {
	return fmt.Errorf("the voter at %s is of a build from before bundles: upgrade it", addr)
}

// Fetch returns the whole bundle of the voter with this client address.
func (e *Exchange) Fetch(ctx context.Context, addr string) (*bundle.Bundle, error) {
	ctx, cancel := context.WithTimeout(ctx, bundleTimeout)
	defer cancel()
	return e.get(ctx, addr, adminapi.BundlePath, nil)
}

// A sighting is what came of asking a host which bundle it has.
type sighting struct {
	host, addr string
	Head       *bundle.Bundle // nil if err is set
	Err        error
}

// Ask returns the first answer from a host's voters. It moves on to the next as soon as one fails or is slow.
func (e *Exchange) Ask(ctx context.Context, host string, addrs []string, own *bundle.Bundle) (last sighting) {
	ctx, cancel := context.WithTimeout(ctx, admin.LookTime(ctx))
	defer cancel()
	answers, pending := make(chan sighting, len(addrs)), 0
	for len(addrs) > 0 || pending > 0 {
		if len(addrs) > 0 && pending < votersAsked {
			go func(addr string) {
				head, err := e.get(ctx, addr, adminapi.BundleHeadPath, own)
				answers <- sighting{host, addr, head, err}
			}(addrs[0])
			addrs, pending = addrs[1:], pending+1
		}
		select {
		case last = <-answers:
			pending--
			if !IsUnreachable(last.Err) || ctx.Err() != nil {
				return last
			}
		case <-time.After(admin.NamePatience):
		}
	}
	return last
}

func (e *Exchange) askAll(ctx context.Context, hosts map[string][]string, own *bundle.Bundle) <-chan sighting {
	sightings := make(chan sighting, len(hosts))
	for host, addrs := range hosts {
		go func() { sightings <- e.Ask(ctx, host, addrs, own) }()
	}
	return sightings
}

// FindNewer returns the hosts' bundles that are newer than the folder's, or have split from it. With quick it
// waits only a moment more once a majority has answered, so it may miss one that only a slow host has.
func (e *Exchange) FindNewer(ctx context.Context, quick bool) (found []*bundle.Bundle) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	homes, own := e.addrsByHost(), e.folder.Bundle()
	hosts := e.withHeirs(homes)
	sightings := e.askAll(ctx, hosts, own)
	e.heard = nil
	var unfetched []sighting
	defer func() {
		for _, s := range unfetched {
			if !slices.ContainsFunc(found, func(b *bundle.Bundle) bool { return s.Head.Compare(b) == bundle.Older || b.Includes(s.Head.ID()) }) {
				e.unfetched = fmt.Errorf("%s has a change of the fleet's files that this folder lacks: %w", s.host, s.Err)
			}
		}
	}()
	var enough <-chan time.Time
	lacking := len(homes)/2 + 1
	for range hosts {
		var s sighting
		select {
		case s = <-sightings:
		case <-enough:
			return found
		}
		if s.Err != nil {
			continue
		}
		e.heard = append(e.heard, s)
		e.behind = e.behind || own != nil && s.Head != own && own.Includes(s.Head.ID())
		known := slices.ContainsFunc(found, func(b *bundle.Bundle) bool { return b.Includes(s.Head.ID()) })
		if !known && s.Head != own && e.isNews(s.Head) {
			if b, err := e.Fetch(ctx, s.addr); err != nil {
				unfetched = append(unfetched, sighting{s.host, s.addr, s.Head, err})
			} else if e.isNews(b) {
				found = slices.DeleteFunc(found, func(old *bundle.Bundle) bool { return b.Compare(old) == bundle.Newer })
				found = append(found, b)
			}
		}
		if homes[s.host] != nil {
			lacking--
		}
		if quick && lacking == 0 && enough == nil {
			enough = time.After(admin.NamePatience)
		}
	}
	return found
}

// FoundBehind reports whether FindNewer has seen a host that lacks some of the folder's changes.
func (e *Exchange) FoundBehind() bool { return e.behind }

// GroupsEverywhere returns how many groups are in service on every host that FindNewer has heard, or zero if it heard none.
func (e *Exchange) GroupsEverywhere() (groups int) {
	for i, s := range e.heard {
		if theirs := e.folder.GroupsIn(s.Head); i == 0 || theirs < groups {
			groups = theirs
		}
	}
	return groups
}

func (e *Exchange) isNews(b *bundle.Bundle) bool {
	relation := e.folder.Compare(b)
	return relation == bundle.Newer || relation == bundle.Split
}

// SomeoneHas asks one voter of another host whether its bundle has this ID. An idle fleet does nothing
// else about bundles, so this goes without TLS. A false answer could only do what dropping packets can.
func SomeoneHas(ctx context.Context, f *fleet.Config, host, id string) bool {
	ctx, cancel := context.WithTimeout(ctx, admin.LookTime(ctx))
	defer cancel()
	var others []string
	for name, addrs := range f.AddrsByHost() {
		if name != host && len(addrs) > 0 {
			others = append(others, addrs[rand.N(len(addrs))])
		}
	}
	return len(others) > 0 && adminapi.HasBundle(ctx, resolver.Default, others[rand.N(len(others))], id)
}

// CatchUp has a host's folder ask a few other hosts, until one is not behind it, and take what that one has.
// It returns the bundle, if it is new. With whole it fetches even its own, for the packets that it lacks.
func (e *Exchange) CatchUp(ctx context.Context, whole bool) (b *bundle.Bundle, err error) {
	hosts, own := e.addrsByHost(), e.folder.Bundle()
	delete(hosts, e.host)
	names := slices.Collect(maps.Keys(hosts))
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for _, name := range names[:min(len(names), hostsAsked)] {
		s := e.Ask(ctx, name, hosts[name], own)
		err = s.Err
		if err != nil {
			continue
		} else if s.Head == own && !whole {
			return nil, nil
		} else if s.Head != own && e.folder.Compare(s.Head) != bundle.Newer {
			continue
		}
		b, err = e.Fetch(ctx, s.addr)
		if err != nil {
			continue
		} else if s.Head == own && b.Missing() > 0 {
			return nil, nil // as every host of a new fleet does, until a command has offered it the whole
		}
		taken, err := e.folder.Take(ctx, b, e.host)
		if err != nil || taken.Relation != bundle.Newer {
			return nil, err
		}
		return b, nil
	}
	return nil, err
}

// Describe says, of each host that has voters, which bundle it has.
func (e *Exchange) Describe(ctx context.Context) map[string]string {
	hosts, own := e.addrsByHost(), e.folder.Bundle()
	states, sightings := map[string]string{}, e.askAll(ctx, hosts, own)
	words := map[bundle.Relation]string{
		bundle.Older: ", behind", bundle.Newer: ", ahead of this folder", bundle.Split: ", split from this folder's",
		bundle.Foreign: " of another fleet",
	}
	for range hosts {
		if s := <-sightings; s.Err != nil {
			states[s.host] = fmt.Sprint("unknown: ", s.Err)
		} else {
			states[s.host] = fmt.Sprint("version ", s.Head.Version(), words[e.folder.Compare(s.Head)])
		}
	}
	return states
}

// IsUnreachable reports whether an error is the lack of any answer from a voter.
func IsUnreachable(err error) bool {
	_, unreachable := errors.AsType[*admin.UnreachableError](err)
	return unreachable
}

// ErrSplit is why a host that has another operator's change does not take the folder's.
var ErrSplit = errors.New("it has a change that another operator made at the same time")

// Spread offers the folder's bundle to every host. It returns how many have a key and run
// voters, and for each of those that does not now have it or a later one, why.
func (e *Exchange) Spread(ctx context.Context, earlier ...*fleet.Config) (hosts int, missed map[string]error) {
	own := e.folder.WholeBundle()
	if own == nil {
		return 0, nil
	}
	whole := sync.OnceValue(own.Encode)
	var mu sync.Mutex
	var asks, offers sync.WaitGroup
	var sightings []sighting
	// One host that takes a bundle passes it to all. So one that it outranks must wait for what the others say.
	mayOutrank := sync.OnceValue(func() error {
		asks.Wait()
		return e.checkFirstOffer(own, sightings)
	})
	asks.Add(1)
	missed = map[string]error{}
	serving := e.folder.EveryHost()
	for host, addrs := range e.withHeirs(e.addrsByHost(earlier...)) {
		if own.Trust.Hosts[host] == nil {
			continue // it has been revoked, so it could not take the bundle, and may be a thief who stalls
		}
		inService := slices.ContainsFunc(serving, func(h fleet.Host) bool { return h.Name == host })
		if inService {
			hosts++
		}
		asks.Add(1)
		offers.Go(func() {
			s := e.Ask(ctx, host, addrs, own)
			mu.Lock()
			sightings = append(sightings, s)
			mu.Unlock()
			asks.Done()
			var err error
			if !e.Overrule && (admin.RefusedWith(s.Err, http.StatusNotFound) || s.Head != nil && own.Outranks(s.Head)) {
				err = mayOutrank()
			}
			if err == nil {
				err = e.offer(ctx, s, own, whole)
			}
			if err != nil && inService {
				mu.Lock()
				defer mu.Unlock()
				missed[host] = err
			}
		})
	}
	asks.Done()
	offers.Wait()
	return hosts, missed
}

// offer gives a bundle to a host that has been asked for its own. It sends only the packets that the host needs.
func (e *Exchange) offer(ctx context.Context, s sighting, own *bundle.Bundle, whole func() []byte) error {
	if s.Err != nil && !admin.RefusedWith(s.Err, http.StatusNotFound) {
		return s.Err
	} else if s.Head == own {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, bundleTimeout)
	defer cancel()
	var receipt adminapi.BundleReceipt
	post := func(body []byte) error {
		response, err := e.request(ctx, http.MethodPost, s.addr, adminapi.BundlePath, "", body)
		if err != nil {
			return err
		}
		receipt = adminapi.BundleReceipt{}
		return admin.ReadReply(s.addr, response, &receipt)
	}
	err := post(own.EncodeBeyond(cmp.Or(s.Head, own)))
	if err == nil && receipt.NeedsPackets {
		err = post(whole())
	}
	if admin.RefusedWith(err, http.StatusNotFound) {
		return beforeBundles(s.addr)
	} else if err != nil || receipt.ID == own.ID() {
		return err
	}
	theirs, err := e.get(ctx, s.addr, adminapi.BundleHeadPath, own)
	if err == nil && !theirs.Includes(own.ID()) {
		return ErrSplit
	}
	return err
}
