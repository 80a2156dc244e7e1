package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

const (
	// NamePatience is how long names have to answer before bound addresses are asked.
	NamePatience = LookTimeout / 4
	// locateGap keeps silent voters of the next groups from using up a look.
	locateGap = LookTimeout / 20
	// ElectionPatience is how much of a look may be spent waiting for a group to have a leader again.
	ElectionPatience = LookTimeout / 2
	// A gentle look at more than gentleAtOnce groups starts on one each gentleGap, or on as many as will take it gentleTime.
	gentleAtOnce, gentleGap, gentleTime = 5, 30 * time.Millisecond, 3 * time.Second
	// lookAtOnce bounds the groups whose answers keep the command busy. One that is only being waited for makes way after a tick.
	lookAtOnce = 16
	// maxAddresses bounds the search for one group's processes.
	maxAddresses = 128
)

// An Answer is what came from asking one address for its status.
type Answer struct {
	Addr   string
	Status *adminapi.Status // nil if err is set
	Err    error
}

// detour is 1 if the process was found at another address than it advertises, and otherwise 0.
func (a Answer) detour() int {
	if a.Err == nil && a.Addr != a.Status.Self.Addr {
		return 1
	}
	return 0
}

// Look asks the processes of some groups about themselves, as fast as this process can. Groups do not wait for each other's
// voters, and every question is asked as soon as its address is known, so frozen voters cost one LookTime.
func (c *Client) Look(ctx context.Context, numbers ...int) []*Group {
	return c.LookInTurn(ctx, 0, numbers)
}

// LookAtAll is lookGently for the whole fleet.
func (c *Client) LookAtAll(ctx context.Context) []*Group { return c.LookGently(ctx, c.EveryGroup()) }

// LookGently is like Look, for a command that is in no hurry. A handshake and a status for
// every voter of a busy machine at the same moment would hold up the writes there.
func (c *Client) LookGently(ctx context.Context, numbers []int) []*Group {
	if len(numbers) <= gentleAtOnce {
		return c.Look(ctx, numbers...)
	}
	return c.LookInTurn(ctx, min(gentleGap, gentleTime/time.Duration(len(numbers))), numbers)
}

// LookInTurn starts on each group a gap after the one before, without waiting for its answers.
func (c *Client) LookInTurn(ctx context.Context, gap time.Duration, numbers []int) []*Group {
	groups := make([]*Group, len(numbers))
	revoked := c.Config.RevokedHosts()
	ctx, stop := withStopwatch(ctx)
	defer stop()
	var looks sync.WaitGroup
	began, busy := time.Now(), make(chan struct{}, lookAtOnce)
	for i, number := range numbers {
		Pause(ctx, time.Duration(i)*gap-time.Since(began))
		busy <- struct{}{}
		makeWay := sync.OnceFunc(func() { <-busy })
		afterFunc(ctx, tick, makeWay)
		looks.Go(func() {
			defer makeWay()
			had := LookTime(ctx)
			g := OutlastElection(ctx, func(ctx context.Context) *Group {
				return GroupFromAnswers(number, c.Config.Peers(number), withoutRevoked(c.search(ctx, number), revoked))
			})
			if g.CountSlots(g.isLate) > 0 {
				noteSlow(ctx, had)
			}
			c.markLaggards(ctx, g)
			groups[i] = g
		})
	}
	looks.Wait()
	_ = resolver.Default.Save(c.Config.Dir) // the folder may be read-only
	return groups
}

// errRevoked stands in for the answer of a process on a revoked host.
var errRevoked = errors.New("its host has been revoked")

// withoutRevoked refuses the answers of revoked hosts, as TLS does in a fleet that requires it.
// The voters refuse such a process, so it must not stand for a slot.
func withoutRevoked(answers []Answer, revoked []string) []Answer {
	for i, a := range answers {
		if a.Err == nil && slices.Contains(revoked, fleet.HostOf(a.Status.Self.Addr)) {
			answers[i] = Answer{Addr: a.Addr, Err: errRevoked}
		}
	}
	return answers
}

// OutlastElection looks at a group, and again for a while if it is between two leaders.
// Leadership may change hands at any moment, and that is no reason for a command to give up.
func OutlastElection(ctx context.Context, look func(context.Context) *Group) *Group {
	ctx, cancel := withTimeout(ctx, LookTime(ctx))
	defer cancel()
	began := time.Now()
	first := look(ctx)
	for first.IsElecting() && time.Since(began) < ElectionPatience && Pause(ctx, 2*PollEvery) {
		// A look that ran out of time would call the slower voters down.
		if g := look(ctx); !g.IsElecting() && ctx.Err() == nil {
			return g
		}
	}
	return first
}

// EveryGroup returns the numbers of all the fleet's groups.
func (c *Client) EveryGroup() []int { return numbersFrom(0, c.Config.Groups) }

func numbersFrom(first, end int) (numbers []int) {
	for n := first; n < end; n++ {
		numbers = append(numbers, n)
	}
	return numbers
}

