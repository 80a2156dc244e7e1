package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// leavePatience is how long to wait for a host's `muster up` to stop its voters, and for new keys to spread.
const leavePatience = 20 * time.Second

// A Relocator moves slots between hosts, in the four steps of fleet/homes.go. The caller must hold the folder's lock.
//
// It keeps nothing that is not in fleet.toml or the rosters. So after it has been stopped at any point, a new plan
// for the same goal takes up the work where it was left.
type Relocator struct {
	*moves.Mover
	Publisher Publisher
	// Leaving are the hosts that are being emptied. Gone means that they are dead, so that their slots are
	// mended even while other things are wrong.
	Leaving []string
	Gone    bool
	// Moved is told of each slot that has changed hands, one call at a time.
	Moved func(fleet.Relocation)

	// inUse are the addresses at which Assess found that a process may run, even if fleet.toml leaves it out.
	inUse []string
	// arriving has, by host, the bytes of all the stores that the plan sends there, until its disk is known to have room.
	arriving sync.Map
}

func (r *Relocator) isGone(addr string) bool {
	return r.Gone && slices.Contains(r.Leaving, fleet.HostOf(addr))
}

// keepsStandIn reports whether a slot's second home stands in for a lost host that may yet return.
func (r *Relocator) keepsStandIn(m fleet.Relocation) bool {
	return r.Config.IsLost(m.From) && !slices.Contains(r.Leaving, m.From) && !slices.Contains(r.Leaving, m.To)
}

// Assess returns the configuration from which to plan and the hosts that have a voter down, or why no slot should move
// now. It changes nothing. The moves that an earlier command began are complete in that configuration if they
// have happened, and dropped if they are in the way.
func (r *Relocator) Assess(ctx context.Context) (from *fleet.Config, unfit map[string]bool, err error) {
	if err := r.Config.CheckNoneLost(); err != nil && !r.Gone {
		return nil, nil, err
	}
	groups, err := r.lookForLife(ctx)
	from, unfit = r.Config, map[string]bool{}
	if err := cmp.Or(err, moves.CheckCurrent(r.Client, groups), admin.CheckNotOutdated(groups)); err != nil {
		return nil, nil, err
	}
	for _, m := range from.Relocations() {
		g, second := groupOf(groups, m), r.Config.SecondHome(m.Voter)
		seat := g.Roster.Seats[m.Slot]
		peers := r.Config.Peers(m.Group)
		mendFirst := slices.ContainsFunc(peers, r.isGone) && !r.isGone(r.Config.Homes(m.Voter)[0])
		switch {
		case r.keepsStandIn(m):
		case seat.Voter.Addr == second:
			from = from.Arrived(m.Voter)
		case slices.Contains(r.Leaving, m.To):
			from = from.Stayed(m.Voter)
		case mendFirst && !g.Health.Serving():
			from, err = r.settleByDisks(ctx, from, g, m)
			if err != nil {
				return nil, nil, err
			}
		case mendFirst && seat.Learner.Addr != second:
			from = from.Stayed(m.Voter)
		}
	}
	r.inUse = slices.Collect(maps.Values(r.Config.SecondHomes))
	for _, g := range groups {
		for _, p := range g.Running() {
			r.inUse = append(r.inUse, p.Addr)
		}
		from, err = r.settleHeirs(from, g)
		if err == nil {
			err = r.checkMovable(from, g)
		}
		if err != nil {
			return nil, nil, err
		}
		for _, p := range g.Slots {
			if r.Gone && p.Condition == admin.Down {
				unfit[fleet.HostOf(p.Addr)] = true
			}
		}
	}
	return from, unfit, ctx.Err()
}

// settleHeirs makes a home of each heir that has taken over, if hosts are being given up. Other plans would misjudge where the voters are.
func (r *Relocator) settleHeirs(from *fleet.Config, g *admin.Group) (*fleet.Config, error) {
	for slot := range g.Slots {
		v := fleet.Voter{Group: g.Number, Slot: slot}
		switch home := fleet.HostOf(from.Addr(v.Group, slot)); {
		case !g.IsInherited(from, slot):
		case r.Gone || slices.Contains(r.Leaving, home):
			from = from.WithSecondHomeAt(v, from.Heir(v)).Arrived(v)
		default:
			return nil, fmt.Errorf("%v has passed from %s to its heir. Once that host is back, run `%s`; or if it is gone for good, run `%s`",
				v, home, r.Command("site return", "%s", home), r.Command("host remove", "%s --gone", home))
		}
	}
	return from, nil
}

