package owners

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// A Pledger has the witnesses keep the hash slots that a command has inferred for some groups, before it orders any founding.
// Two commands can infer from different logs, and an order can arrive at any later time. So each makes attempts of three steps:
//
//  1. It bids a ballot at every witness, which then refuses the pledges of all lower ballots.
//  2. It takes a census, in which a pledge counts as a whole set of records, and infers the hash slots again.
//  3. It pledges them under that ballot, and fences any other group that could still serve some of them on a surviving record.
//
// If two commands both finish, each pledge of the lower ballot came before the higher's bid, and so before its census.
type Pledger struct {
	// Witnesses are all those of the fleet that the command does not go without. They include the homes.
	Witnesses []int
	// Homes has the groups to found, and for each the witnesses at which its new era will have records.
	Homes map[int][]int
	// Logs are as for [Census.HoldingsFor].
	Logs map[int]*witness.Holdings
	// Accept returns an error if a census leads to other hash slots than the operator has confirmed.
	Accept func(*Census) error

	ballot uint64
}

// ErrBidAgain ends one attempt of a [Pledger]. Any other error ends them all.
var ErrBidAgain = errors.New("the witnesses have not pledged the hash slots")

// Bids begins an attempt. The clock only saves attempts.
func (p *Pledger) Bids(now time.Time) (steps []evidence.Step) {
	p.ballot = max(p.ballot+1, uint64(max(now.UnixNano(), 0)))
	for _, w := range p.Witnesses {
		steps = append(steps, evidence.Step{Witness: w, Request: witness.Request{Op: witness.Bid, Ticket: p.ballot}})
	}
	return steps
}

// Pledges returns the attempt's last step, from a census that began after every bid had been accepted.
func (p *Pledger) Pledges(c *Census) (steps []evidence.Step, _ error) {
	if slices.ContainsFunc(c.Silent, func(w int) bool { return slices.Contains(p.Witnesses, w) }) {
		return nil, fmt.Errorf("%w: witnesses %v do not answer", ErrBidAgain, c.Silent)
	}
	if err := p.Accept(c); err != nil {
		return nil, err
	}
	rivals := map[int]bool{}
	for _, group := range slices.Sorted(maps.Keys(p.Homes)) {
		if c.Groups[group].isCertain() {
			continue
		}
		q := witness.Request{Op: witness.Pledge, Group: group, Ticket: p.ballot, Holdings: c.HoldingsFor(group, p.Logs)}
		for _, w := range p.Homes[group] {
			// A repeat could arrive after an earlier command's founding has ended the pledge.
			if has := c.Groups[group].Readings[w].Pledged; has == nil || has.Holdings.Digest() != q.Holdings.Digest() {
				steps = append(steps, evidence.Step{Witness: w, Request: q})
			}
		}
		for _, rival := range c.Rivals(q.Holdings.Ownership(c.Fleet, c.FirstGroups, group)) {
			rivals[rival] = true
		}
	}
	for _, rival := range slices.Sorted(maps.Keys(rivals)) {
		steps = append(steps, c.Groups[rival].Fences()...)
	}
	return steps, nil
}

// Fences returns the requests that give a group's records, if they are as they were read, to an era that never runs.
func (g *Group) Fences() (steps []evidence.Step) {
	for _, r := range g.Set.Records {
		q := witness.Request{Op: witness.Take, Group: g.Number, ID: r.ID, Version: r.Version, Owner: witness.Founding{Era: g.Set.Term + 1}}
		steps = append(steps, evidence.Step{Witness: r.Witness, Request: q})
	}
	return steps
}

// Rivals returns the other groups that have lost one record, and whose other shows some hash slots that an ownership has.
// That record may be stale. Or its group may be alive, and would make a whole set of it with no operator.
func (c *Census) Rivals(o *keyspace.Ownership) (rivals []int) {
	for _, g := range c.Groups {
		if g.Number != o.Group && len(g.Set.Lost) > 0 && g.servesAnyOf(o.Claims()) {
			rivals = append(rivals, g.Number)
		}
	}
	return rivals
}

func (g *Group) servesAnyOf(hashSlots []keyspace.Range) bool {
	return len(keyspace.Select(hashSlots, g.Ownership.Serves)) > 0
}