// search asks a group's home addresses, and every other that an answer
// mentions. That finds voters that have moved, and copies that were refused.
// Where a name has not led to the process that bears it, the bound address is asked too.
func (c *Client) search(ctx context.Context, group int) []Answer {
	var asked []string
	arrivals := make(chan Answer)
	ask := func(addrs []string) {
		for _, addr := range addrs {
			if addr != "" && len(asked) < maxAddresses && !slices.Contains(asked, addr) {
				asked = append(asked, addr)
				go func() {
					status, err := c.askStatus(ctx, addr, group)
					arrivals <- Answer{addr, status, err}
				}()
			}
		}
	}
	for _, v := range c.Config.VotersIn(group) {
		ask(c.Config.Homes(v))
	}
	homes := len(asked)
	var answers []Answer
	namesAreLate, waitForNames := make(chan struct{}, 1), true
	defer afterFunc(ctx, NamePatience, func() { namesAreLate <- struct{}{} })()
	var located chan []string // set once other groups have been asked
	for found, locating := false, false; len(answers) < len(asked) || locating && !found; {
		select {
		case addrs := <-located:
			locating = false
			ask(addrs)
		case <-namesAreLate:
			waitForNames = false
		case a := <-arrivals:
			answers = append(answers, a)
			if a.Err == nil {
				found = true
				ask(mentioned(a.Status))
			}
		}
		// Homes that are silent would use up the whole look, so this does not wait for them all.
		if !found && located == nil && (len(answers) == homes || !waitForNames) {
			located, locating = make(chan []string, 1), true
			go func() { located <- c.locateElsewhere(ctx, group) }()
		}
		if len(answers) == len(asked) || !waitForNames {
			ask(missing(answers))
			ask(c.unseenHeirs(group, answers))
		}
	}
	return answers
}

// unseenHeirs returns the addresses of a group's heirs, unless some answer has a roster, which names those that hold slots.
func (c *Client) unseenHeirs(group int, answers []Answer) (addrs []string) {
	if slices.ContainsFunc(answers, func(a Answer) bool { return a.Err == nil && a.Status.Roster != nil }) {
		return nil
	}
	for _, v := range c.Config.VotersIn(group) {
		addrs = append(addrs, c.Config.Heir(v))
	}
	return addrs
}

// askStatus is Status with a timeout, which is short for a lost site, or that would hold up every look.
func (c *Client) askStatus(ctx context.Context, addr string, group int) (*adminapi.Status, error) {
	had, began := LookTime(ctx), time.Now()
	timeout := had
	if isLost := c.Config.IsLost(fleet.HostOf(addr)); isLost && c.SkipsLost {
		timeout = 0
	} else if isLost {
		timeout = NamePatience
	}
	ctx, cancel := withTimeout(ctx, timeout)
	defer cancel()
	s, err := c.Status(ctx, addr, group)
	if err == nil && time.Since(began) > had/2 {
		noteSlow(ctx, had)
	}
	return s, err
}

// isLate reports whether a slot's voter is alive, and can be reached, but has not answered in time.
func (g *Group) isLate(p Process) bool {
	silence, ok := errors.AsType[*UnreachableError](p.Err)
	return ok && silence.Connected && errors.Is(p.Err, context.DeadlineExceeded) && g.HearsUnreached(p)
}

// MayOnlyBeSlow reports whether another look might find more of a group serving: it is
// between leaders, or a voter that is not lost has neither answered nor refused the connection.
func (c *Client) MayOnlyBeSlow(g *Group) bool {
	return g.IsElecting() || g.HasUnledVoter() || g.CountSlots(func(p Process) bool {
		_, silent := errors.AsType[*UnreachableError](p.Err)
		return silent && !IsRefused(p.Err) && !c.Config.IsLost(fleet.HostOf(p.Addr))
	}) > 0
}

// missing returns the bound addresses of the processes that matter and have not
// answered: members, refused copies, and anyone in a slot that has shown no incumbent, or a latched one.
// The rest of what voters know is mostly of pods that are long gone.
func missing(answers []Answer) (addrs []string) {
	answers = slices.DeleteFunc(slices.Clone(answers), func(a Answer) bool { return a.Err != nil })
	held := map[int]bool{} // by slot
	for _, a := range answers {
		if s := a.Status; s.Roster != nil && s.Roster.Seats[s.Slot].Voter.Boot == s.Self.Boot {
			held[s.Slot] = held[s.Slot] || s.State != voter.RecoveryRequired
		}
	}
	for _, a := range answers {
		var wanted []roster.Process
		if a.Status.Roster != nil {
			wanted = a.Status.Roster.Processes()
		}
		for _, refused := range a.Status.RefusedCopies {
			wanted = append(wanted, refused.Process)
		}
		for _, known := range a.Status.Known {
			if !held[known.Slot] {
				wanted = append(wanted, known)
			}
		}
		for _, p := range wanted {
			if !slices.ContainsFunc(answers, func(b Answer) bool { return b.Status.Self.Boot == p.Boot }) {
				addrs = append(addrs, p.DirectAddr())
			}
		}
	}
	return addrs
}

