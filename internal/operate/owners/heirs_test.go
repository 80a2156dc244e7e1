package owners

import (
	"math/rand/v2"
	"testing"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// A past has every ownership that each group's log has shown, oldest first.
type past struct {
	first, inService int
	owners           keyspace.Map
	logs             [][]*keyspace.Ownership
}

func randomPast(r *rand.Rand) *past {
	const most = 4
	first := 1 + r.IntN(most)
	p := &past{first: first, inService: first, owners: keyspace.Even(first)}
	for group := range most {
		p.logs = append(p.logs, []*keyspace.Ownership{keyspace.FirstOwnership(first, group)})
	}
	for range r.IntN(4) {
		if from := r.IntN(keyspace.HashSlots - 2000); r.IntN(2) == 0 {
			p.move(r.IntN(p.inService), p.owners.Within(keyspace.Range{First: from, Last: from + 2000})[0])
			continue
		}
		p.inService = 1 + r.IntN(most)
		for _, t := range p.owners.Balance(p.inService) {
			p.move(t.Target, t.HashSlots...)
		}
	}
	return p
}

func (p *past) move(target int, hashSlots ...keyspace.Range) {
	m, err := keyspace.NewMove("fleet", p.owners.WithGroups(target+1), target, hashSlots...)
	if err != nil {
		return // they are the target's already
	}
	p.owners = p.owners.With(m.HashSlots...)
	log := func(group int, frozen ...keyspace.Move) {
		p.logs[group] = append(p.logs[group], &keyspace.Ownership{Group: group, Map: p.latest(group).Map.With(m.HashSlots...), Frozen: frozen})
	}
	log(m.Source, m)
	log(target)
	log(m.Source)
}

func (p *past) latest(group int) *keyspace.Ownership { return p.logs[group][len(p.logs[group])-1] }

// recover founds some groups by one plan, from which it is killed after so many.
func (p *past) recover(table Table, disks map[int]*keyspace.Ownership, groups []int, founded int) {
	c, logs, era := Take("fleet", p.first, p.inService, []Table{table}), map[int]*witness.Holdings{}, witness.Founding{Era: 1}
	for _, group := range groups {
		if disks[group] != nil {
			logs[group] = witness.HoldingsOf(disks[group])
		}
	}
	for _, group := range groups[:founded] {
		r := witness.Record{Owner: era, Base: witness.Position{Founding: era}, Noted: true, List: witness.List{{}}, Holdings: *c.HoldingsFor(group, logs)}
		table[group] = &witness.Reply{Records: []witness.Record{r}}
	}
}

func TestGroupsWithNoRecordsGiveEachHashSlotOneOwnerFromAnyDisksInAnyOrder(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		p, table, disks := randomPast(r), Table{}, map[int]*keyspace.Ownership{}
		for group, log := range p.logs[:p.inService] {
			if i := r.IntN(len(log) + 1); i < len(log) {
				disks[group] = log[i]
			}
		}
		for left := r.Perm(p.inService); len(left) > 0; {
			planned := 1 + r.IntN(len(left))
			founded := 1 + r.IntN(planned)
			p.recover(table, disks, left[:planned], founded)
			left = left[founded:]
		}
		if err := Take("fleet", p.first, p.inService, []Table{table}).Check(); err != nil {
			t.Errorf("[owners] seed %d: %v", seed, err)
		}
	}
}

func TestGroupsWithNoRecordsLoseNothingFromTheirLatestDisksInAnyOrder(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		p, table := randomPast(r), Table{}
		for _, group := range r.Perm(p.inService) {
			p.recover(table, map[int]*keyspace.Ownership{group: p.latest(group)}, []int{group}, 1)
			if losses := table[group].Records[0].Holdings.Ownership("fleet", p.first, group).Losses(p.latest(group)); !losses.None() {
				t.Errorf("seed %d: group %d has %+v", seed, group, losses)
				break
			}
		}
	}
}
