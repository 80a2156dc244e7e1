package sim

import (
	"maps"
	"slices"
	"strings"

	ownership "example.com/muster/internal/operate/owners"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// These checks hold whatever is done to the data groups' disks, and even after a recover that loses data.

// watchOwner returns a look for when an op is performed, and a check for when it is answered: that no
// other group has answered for its hash slot at that epoch, or at a later one before the op was sent.
func (f *Fleet) watchOwner(p *Process, op *session.Op) (look func(*session.Store), check func()) {
	hashSlot := keyspace.HashSlot(op.Key)
	floor, now := f.served[hashSlot], keyspace.Range{Group: p.world.group}
	look = func(sessions *session.Store) {
		if o := sessions.Ownership(); o != nil {
			now.Epoch = o.Map.Epoch(hashSlot)
		}
	}
	return look, func() {
		latest, known := f.served[hashSlot]
		if !f.rolledBack && (now.Epoch < floor.Epoch || known && now.Epoch == latest.Epoch && now.Group != latest.Group) {
			f.Fail("two-owners", "%v answers for hash slot %d at epoch %d, after group %d did at epoch %d", p, hashSlot, now.Epoch, latest.Group, latest.Epoch)
		}
		if !known || now.Epoch > latest.Epoch {
			f.served[hashSlot] = now
		}
	}
}

// checkRecords follows each commit of a witness. At every instant the records give each hash slot exactly one owner.
func (f *Fleet) checkRecords(x *World, table *witness.Table) {
	number, _ := witness.Of(x.group)
	before := f.tables[number]
	f.tables[number] = table.All()
	if hasDoubts(f.tables[number]) {
		f.tally[recordsInDoubt] = 1
	} else if len(f.tables[number]) < len(before) { // by a recover that may have lost writes
		f.note("operator", "witness: loses its records")
	}
	same := maps.EqualFunc(before, f.tables[number], func(a, b *witness.Reply) bool {
		return slices.EqualFunc(a.Records, b.Records, func(a, b witness.Record) bool {
			return a.Owner == b.Owner && a.List.Equal(b.List) && slices.Equal(a.Holdings.Runs, b.Holdings.Runs)
		})
	})
	if same || !f.formed || f.rolledBack || f.Count("witness: loses its records") > 0 {
		return
	}
	f.tally["witness: censuses with one owner for each hash slot"]++
	if err := ownership.Take(fleetName, f.hints.FirstGroups(), len(f.Groups), f.tables).Check(); err != nil {
		f.Fail("one-owner", "%v", err)
	}
}

const recordsInDoubt = "run: a witness had its records in doubt"

func hasDoubts(table ownership.Table) bool {
	for _, reply := range table {
		if slices.ContainsFunc(reply.Records, func(r witness.Record) bool { return r.IsInDoubt() }) {
			return true
		}
	}
	return false
}

// accepts is an operator who reads a plan, and names no witness as dead. It notes what the plan says of the group's hash slots.
func (f *Fleet) accepts(part *rescue.GroupPlan) bool {
	namesWitness := slices.ContainsFunc(part.MustBeDead, func(name string) bool { return strings.HasPrefix(name, "w") })
	if namesWitness || part.Ownership == nil {
		return !namesWitness
	}
	for _, k := range part.Keeps {
		f.awaitedAgain = append(f.awaitedAgain, k.Keep.HashSlots...)
	}
	f.tally["recover: hash slots listed as emptied"] += keyspace.Count(part.Deleted) + keyspace.Count(part.Missing)
	empty := keyspace.Select(part.Ownership.Claims(), func(hashSlot int) bool {
		for _, s := range part.Salvaged {
			if keyspace.Contains(s.HashSlots, hashSlot) {
				return s.From.Contents != nil && s.From.Contents.Sessions[hashSlot] == 0
			}
		}
		return part.Log.Sessions[hashSlot] == 0
	})
	f.listed, f.foundEmpty = append(f.listed, part.Missing...), append(f.foundEmpty, empty...)
	return true
}

// isListed reports whether a plan has said that a hash slot would start empty.
func (f *Fleet) isListed(hashSlot int) bool { return anyHas(f.listed, hashSlot) }

// isOwnedUpTo also accepts a plan whose log had no session there.
func (f *Fleet) isOwnedUpTo(hashSlot int) bool {
	return f.isListed(hashSlot) || anyHas(f.foundEmpty, hashSlot)
}

func anyHas(ranges []keyspace.Range, hashSlot int) bool {
	return slices.ContainsFunc(ranges, func(r keyspace.Range) bool { return r.First <= hashSlot && hashSlot <= r.Last })
}