// checkMovable returns an error if a slot that is not moving does not serve, unless dead hosts are being mended.
// It names a slot that is down if there is one, since the others may only be waiting for that.
func (r *Relocator) checkMovable(from *fleet.Config, g *admin.Group) (err error) {
	for _, p := range g.Slots {
		switch {
		case r.Gone || p.Condition.Serving() || from.SecondHome(fleet.Voter{Group: g.Number, Slot: p.Slot}) != "":
		case p.Condition == admin.Down:
			return fmt.Errorf("%w. Mend that first; or if that host is gone for good, run `%s`",
				notServing(g, p), r.Command("host remove", "%s --gone", fleet.HostOf(p.Addr)))
		case err == nil:
			err = fmt.Errorf("%w. Mend that first: see `%s`", notServing(g, p), r.StatusCommand(g.Number))
		}
	}
	return err
}

// settleByDisks ends a move in a group that is down. No process shows a roster after a power cut, and that
// does not mean that the move has not happened. So the slot keeps the home whose disk a roll call would choose.
func (r *Relocator) settleByDisks(ctx context.Context, from *fleet.Config, g *admin.Group, m fleet.Relocation) (*fleet.Config, error) {
	second, running := r.Config.SecondHome(m.Voter), g.Running()
	i := slices.IndexFunc(running, func(p admin.Process) bool { return p.Addr == second })
	if i >= 0 && running[i].Status.Standby {
		return from.Stayed(m.Voter), nil
	}
	plan, _, err := r.Survey(ctx, g)
	switch chosen := plan.Slots[m.Slot]; {
	case err != nil:
	case chosen.Process.Addr == second:
		return from.Arrived(m.Voter), nil
	case chosen.Present && (i >= 0 || chosen.Condition == evidence.Current):
		return from.Stayed(m.Voter), nil
	default:
		err = fmt.Errorf("start `muster up` on %s and %s, or name as gone the one that is, and run this again", m.From, m.To)
	}
	return nil, fmt.Errorf("%v was moving to %s, and it is unknown whether it has arrived: %w", m.Voter, m.To, err)
}

// lookForLife looks at every group, and returns an error if a host that is said to be gone shows a sign of life.
// It gives the followers of a leader that has just died the time to notice.
func (r *Relocator) lookForLife(ctx context.Context) ([]*admin.Group, error) {
	return moves.LookAtEvery(ctx, r.Client, func(g *admin.Group) error { return moves.CheckDead(g, r.isGone) })
}

// groupOf finds a move's group among all of the fleet's, which are in rising order.
func groupOf(groups []*admin.Group, m fleet.Relocation) *admin.Group {
	i, _ := slices.BinarySearchFunc(groups, m.Group, func(g *admin.Group, number int) int { return g.Number - number })
	return groups[i]
}

func notServing(g *admin.Group, p admin.Process) error {
	return fmt.Errorf("%s is not whole: slot %d, at %s, is not serving (%s)", witness.GroupName(g.Number), p.Slot, p.Addr, p.Reason)
}

// Relocate carries out a plan that was made from what Assess returned.
// It goes in rounds, each of which moves at most one slot of every group.
func (r *Relocator) Relocate(ctx context.Context, from *fleet.Config, moves []fleet.Relocation) error {
	if err := r.become(ctx, "settle interrupted moves", from); err != nil {
		return err
	}
	if len(moves) > 0 && !r.Gone { // a dead host's voters are rebuilt as far as there is room
		r.expectArrivals(r.LookGently(ctx, r.EveryGroupAndWitness()), moves)
	}
	rounds, _ := from.Rounds(moves) // the plan's risks have been judged
	for _, round := range rounds {
		if err := r.moveRound(ctx, round); err != nil {
			return err
		}
	}
	return nil
}

