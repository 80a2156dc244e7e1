package moves

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// A Step is one thing that a command does to one group. Each may be repeated, or take effect long afterwards.
// If only Group and Why are set, the command waits.
type Step struct {
	Group int
	// Why says what is still lacking.
	Why string

	// Found begins an era of a group that is new or was retired, with these holdings. RetiredAt is for its order.
	Found     *witness.Holdings
	RetiredAt witness.Position
	// Amend is for the group's leader. Its deed, if any, is unsigned.
	Amend *keyspace.Amendment
	// Finish is a frozen move, which is to be signed and ordered again.
	Finish *keyspace.Move
	// Transfer is to be cut into moves, of any size.
	Transfer *keyspace.Transfer
	// Close is for a witness.
	Close *evidence.Step
}

// ErrNeedsReports asks for [Plan.Next] to be called again with the groups' reports, which are costly.
var ErrNeedsReports = errors.New("the groups have not been asked for their reports")

// Next returns the steps to take now, in any order, or none if the plan has been carried out. Any other error than
// ErrNeedsReports is final. It remembers nothing, so a command may be killed at any point, and run again from any folder.
func (p *Plan) Next(c *owners.Census, reports Reports) ([]Step, error) {
	if err := c.Check(); err != nil {
		return []Step{{Why: err.Error()}}, nil
	}
	if err := p.checkStands(c); err != nil {
		return nil, err
	}
	bar := c.Bar.Max(p.Bar)
	bar.Ended = false
	steps := p.foundings(c)
	if len(steps) == 0 {
		steps = p.bars(c, bar)
	}
	if len(steps) == 0 && len(c.Frozen) == 0 {
		steps = p.transfers(c)
	}
	switch {
	case len(steps) > 0:
		return steps, nil
	case reports == nil:
		return nil, ErrNeedsReports
	case len(c.Frozen) > 0:
		return Finishes(c, reports), nil
	}
	steps = append(deeds(c, reports), p.closings(c)...)
	if p.KeepsOpen {
		return slices.DeleteFunc(steps, func(s Step) bool { return s.Close != nil }), nil
	}
	if len(steps) == 0 && p.Goal != 0 && bar.Serial > 0 {
		bar.Ended = true
		steps = p.bars(c, bar)
	}
	return steps, nil
}

// foundings are for the groups that are to be given hash slots, and have never had a note accepted by an open record.
// So is one that an unfinished shrink or founding has left empty, with only a part of its records.
func (p *Plan) foundings(c *owners.Census) (steps []Step) {
	for _, g := range c.Groups[:c.InService] {
		awaited := slices.ContainsFunc(c.Frozen, func(m keyspace.Move) bool { return m.Target == g.Number })
		if !g.Exists() && (g.Closed && awaited || g.Number < p.Goal && (g.Holdings != nil || !awaited)) ||
			g.Number < p.Goal && c.HasNothingToLose(g.Number) {
			steps = append(steps, Step{
				Group: g.Number, Found: c.HoldingsFor(g.Number, nil), RetiredAt: g.Set.RetiredAt,
				Why: fmt.Sprintf("group %d has yet to be formed", g.Number),
			})
		}
	}
	return steps
}

// bars gives a resize's bar to every group. For a move, it only catches up the sources whose own is in the way.
//
// A group is let move hash slots to another again only once that one has settled the new bar itself.
// That changes its records, so a shrink which had found it empty can no longer close them.
func (p *Plan) bars(c *owners.Census, bar keyspace.Bar) (steps []Step) {
	for _, g := range c.Groups {
		hinders := func(t keyspace.Transfer) bool { return t.Source == g.Number && g.Holdings.Bar.Bars(t.Target) }
		emptied := bar.Bars(g.Number) && len(c.Map.RangesOf(g.Number)) == 0 // so it can be retired even if it is down
		if !g.Exists() || g.HasSettled(bar) || emptied || bar.Serial == 0 || p.Goal == 0 && !slices.ContainsFunc(p.Transfers, hinders) {
			continue
		}
		own := g.Holdings.Bar
		first := slices.IndexFunc(c.Groups, func(other *owners.Group) bool {
			return own.Bars(other.Number) && !bar.Bars(other.Number) && !other.HasSettled(bar)
		})
		next := g.Number
		if first >= 0 && !own.Bars(g.Number) {
			next = first
		}
		if !slices.ContainsFunc(steps, func(s Step) bool { return s.Group == next }) {
			steps = append(steps, Step{
				Group: next, Amend: &keyspace.Amendment{FirstGroups: c.FirstGroups, Group: next, Bar: bar},
				Why: fmt.Sprintf("the records of group %d have yet to show the resize", next),
			})
		}
	}
	return steps
}

func (p *Plan) transfers(c *owners.Census) (steps []Step) {
	for _, t := range p.Transfers {
		t.HashSlots = keyspace.Select(t.HashSlots, func(hashSlot int) bool { return c.Map.Agrees(p.Before, hashSlot) })
		if len(t.HashSlots) > 0 {
			steps = append(steps, Step{Group: t.Source, Transfer: &t, Why: fmt.Sprintf("group %d has hash slots for group %d", t.Source, t.Target)})
		}
	}
	return steps
}

