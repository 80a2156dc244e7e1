package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

const (
	// lookTimeout bounds a look at a group, and groups do not wait for each other. Every
	// question is asked as soon as its address is known, so frozen voters cost it once.
	lookTimeout = 2 * time.Second
	// namePatience is how long names have to answer before bound addresses are asked.
	namePatience = lookTimeout / 4
	// locateGap keeps silent voters of the next groups from using up a look.
	locateGap = lookTimeout / 20
	// electionPatience is how much of a look may be spent waiting for a group to have a leader again.
	electionPatience = lookTimeout / 2
	// A gentle look at more than gentleAtOnce groups starts on one each gentleGap, or on as many as will take it gentleTime.
	gentleAtOnce, gentleGap, gentleTime = 5, 30 * time.Millisecond, 3 * time.Second
	// maxAddresses bounds the search for one group's processes.
	maxAddresses = 128
)

// An answer is what came from asking one address for its status.
type answer struct {
	addr   string
	status *adminapi.Status // nil if err is set
	err    error
}

// detour is 1 if the process was found at another address than it advertises, and otherwise 0.
func (a answer) detour() int {
	if a.err == nil && a.addr != a.status.Self.Addr {
		return 1
	}
	return 0
}

// Look asks the processes of some groups about themselves, all at once.
func (c *Client) Look(ctx context.Context, numbers ...int) []*Group {
	return c.lookInTurn(ctx, 0, numbers)
}

// lookAtAll is lookGently for the whole fleet.
func (c *Client) lookAtAll(ctx context.Context) []*Group { return c.lookGently(ctx, c.everyGroup()) }

// lookGently is like Look, for a command that is in no hurry. A handshake and a status for
// every voter of a busy machine at the same moment would hold up the writes there.
func (c *Client) lookGently(ctx context.Context, numbers []int) []*Group {
	if len(numbers) <= gentleAtOnce {
		return c.Look(ctx, numbers...)
	}
	return c.lookInTurn(ctx, min(gentleGap, gentleTime/time.Duration(len(numbers))), numbers)
}

// lookInTurn starts on each group a gap after the one before, without waiting for its answers.
func (c *Client) lookInTurn(ctx context.Context, gap time.Duration, numbers []int) []*Group {
	groups := make([]*Group, len(numbers))
	revoked := c.fleet.RevokedHosts()
	var looks sync.WaitGroup
	for i, number := range numbers {
		looks.Go(func() {
			pause(ctx, time.Duration(i)*gap)
			groups[i] = outlastElection(ctx, func(ctx context.Context) *Group {
				return groupFromAnswers(number, c.fleet.Peers(number), withoutRevoked(c.search(ctx, number), revoked))
			})
		})
	}
	looks.Wait()
	_ = resolver.Default.Save(c.fleet.Dir) // the folder may be read-only
	return groups
}

// errRevoked stands in for the answer of a process on a revoked host.
var errRevoked = errors.New("its host has been revoked")

// withoutRevoked refuses the answers of revoked hosts, as TLS does in a fleet that requires it.
// The voters refuse such a process, so it must not stand for a slot.
func withoutRevoked(answers []answer, revoked []string) []answer {
	for i, a := range answers {
		if a.err == nil && slices.Contains(revoked, fleet.HostOf(a.status.Self.Addr)) {
			answers[i] = answer{addr: a.addr, err: errRevoked}
		}
	}
	return answers
}

// outlastElection looks at a group, and again for a while if it is between two leaders.
// Leadership may change hands at any moment, and that is no reason for a command to give up.
func outlastElection(ctx context.Context, look func(context.Context) *Group) *Group {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	began := time.Now()
	first := look(ctx)
	for first.isElecting() && time.Since(began) < electionPatience && pause(ctx, 2*pollEvery) {
		// A look that ran out of time would call the slower voters down.
		if g := look(ctx); !g.isElecting() && ctx.Err() == nil {
			return g
		}
	}
	return first
}

// everyGroup returns the numbers of all the fleet's groups.
func (c *Client) everyGroup() []int { return numbersFrom(0, c.fleet.Groups) }

func numbersFrom(first, end int) (numbers []int) {
	for n := first; n < end; n++ {
		numbers = append(numbers, n)
	}
	return numbers
}

