package rescue

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// Evidence is what a recovery is planned from.
type Evidence struct {
	// Found are the groups and witnesses to recover.
	Found []Finding
	// Others are further latched groups: the [Evidence.Concerned] of those, and all that have lost a record, if one of those has.
	// Their logs may have sessions, or show moves, that nothing else does.
	Others []Finding
	// Census is needed if one of Found [Finding.NeedsLog].
	Census *owners.Census
	// Fleet are all the data groups. They matter only to one that has lost a record, which goes by their clocks.
	Fleet []*admin.Group
	// Witnesses may show the fleet's feature level, and Saved are the copies in the files that the operator has given.
	Witnesses []*admin.Group
	Saved     []Copy
	// Chosen names the copies that the operator prefers to all others. See forks.go.
	Chosen []string
	// Unrivalled is the operator's word that no group has begun an era without the processes that have answered.
	Unrivalled bool
}

func (e Evidence) foundingLevel(op Operator, g *admin.Group) int {
	return admin.FoundingLevel(op.Level, slices.Concat(e.Fleet, e.Witnesses), g)
}

// A Plan is the recovery of one or more groups or witnesses.
type Plan struct {
	// ID changes whenever the evidence of any group does, or the set of groups.
	ID     string
	Groups []*GroupPlan
	// Stages are the feasible parts. Each stage begins once the one before is done.
	Stages [][]*GroupPlan
	// Unused are the files with a later copy of hash slots than the groups that serve those can be shown to have. No plan changes such a group.
	Unused []Unkept
	Evidence

	operator Operator
	copies   copies
	known    []*Copy
}

// A GroupPlan is the part of one group or witness.
type GroupPlan struct {
	Finding
	// Obstacle, if set, is why it is left out.
	Obstacle error
	// Lossy means that it may lose writes. A witness then starts with no records that count, since
	// one that has gone back in time can let two eras of its group answer.
	Lossy bool
	// InDoubt means that a witness keeps its records only as evidence for its groups' recoveries. See [witness.Table.InDoubt].
	InDoubt bool
	// EndsErasUpTo may be set before a witness's recovery begins. It is as in [orders.Order].
	EndsErasUpTo []uint64
	// CameBack is set by a [Recovery] that is done, if the group serves without any of its orders, as when a cut has healed.
	CameBack bool
	// Attested means that it is not lossy, though it lacks a record, since three of its voters remember what they stored.
	Attested bool
	// MustBeDead is what the operator has to vouch for.
	MustBeDead Dead

	// The rest is set only for a data group whose records do not vouch for its log.
	// Ownership is the hash slots that it goes on with, and Losses are where the log differs.
	Ownership *keyspace.Ownership
	keyspace.Losses
	// Carried are the hash slots whose contents it keeps, though they are from before their last moves. See oldcopies.go.
	Carried []keyspace.Range
	// Unchecked are the other groups that have lost a record, if this one has, and whose logs could not be read.
	Unchecked []int
	// Pledged means that an earlier command has decided its hash slots.
	Pledged bool
	// Salvaged are the copies that the command brings it. It and the next two are described in salvage.go.
	Salvaged []Salvage
	// Forgone are the groups whose unread disks may have later copies of hash slots that it lacks. NeededBy are those that may lack what it deletes.
	Forgone, NeededBy []int
	// GivenUp are the known copies that may have writes which it would lose. See audit.go.
	GivenUp []Unkept
	// Forks are the copies between which the operator has yet to choose. While it has any, the rest means nothing.
	Forks []*Fork
	// AwaitsBuild means that it could take some copy, but for a process that lacks that copy's feature level.
	AwaitsBuild bool
	// Redo comes before its [Recovery]. It and sendsAgain are for a move that is made again. See redo.go.
	Redo
	sendsAgain bool

	holdings *witness.Holdings
	homes    []int // the witnesses that must pledge them, unless its records are whole
}

// NewPlan plans a recovery. With forget, a witness deletes its records even if none seems lost.
func NewPlan(op Operator, e Evidence, forget bool) *Plan {
	p := &Plan{Evidence: e, operator: op}
	var confirmed []any
	for _, f := range e.Found {
		f = p.withFormerRecords(f)
		g := &GroupPlan{Finding: f, Obstacle: f.obstacle(op)}
		p.Groups = append(p.Groups, g)
		if g.Obstacle != nil {
			continue
		}
		g.Lossy, g.MustBeDead = !f.Survey.LosesNothing(), f.mustBeDead()
		if f.Group.IsWitness() {
			g.judgeRecords(forget)
		} else if f.NeedsLog() {
			g.Obstacle = p.assignHashSlots(g)
		}
	}
	for _, g := range p.Feasible() {
		g.Obstacle = cmp.Or(p.checkPledges(g), p.checkClocks(g))
	}
	p.redoMoves()
	p.audit()
	for _, g := range p.Feasible() {
		if e.Unrivalled && g.Survey.Attested && g.KeepsItsLog() {
			g.Lossy, g.Attested = false, true
		}
		confirmed = append(confirmed, g.Group.Number, g.Survey.ID, g.Lossy, g.InDoubt, g.Losses, g.claims(), g.salvages())
	}
	p.ID = digest(confirmed...)
	return p
}

