package witness

import (
	"crypto/subtle"
	"slices"
)

// A Pass is a secret in a data group's replicated state. A certificate alone may read the group's
// records. To change one takes the pass too, or else an operator's proof.
//
// A record keeps the first pass that it is shown, and tells it only to an operator's Take. So a group
// keeps its pass for as long as it has either a disk or a record.
type Pass [16]byte

// opensTo reports whether a request may change the record.
func (r *kept) opensTo(q *Request) bool {
	return len(q.Proof) > 0 || r.pass == Pass{} || subtle.ConstantTimeCompare(r.pass[:], q.Pass[:]) == 1
}

// permits judges a request that is no Read. A founder might prefer a false record to the true ones, so a Create needs their pass.
// A record that has had no note may be left from a form whose pass is lost, so anybody may delete it.
func (t *Table) permits(q *Request) bool {
	if r := t.find(q); r != nil {
		return r.opensTo(q) || q.Op == Delete && !r.Noted
	}
	g := t.groups[q.Group]
	return q.Op != Create || g == nil || !slices.ContainsFunc(g.records, func(r *kept) bool { return !r.Closed() && !r.opensTo(q) })
}