// search asks a group's home addresses, and every other that an answer
// mentions. That finds voters that have moved, and copies that were refused.
// Where a name has not led to the process that bears it, the bound address is asked too.
func (c *Client) search(ctx context.Context, group int) []answer {
	var asked []string
	arrivals := make(chan answer)
	ask := func(addrs []string) {
		for _, addr := range addrs {
			if addr != "" && len(asked) < maxAddresses && !slices.Contains(asked, addr) {
				asked = append(asked, addr)
				go func() {
					status, err := c.status(ctx, addr, group)
					arrivals <- answer{addr, status, err}
				}()
			}
		}
	}
	for v := range fleet.VotersOf(group, group+1) {
		ask(c.fleet.Homes(v))
	}
	homes := len(asked)
	var answers []answer
	namesAreLate, waitForNames := time.After(namePatience), true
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
			if a.err == nil {
				found = true
				ask(mentioned(a.status))
			}
		}
		// Homes that are silent would use up the whole look, so this does not wait for them all.
		if !found && located == nil && (len(answers) == homes || !waitForNames) {
			located, locating = make(chan []string, 1), true
			go func() { located <- c.locateElsewhere(ctx, group) }()
		}
		if len(answers) == len(asked) || !waitForNames {
			ask(missing(answers))
		}
	}
	return answers
}

// missing returns the bound addresses of the processes that matter and have not
// answered: members, refused copies, and anyone in a slot that has shown no incumbent, or a latched one.
// The rest of what voters know is mostly of pods that are long gone.
func missing(answers []answer) (addrs []string) {
	answers = slices.DeleteFunc(slices.Clone(answers), func(a answer) bool { return a.err != nil })
	held := map[int]bool{} // by slot
	for _, a := range answers {
		if s := a.status; s.Roster != nil && s.Roster.Seats[s.Slot].Voter.Boot == s.Self.Boot {
			held[s.Slot] = held[s.Slot] || s.State != voter.RecoveryRequired
		}
	}
	for _, a := range answers {
		var wanted []roster.Process
		if a.status.Roster != nil {
			wanted = a.status.Roster.Processes()
		}
		for _, refused := range a.status.RefusedCopies {
			wanted = append(wanted, refused.Process)
		}
		for _, known := range a.status.Known {
			if !held[known.Slot] {
				wanted = append(wanted, known)
			}
		}
		for _, p := range wanted {
			if !slices.ContainsFunc(answers, func(b answer) bool { return b.status.Self.Boot == p.Boot }) {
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
	first, second := c.fleet.Peers((group+1)%c.fleet.Groups), c.fleet.Peers((group+2)%c.fleet.Groups)
	if w, ok := witness.Of(group); ok { // its first two groups have links to it
		first, second = c.fleet.Peers(w%c.fleet.Groups), c.fleet.Peers((w^1)%c.fleet.Groups)
	}
	voters := append(first[:], second[:]...)
	answers := make(chan []string, len(voters))
	var enough <-chan time.Time // set by the first answer
	for asked, answered := 0, 0; answered < len(voters); {
		var next <-chan time.Time
		if asked < len(voters) {
			go func(addr string) {
				var addrs []string
				if c.get(ctx, lookTimeout, addr, fmt.Sprint(adminapi.MembersPath, group), &addrs) != nil {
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
		for _, seat := range s.Roster.Seats {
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

// status asks the process at an address, which must belong to the group.
func (c *Client) status(ctx context.Context, addr string, group int) (*adminapi.Status, error) {
	s, asked := new(adminapi.Status), time.Now()
	response, err := c.Get(ctx, addr, adminapi.StatusPath)
	if err != nil {
		return nil, &unreachableError{addr, err}
	}
	if err := readReply(addr, response, s); err != nil {
		return nil, err
	}
	s.Skew = skewOf(response.Header, asked, time.Now())
	if s.Fleet != c.fleet.Name || s.Group != group || c.fleet.Has(0, s.Slot) != nil {
		return nil, fmt.Errorf("%s is taken by %v of %s", addr, fleet.Voter{Group: s.Group, Slot: s.Slot}, s.Fleet)
	}
	if response.TLS != nil {
		claimed := fleet.Voter{Group: s.Group, Slot: s.Slot}
		if named, _ := c.fleet.Identify(response.TLS.PeerCertificates[0]); named != claimed {
			return nil, fmt.Errorf("%s says that it is %v, and has the certificate of %v", addr, claimed, named)
		}
	}
	return s, nil
}
