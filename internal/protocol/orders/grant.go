package orders

import (
	"cmp"
	"crypto/ed25519"
	"errors"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// A Grant is the hash slots with which an operator expects an era to begin, and the signatures that a record cannot supply.
type Grant struct {
	Holdings witness.Holdings `json:"holdings"`
	Deed     *keyspace.Deed   `json:"deed,omitempty"`
	// Signatures are those of the frozen moves, in the order of [witness.Holdings.Ownership]. A target takes no parcel without one.
	Signatures [][]byte `json:"signatures,omitempty"`
	// Overrules means that the log must give up hash slots, or take some back, even if it fits the surviving record.
	Overrules bool `json:"overrules,omitzero"`
	// InPlaceOf is what the records must show, if Holdings differ from that by a move that is made again.
	InPlaceOf *witness.Holdings `json:"in_place_of,omitempty"`
	// Carried are as for [session.Store.Adopt].
	Carried []keyspace.Range `json:"carried,omitempty"`
	// TargetsDeeds, if any, go with the moves of Signatures.
	TargetsDeeds []*keyspace.Deed `json:"targets_deeds,omitempty"`
	// Salvage fills hash slots that the log lacks.
	Salvage *Salvage `json:"salvage,omitempty"`
}

// A Salvage names the sessions that an operator has sent to the process in one slot. Only that one may found the era, and only if it has them all.
type Salvage struct {
	Founder int    `json:"founder"`
	Name    string `json:"name"`
	Pieces  int    `json:"pieces"`
}

// Salvages returns nil unless there is an order, and it has one.
func (o *Order) Salvages() *Salvage {
	if o == nil || o.Grant == nil {
		return nil
	}
	return o.Grant.Salvage
}

// NewGrant signs some holdings for a group, in a fleet that began with so many.
func NewGrant(fleet string, firstGroups, group int, h *witness.Holdings, operator ed25519.PrivateKey) *Grant {
	o := h.Ownership(fleet, firstGroups, group)
	g := &Grant{Holdings: *h, Deed: keyspace.SignDeed(o.Claims(), operator)}
	for _, m := range o.Frozen {
		m.Sign(operator)
		g.Signatures = append(g.Signatures, m.Signature)
	}
	return g
}

func (g *Grant) check() error {
	if g.Salvage != nil && (g.Salvage.Founder < 0 || g.Salvage.Founder >= roster.MaxSlots) {
		return errors.New("the order's founder has no slot")
	}
	err := cmp.Or(g.Holdings.Check(), keyspace.CheckRanges(g.Carried))
	for _, deed := range g.TargetsDeeds {
		if deed != nil {
			err = cmp.Or(err, keyspace.CheckRanges(deed.HashSlots))
		}
	}
	return err
}

// AddDeeds has each parcel bring its target a deed, as an ordered move does, for all that some map or the holdings give to that group.
func (g *Grant) AddDeeds(fleet string, group int, known keyspace.Map, operator ed25519.PrivateKey) {
	o := g.Holdings.Ownership(fleet, known.FirstGroups(), group)
	known = known.AlignedWith(o.Map)
	for i, m := range o.Frozen {
		m.Deed = keyspace.NewDeed(known, m.Target, operator)
		m.Sign(operator)
		g.Signatures[i], g.TargetsDeeds = m.Signature, append(g.TargetsDeeds, m.Deed)
	}
}

// Ownership returns what a store is to adopt.
func (g *Grant) Ownership(fleet string, firstGroups, group int) *keyspace.Ownership {
	o := g.Holdings.Ownership(fleet, firstGroups, group)
	o.Deed = g.Deed
	for i := range min(len(o.Frozen), len(g.Signatures)) {
		o.Frozen[i].Signature = g.Signatures[i]
	}
	for i := range min(len(o.Frozen), len(g.TargetsDeeds)) {
		o.Frozen[i].Deed = g.TargetsDeeds[i]
	}
	return o
}

// Grants returns the hash slots of an era that this order, which may be nil, founds on a log by taking a set of records.
// It returns nil if the log keeps its own. So an order decides them only where a record has been lost.
func (o *Order) Grants(set *evidence.RecordSet, log witness.Position) *Grant {
	switch {
	case o == nil, o.Kind == Migrate, o.Kind != Restore && set.Whole() && set.Fits(log):
		return nil
	case o.Grant == nil && len(set.Records) > 0:
		return &Grant{Holdings: *set.Holdings()}
	}
	return o.Grant
}

// admitsHoldings returns an error if the order would give the group other hash slots than its records show.
func (o *Order) admitsHoldings(set *evidence.RecordSet, log witness.Position) error {
	switch g := o.Grants(set, log); {
	case g == nil:
	case set.Whole() && set.Served && cmp.Or(g.InPlaceOf, &g.Holdings).Digest() != set.Holdings().Digest():
		return errors.New("the group's hash slots are not those that the plan showed")
	case o.RetiredAt != nil && o.RetiredAt.Compare(set.RetiredAt) < 0:
		return errors.New("the group has served and been retired since the plan was made")
	case !set.Served && g.Holdings.Bar.Compare(set.RetiredBy) < 0: // with those epochs it would install a late parcel again
		return errors.New("the group has been retired since the plan was made")
	}
	return nil
}