// Check returns an error unless all the replies to one step accept it.
func (p *Pledger) Check(replies []witness.Reply) (err error) {
	for _, r := range replies {
		p.ballot = max(p.ballot, r.Ticket)
		switch r.Status {
		case witness.OK:
		case witness.Forbidden:
			return errors.New("a witness refuses this folder's operator key")
		case witness.Outranked:
			err = fmt.Errorf("%w: another command is recovering or restoring groups", ErrBidAgain)
		default:
			err = fmt.Errorf("%w: a witness answers a %v with %q", ErrBidAgain, r.Op, r.Status)
		}
	}
	return err
}

// IsDecided reports whether a group's hash slots are those of its records or of a pledge, and so depend on no log.
func (c *Census) IsDecided(group int) bool {
	return group < len(c.Groups) && c.pledged.Groups[group].isCertain()
}

// afterPledges returns the census as it will be once each group that has a pledge has been founded.
func (c *Census) afterPledges() *Census {
	after := &Census{Fleet: c.Fleet, FirstGroups: c.FirstGroups, InService: c.InService, Groups: slices.Clone(c.Groups), announced: c.announced}
	for i, g := range c.Groups {
		if h := g.pledge(); h != nil && !c.hasRetired(g, h) {
			if o := h.Ownership(c.Fleet, c.FirstGroups, g.Number); !c.contradicts(o) && !c.hasOutgrown(o) {
				after.Groups[i] = &Group{Number: g.Number, Set: new(evidence.RecordSet), Holdings: h, Ownership: o, isPledged: true}
			}
		}
	}
	if slices.Equal(after.Groups, c.Groups) {
		return c
	}
	after.sumUp()
	return after
}

// pledge returns the holdings of the latest, or nil if the group has none or needs none.
func (g *Group) pledge() (h *witness.Holdings) {
	var ballot uint64
	for _, r := range g.Readings {
		if r != nil && r.Pledged != nil && r.Pledged.Ballot > ballot && !g.isCertain() {
			ballot, h = r.Pledged.Ballot, &r.Pledged.Holdings
		}
	}
	return h
}

// contradicts reports whether a group with whole records serves any of a pledge's hash slots. It can have got
// them only by a move, so the pledge was carried out long ago, and is left at a witness that was then dropped.
func (c *Census) contradicts(pledge *keyspace.Ownership) bool {
	return slices.ContainsFunc(c.Groups, func(g *Group) bool {
		return g.isCertain() && g.servesAnyOf(pledge.Map.RangesOf(pledge.Group))
	})
}

// hasOutgrown is contradicts for a move to the pledge's group, which would otherwise leave those hash slots with no owner.
// It needs whole records of all the other groups, since one that has lost them may still have the parcel.
func (c *Census) hasOutgrown(pledge *keyspace.Ownership) bool {
	gained := pledge.Map.Newer(c.Map.RangesOf(pledge.Group))
	for _, g := range c.Groups {
		switch {
		case g.isCertain():
			gained = keyspace.Select(gained, func(hashSlot int) bool { return !g.Ownership.Serves(hashSlot) && !g.Ownership.IsFrozen(hashSlot) })
		case g.Number != pledge.Group && g.Number < c.InService:
			return false
		}
	}
	return len(gained) > 0
}

// withArrivals returns the holdings of a decided group. A pledge gains the hash slots that both the group's log and some record show
// to have moved there, since it may be from before that move. Unlike voiding it, this is safe even if its order has yet to arrive:
// the group claims no less than was pledged, and no other group could have been given these.
func (c *Census) withArrivals(g *Group, log *witness.Holdings) *witness.Holdings {
	if !g.isPledged || log == nil {
		return g.Holdings
	}
	logged, o := log.Ownership(c.Fleet, c.FirstGroups, g.Number), *g.Ownership
	arrived := keyspace.Select(o.Map.Newer(c.Map.RangesOf(g.Number)), func(hashSlot int) bool {
		servesIt := func(other *Group) bool { return other.isCertain() && other.Ownership.Serves(hashSlot) && other != g }
		return logged.Map.Agrees(c.Map, hashSlot) && !slices.ContainsFunc(c.Groups, servesIt)
	})
	if len(arrived) == 0 {
		return g.Holdings
	}
	o.Map = o.Map.With(arrived...)
	return witness.HoldingsOf(&o)
}

// hasRetired reports whether a group has been retired since a pledge that gave it no hash slots, and which
// therefore nothing can contradict. Its voters would refuse to be founded with that.
func (c *Census) hasRetired(g *Group, pledge *witness.Holdings) bool {
	return !g.Set.Served && pledge.Bar.Compare(g.Set.RetiredBy) < 0 && len(pledge.Ownership(c.Fleet, c.FirstGroups, g.Number).Claims()) == 0
}