// locateElsewhere asks the next two groups where one is that has left all its home addresses. Its processes tell
// those where they are even while it has no leader, and so no route.
// Each voter has a gap to itself, before the next is asked too. The first to answer may have had
// no datagram from that group, so the others are then asked at once, and their answers are appended.
func (c *Client) locateElsewhere(ctx context.Context, group int) (located []string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first, second := c.Config.Peers((group+1)%c.Config.Groups), c.Config.Peers((group+2)%c.Config.Groups)
	if w, ok := witness.Of(group); ok { // its first two groups have links to it
		first, second = c.Config.Peers(w%c.Config.Groups), c.Config.Peers((w^1)%c.Config.Groups)
	} else if own := c.Config.WitnessesOf(group); c.Config.Groups < 3 && len(own) > 0 { // in place of the group itself
		second = c.Config.Peers(witness.Group(own[0]))
	}
	voters := append(first, second...)
	answers := make(chan []string, len(voters))
	var enough <-chan time.Time // set by the first answer
	for asked, answered := 0, 0; answered < len(voters); {
		var next <-chan time.Time
		if asked < len(voters) {
			go func(addr string) {
				var addrs []string
				if c.Fetch(ctx, LookTime(ctx), addr, fmt.Sprint(adminapi.MembersPath, group), &addrs) != nil {
					addrs = nil
				}
				answers <- addrs
			}(voters[asked])
			asked, next = asked+1, time.After(locateGap)
			if enough != nil {
				continue
			}
		}
		select {
		case addrs := <-answers:
			if addrs != nil && enough == nil {
				enough = time.After(2 * locateGap)
			}
			located, answered = append(located, addrs...), answered+1
		case <-next:
		case <-enough:
			return located
		}
	}
	return located
}

func mentioned(s *adminapi.Status) (addrs []string) {
	addrs = append(addrs, s.Redirect)
	if s.Roster != nil {
		for _, seat := range s.Roster.Seats.All() {
			addrs = append(addrs, seat.Voter.Addr, seat.Learner.Addr)
		}
	}
	for _, refused := range s.RefusedCopies {
		addrs = append(addrs, refused.Addr)
	}
	for _, known := range s.Known {
		addrs = append(addrs, known.Addr)
	}
	return addrs
}

// Status asks the process at an address, which must belong to the group.
func (c *Client) Status(ctx context.Context, addr string, group int) (*adminapi.Status, error) {
	s, asked := new(adminapi.Status), time.Now()
	var connected atomic.Bool
	response, err := c.Get(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		TLSHandshakeStart: func() { connected.Store(true) },
		GotConn:           func(httptrace.GotConnInfo) { connected.Store(true) },
	}), addr, adminapi.StatusPath)
	if err != nil {
		return nil, &UnreachableError{Addr: addr, Err: whyEnded(ctx, err), Connected: connected.Load()}
	}
	if err := ReadReply(addr, response, s); err != nil {
		return nil, err
	}
	s.Skew = SkewOf(response.Header, asked, time.Now())
	if s.Fleet != c.Config.Name || s.Group != group || !roster.Widest(group).Has(s.Slot) {
		return nil, fmt.Errorf("%s is taken by %v of %s", addr, fleet.Voter{Group: s.Group, Slot: s.Slot}, s.Fleet)
	}
	if response.TLS != nil {
		claimed := fleet.Voter{Group: s.Group, Slot: s.Slot}
		if named, _ := c.Config.Identify(response.TLS.PeerCertificates[0]); named != claimed {
			return nil, fmt.Errorf("%s says that it is %v, and has the certificate of %v", addr, claimed, named)
		}
	}
	return s, nil
}

// LookTwice looks at every group, and again at those with a silent slot, since
// a look at thousands of voters at once may miss a few that are merely slow.
func (c *Client) LookTwice(ctx context.Context) []*Group {
	groups := c.Look(ctx, c.EveryGroup()...)
	var again []int
	for _, g := range groups {
		if g.HasSlotDown() {
			again = append(again, g.Number)
		}
	}
	for _, g := range c.Look(ctx, again...) {
		groups[g.Number] = g
	}
	return groups
}

// EveryGroupAndWitness returns the group numbers of the data groups, and then those of the witnesses.
func (c *Client) EveryGroupAndWitness() []int {
	return append(c.EveryGroup(), c.Config.WitnessGroups()...)
}

// SplitWitnesses parts the data groups from the witnesses.
func SplitWitnesses(all []*Group) (groups, witnesses []*Group) {
	return slices.DeleteFunc(slices.Clone(all), (*Group).IsWitness),
		slices.DeleteFunc(slices.Clone(all), func(g *Group) bool { return !g.IsWitness() })
}
