package voter

import "example.com/muster/internal/store/witness"

// A Query is a request on its way to a witness's leader. It may be lost, repeated or reordered, and so may the reply.
// Nothing that it points to is ever changed.
type Query struct {
	Witness int
	witness.Request
}

// askWitness sends a request about this group's records. It returns the number that the
// reply will have, which is above that of every round and request that this process has begun.
func (e *env) askWitness(w int, q witness.Request) uint64 {
	q.Number, q.Group = e.nextNumber(), e.cfg.Group
	e.out.Queries = append(e.out.Queries, Query{w, q})
	return q.Number
}

// askWitness adds the group's pass.
func (n *node) askWitness(w int, q witness.Request) uint64 {
	q.Pass = n.TailKey.Pass()
	return n.env.askWitness(w, q)
}
