package rescue

import (
	"slices"

	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/store/witness"
)

// A group's voters read only the witnesses that its settings and its logs name. So if it loses its logs just
// as it is given other witnesses, only a census finds its records. An era could be serving on those, so the order names them.

// formerRecords returns a group's whole set if none of that is at one of its present witnesses, and otherwise nil.
func (op Operator) formerRecords(c *owners.Census, group int) *evidence.RecordSet {
	g := c.Groups[group]
	if !g.IsRecorded() || slices.ContainsFunc(g.Set.Records, func(r evidence.Record) bool { return slices.Contains(op.WitnessesOf(group), r.Witness) }) {
		return nil
	}
	return g.Set
}

// withFormerRecords returns a finding as if its survey had read those, and its log did not fit them.
func (p *Plan) withFormerRecords(f Finding) Finding {
	if p.Census == nil || !f.NeedsLog() || len(f.Survey.Records.Take) > 0 {
		return f
	}
	if set := p.operator.formerRecords(p.Census, f.Group.Number); set != nil {
		survey, terms := *f.Survey, *f.Survey.Records
		terms.Take, terms.UnfitEra = set.List(), set.Beyond(witness.Position{}).Founding.Era
		survey.Records, survey.Term = &terms, max(survey.Term, set.Term)
		f.Survey = &survey
	}
	return f
}