// Finishes signs the frozen moves afresh, since a target obeys only the operators' present keys.
// A report gives the shape of each parcel, but only what the records show is signed.
func Finishes(c *owners.Census, reports Reports) (steps []Step) {
	for _, frozen := range c.Frozen {
		why := fmt.Sprintf("the move of %v is unfinished", frozen)
		steps = append(steps, Step{Group: frozen.Source, Why: why})
		for _, m := range cmp.Or(reports[frozen.Source], new(keyspace.Holding)).Moves {
			if m.Source == frozen.Source && m.Target == frozen.Target && c.Shows(&m) {
				m.Fleet, m.FirstGroups = c.Fleet, c.FirstGroups
				steps = append(steps, Step{Group: m.Source, Finish: &m, Why: why})
			}
		}
	}
	return steps
}

// deeds renews those that lack something which their groups serve, as after two operators' moves or a recover.
func deeds(c *owners.Census, reports Reports) (steps []Step) {
	for _, g := range c.Groups {
		if r := reports[g.Number]; r != nil && g.Exists() && !r.Deed.Covers(g.Ownership) {
			deed := &keyspace.Deed{HashSlots: g.Ownership.Claims()}
			steps = append(steps, Step{
				Group: g.Number, Amend: &keyspace.Amendment{FirstGroups: c.FirstGroups, Group: g.Number, Deed: deed},
				Why: fmt.Sprintf("the route of group %d lacks some of its hash slots", g.Number),
			})
		}
	}
	return steps
}

// closings retire the groups that a shrink has emptied. Every other group has settled the bar by now, and none has a parcel.
// A record is closed only if it is still as it was read.
func (p *Plan) closings(c *owners.Census) (steps []Step) {
	for _, g := range c.Groups[min(cmp.Or(p.Goal, len(c.Groups)), len(c.Groups)):] {
		why := fmt.Sprintf("the records of group %d have yet to be closed", g.Number)
		if len(c.Map.RangesOf(g.Number)) > 0 || g.Exists() && !g.HasSettled(keyspace.Bar{}) { // a silent witness's record would stay open
			return []Step{{Group: g.Number, Why: why}}
		}
		if len(g.Records()) == 0 && len(c.Silent) > 0 && g.Number < c.InService {
			return []Step{{Group: g.Number, Why: fmt.Sprintf("%s, and witnesses %v do not answer", why, c.Silent)}}
		}
		for _, r := range g.Records() {
			if !r.Closed() {
				q := witness.Request{Op: witness.Close, Group: g.Number, ID: r.ID, Version: r.Version}
				steps = append(steps, Step{Group: g.Number, Close: &evidence.Step{Witness: r.Witness, Request: q}, Why: why})
			}
		}
	}
	return steps
}

// Sign returns a move as it is ordered, with its target's next deed. known must have all that the target serves.
func Sign(m keyspace.Move, known keyspace.Map, operator ed25519.PrivateKey) *keyspace.Move {
	m.Deed = keyspace.NewDeed(known.With(m.HashSlots...), m.Target, operator)
	m.Sign(operator)
	return &m
}

// Signed returns the step with the operator's signatures on its deed or its move.
func (s Step) Signed(c *owners.Census, operator ed25519.PrivateKey) Step {
	if s.Amend != nil && s.Amend.Deed != nil {
		s.Amend = new(*s.Amend)
		s.Amend.Deed = keyspace.SignDeed(s.Amend.Deed.HashSlots, operator)
	}
	if s.Finish != nil {
		s.Finish = Sign(*s.Finish, cmp.Or(c.Of(s.Finish.Target), keyspace.FirstOwnership(c.FirstGroups, 0)).Map, operator)
	}
	return s
}

// FoundingOrder returns the order for a step that founds a group, given a survey of it. The caller adds the step's holdings.
// A group that was retired may come back on its old disks, on empty ones or on a mixture.
//
// If the survey [LacksARecord], later must be a census that began after it. Otherwise the order could be a lossy recover that nobody has confirmed.
func (s Step) FoundingOrder(survey orders.Plan, later *owners.Census, wall time.Time) (orders.Order, error) {
	if !survey.Formed {
		return survey.Order(orders.Form, wall)
	}
	isUnused := !survey.Noted
	if LacksARecord(survey) {
		isUnused = later.HasNothingToLose(survey.Group) && later.HoldingsFor(survey.Group, nil).Digest() == s.Found.Digest()
	}
	if t := survey.Records; t == nil || len(t.Silent) > 0 || !isUnused {
		return orders.Order{}, fmt.Errorf("group %d is serving, or not all its witnesses say that it is out of use", survey.Group)
	}
	return survey.Order(orders.Recover, wall)
}

// LacksARecord reports whether a survey has found only a part of its group's set.
func LacksARecord(survey orders.Plan) bool {
	return survey.Records != nil && len(survey.Records.Lost) > 0
}