// expectArrivals adds up what each host is to be sent. A voter that has just arrived takes only half of the room that
// it will need, so each could find enough, one after another, on a disk that is too small for them all.
func (r *Relocator) expectArrivals(groups []*admin.Group, moves []fleet.Relocation) {
	bytes := map[string]int64{}
	for _, m := range moves {
		if latest := groupOf(groups, m).Latest; latest != nil {
			bytes[m.To] += latest.StoreBytes
		}
	}
	for host, n := range bytes {
		r.arriving.Store(host, n)
	}
}

// become publishes a configuration, unless it has the homes of the present one.
func (r *Relocator) become(ctx context.Context, note string, next *fleet.Config) error {
	if next.HasHomesOf(r.Config) {
		return nil
	}
	if err := PublishHomes(ctx, r.Publisher, note, r.Config, next); err != nil {
		return err
	}
	r.Close()
	r.Client = admin.NewClient(next)
	return nil
}

func (r *Relocator) moveRound(ctx context.Context, round []fleet.Relocation) error {
	next, err := r.keepRunning(ctx, round).WithSecondHomesBeside(r.inUse, round...)
	if err != nil {
		return err
	}
	if err := r.become(ctx, "give second homes to "+admin.Count(len(round), "slot"), next); err != nil {
		return err
	}
	arrived, failure := r.handOverAll(ctx, round)
	for i, g := range r.lookAtRound(ctx, round) {
		if v := round[i].Voter; slices.Contains(arrived, v) && r.wentBack(v, g.Roster.Seats[v.Slot]) {
			arrived = slices.DeleteFunc(arrived, func(other fleet.Voter) bool { return other == v })
			failure = errors.Join(failure, fmt.Errorf("%v has been given back to its old host: run this again", v))
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return errors.Join(failure, r.become(ctx, "move "+admin.Count(len(arrived), "slot"), r.Config.Arrived(arrived...)))
}

// lookAtRound returns the group of each move.
func (r *Relocator) lookAtRound(ctx context.Context, round []fleet.Relocation) []*admin.Group {
	var numbers []int
	for _, m := range round {
		numbers = append(numbers, m.Group)
	}
	return r.LookGently(ctx, numbers)
}

// keepRunning returns the configuration in which a slot whose voter, or only process, is on its new host already has
// that address as its second home. A host runs one process for a slot, and stops it only while another serves.
func (r *Relocator) keepRunning(ctx context.Context, round []fleet.Relocation) *fleet.Config {
	next := r.Config
	for i, g := range r.lookAtRound(ctx, round) {
		if m, p := round[i], g.Slots[round[i].Slot]; p.Condition != admin.Down && fleet.HostOf(p.Addr) == m.To {
			next = next.WithSecondHomeAt(m.Voter, p.Addr)
		}
	}
	return next
}

// wentBack reports whether a slot that was handed over is at its first home again, or on its way there. The process
// there runs until the round ends, so `muster replace` or a rebuild can seat it. It must then keep its credentials.
func (r *Relocator) wentBack(v fleet.Voter, seat roster.Seat) bool {
	first := r.Config.Homes(v)[0]
	return !r.isGone(first) && (seat.Voter.Addr == first || seat.Learner.Addr == first)
}

// handOverAll moves the slots of many groups at once. A move costs the host of its group's leader a snapshot,
// and the new host the loading of it, so each host has a part in one move at a time. No move begins after a failure.
func (r *Relocator) handOverAll(ctx context.Context, round []fleet.Relocation) (arrived []fleet.Voter, failure error) {
	var mu sync.Mutex
	ended, busy := sync.NewCond(&mu), map[string]bool{}
	hostsOf := func(m fleet.Relocation) [2]string {
		return [2]string{m.To, fleet.HostOf(r.Config.Addr(m.Group, r.Config.Preference(m.Group)[0]))}
	}
	occupy := func(m fleet.Relocation, is bool) { busy[hostsOf(m)[0]], busy[hostsOf(m)[1]] = is, is }
	mayBegin := func(m fleet.Relocation) bool { return !busy[hostsOf(m)[0]] && !busy[hostsOf(m)[1]] }

	var running sync.WaitGroup
	mu.Lock()
	for waiting := slices.Clone(round); len(waiting) > 0 && failure == nil; {
		i := slices.IndexFunc(waiting, mayBegin)
		if i < 0 {
			ended.Wait()
			continue
		}
		m := waiting[i]
		waiting = slices.Delete(waiting, i, i+1)
		occupy(m, true)
		running.Go(func() {
			err := r.handOver(ctx, m)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				arrived = append(arrived, m.Voter)
				r.Moved(m)
			}
			failure = cmp.Or(failure, err)
			occupy(m, false)
			ended.Signal()
		})
	}
	mu.Unlock()
	running.Wait()
	return arrived, failure
}

// handOver waits until a slot may go to the process at its second home, and then replaces its voter with that.
func (r *Relocator) handOver(ctx context.Context, m fleet.Relocation) error {
	addr, byOrder := r.Config.SecondHome(m.Voter), true
	err := r.Until(ctx, fmt.Sprint("the move of ", m.Voter), func(ctx context.Context) error {
		g := r.Look(ctx, m.Group)[0]
		if err := moves.CheckDead(g, r.isGone); err != nil {
			return err
		}
		byOrder = g.Health.Serving() || !r.isGone(r.Config.Homes(m.Voter)[0])
		if !byOrder {
			return r.checkHeir(g, m, addr)
		}
		return r.checkHandOver(g, m, addr)
	})
	// A group with no leader cannot hand anything over. The dead slot gets its new home all the same, since an empty
	// process there is what a roll call or a recovery needs, and it is only those that can seat it.
	if err != nil || !byOrder {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	_, err = Replace(ctx, r.Client, m.Voter, addr)
	return err
}

// checkHandOver returns why a slot should not go to the process at addr yet. A replacement leaves a group
// with four voters for a moment, so the other four must serve and be up to date, unless this one is lost already.
func (r *Relocator) checkHandOver(g *admin.Group, m fleet.Relocation, addr string) error {
	for _, p := range g.Slots {
		needed := p.Slot != m.Slot && (g.Slots[m.Slot].Condition.Serving() || !g.Health.Serving())
		if needed && !p.Condition.Serving() {
			return notServing(g, p)
		}
	}
	if err := g.CheckUpToDate(m.Slot); err != nil && g.Slots[m.Slot].Serves() {
		return err
	}
	return r.checkHeir(g, m, addr)
}

// checkHeir returns an error unless the slot has a process at addr, with room for the group's sessions.
func (r *Relocator) checkHeir(g *admin.Group, m fleet.Relocation, addr string) error {
	running := g.Running()
	i := slices.IndexFunc(running, func(p admin.Process) bool { return p.Addr == addr && p.Slot == m.Slot })
	if i < 0 {
		giveUp := m.To
		if r.Gone { // or each of two dead hosts would be given the other's voters in turn
			giveUp = strings.Join(r.Leaving, " ") + " " + m.To + " --gone"
		}
		return fmt.Errorf("nothing answers at %s. Start `muster up` on %s, with its join file if it is new, or restart it if it is older than the fleet's build; "+
			"or give that host up with `%s`", addr, m.To, r.Command("host remove", "%s", giveUp))
	}
	p := running[i]
	if !p.Status.Standby || g.Latest == nil || p.Usage.DiskSize == 0 {
		return nil
	}
	bytes := g.Latest.StoreBytes
	if all, isFirst := r.arriving.LoadAndDelete(m.To); isFirst {
		bytes = max(bytes, all.(int64))
	}
	return CheckRoom(m.Voter, p, bytes)
}

// LeavingAddrs returns the addresses at which the hosts that are leaving may run processes.
func (r *Relocator) LeavingAddrs() (addrs []string) {
	for _, host := range r.Leaving {
		addrs = append(addrs, slices.DeleteFunc(r.Config.AddrsByHost()[host], r.isGone)...)
	}
	return addrs
}

// AwaitStop waits a while for nothing to answer at some client addresses, and returns those at which something does.
func AwaitStop(ctx context.Context, c *admin.Client, addrs []string) []string {
	for began := time.Now(); len(addrs) > 0 && time.Since(began) < leavePatience && admin.Pause(ctx, admin.PollEvery); {
		if c.Fetch(ctx, admin.LookTime(ctx), addrs[0], adminapi.LivePath, nil) != nil {
			addrs = addrs[1:]
		}
	}
	return addrs
}