// KeepsItsLog reports whether a data group that lacks a record goes on with just what its log has, and nothing shows that to be too little.
func (g *GroupPlan) KeepsItsLog() bool {
	if g.Ownership == nil || g.Survey.Records.UnfitEra != 0 || len(g.MustBeDead) > 0 || g.Survey.Refused {
		return false
	}
	return len(g.Missing)+len(g.Deleted)+len(g.Carried)+len(g.Salvaged)+len(g.GivenUp)+len(g.Forks) == 0 && !g.AwaitsParcel()
}

// judgeRecords decides whether a witness keeps its records, keeps them in doubt, or deletes them.
func (g *GroupPlan) judgeRecords(forget bool) {
	g.Lossy = g.Lossy || forget || len(g.MustBeDead) > 0
	if !g.Lossy && !g.Survey.VouchesForRecords() {
		g.Lossy, g.InDoubt = true, true
	}
}

// mustBeDead names whatever could let an earlier era answer beside the recovered one.
func (f *Finding) mustBeDead() (names Dead) {
	if f.Group.IsWitness() {
		return unseenVoters(f.Survey)
	}
	terms := f.Survey.Records
	if terms != nil {
		names = witnessNames(terms.Silent...)
	}
	switch {
	case len(names) > 0 && terms.UnfitEra != 0: // the log has gone back, so it cannot say who the last voters were
		return append(names, admin.GroupName(f.Survey.Group))
	case !terms.Fences() || f.Survey.Migration != nil:
		// A record that is silent, or only seems lost, can give those voters receipts. Before an enrolment they need none.
		return append(names, unseenVoters(f.Survey)...)
	}
	return nil
}

func witnessNames(witnesses ...int) (names Dead) {
	for _, w := range witnesses {
		names = append(names, admin.GroupName(witness.Group(w)))
	}
	return names
}

// assignHashSlots gives a group those of its records or, if it has lost one, what the other groups leave to it.
func (p *Plan) assignHashSlots(g *GroupPlan) error {
	c, number := p.Census, g.Group.Number
	set := c.Groups[number].Set
	terms := g.Survey.Records
	// The group never reads a record that it has dropped, if that is at a witness which is no longer its own.
	seesNoWholeSet := len(terms.Take) == 0 || len(terms.Lost) > 0
	dropped := seesNoWholeSet && len(set.Lost) > 0 && !slices.Contains(p.operator.WitnessesOf(number), set.Records[0].Witness)
	if !set.Whole() || !set.Served {
		g.homes, g.Pledged = p.homesOf(g), c.IsDecided(number)
	}
	isUnheard := func(w int) bool { return !slices.Contains(c.Heard, w) }
	if !dropped && (!set.List().Equal(terms.Take) || !set.Lost.Equal(terms.Lost)) || slices.ContainsFunc(g.homes, isUnheard) {
		return fmt.Errorf("group %d and this command see different records, so one of them cannot reach a witness: see `%s`",
			number, p.operator.Command("status", ""))
	}
	p.give(g, c.HoldingsOnLog(number, p.logs()))
	g.Lossy = len(g.claims())+len(g.Deleted) > 0
	if set.Whole() {
		return nil
	}
	rivals := c.Rivals(g.Ownership)
	for _, other := range p.Fleet {
		if other.Health.Serving() && slices.Contains(rivals, other.Number) { // the pledge would fence it
			return fmt.Errorf("group %d serves hash slots that this plan would give to group %d: wait until it has replaced its lost record, or stop it", other.Number, number)
		}
		if other.Leader() != nil && other.AwaitsEnrolment() { // unlike one that has stopped, it would never yield
			return fmt.Errorf("group %d serves, and no record shows yet which hash slots it has: first run `%s`",
				other.Number, p.operator.Command("migrate", "--without %d", number))
		}
	}
	for _, other := range c.Groups[:c.InService] {
		if other.Set.Whole() {
			continue
		}
		if !c.IsDecided(other.Number) && !p.hasRead(other.Number) && !p.canDoWithout(g, other.Number) {
			g.Unchecked = append(g.Unchecked, other.Number)
			// Its disks may have the only copy of some of these hash slots. One that serves shows them in its record.
			serves := func(seen *admin.Group) bool { return seen.Number == other.Number && seen.Health.Serving() }
			if !g.Pledged && len(g.claims()) > 0 && !slices.ContainsFunc(p.Fleet, serves) {
				g.MustBeDead = append(g.MustBeDead, admin.GroupName(other.Number))
			}
		}
		for _, w := range p.operator.WitnessesOf(other.Number) {
			if slices.Contains(c.Silent, w) { // that group could be serving any hash slot on its receipts
				g.MustBeDead = append(g.MustBeDead, witnessNames(w)...)
			}
		}
	}
	return nil
}

func (p *Plan) give(g *GroupPlan, h *witness.Holdings) {
	c := p.Census
	g.holdings, g.Ownership = h, h.Ownership(c.Fleet, c.FirstGroups, g.Group.Number)
	g.Losses = g.Ownership.Losses(g.Log.Ownership(c.FirstGroups))
}

func (g *GroupPlan) claims() []keyspace.Range {
	if g.Ownership == nil {
		return nil
	}
	return g.Ownership.Claims()
}

// Feasible returns the parts that the plan would carry out.
func (p *Plan) Feasible() []*GroupPlan {
	return slices.DeleteFunc(slices.Clone(p.Groups), func(g *GroupPlan) bool { return g.Obstacle != nil })
}

// MustBeDead names all that those need.
func (p *Plan) MustBeDead() (names Dead) {
	for _, g := range p.Feasible() {
		names = append(names, g.MustBeDead...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
