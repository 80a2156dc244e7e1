package owners

import (
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// A race is some commands that recover the groups of a past at once. Even and odd groups have different pairs of witnesses.
type race struct {
	*past
	random *rand.Rand
	tables [4]witness.Table
}

func homesOf(group int) []int { return []int{group % 2 * 2, group%2*2 + 1} }

func (r *race) census(pause func()) *Census {
	tables := make([]Table, len(r.tables))
	for _, w := range r.random.Perm(len(tables)) {
		pause()
		tables[w] = r.tables[w].All()
	}
	return Take("fleet", r.first, r.inService, tables)
}

// recover makes one attempt for some groups, from any of their logs. It pauses before each request.
func (r *race) recover(groups []int, clock int64, pause func()) {
	p := &Pledger{Witnesses: r.random.Perm(len(r.tables)), Homes: map[int][]int{}, Logs: map[int]*witness.Holdings{}, Accept: func(*Census) error { return nil }}
	for _, group := range groups {
		p.Homes[group] = homesOf(group)
		if i := r.random.IntN(len(r.logs[group]) + 1); i < len(r.logs[group]) {
			p.Logs[group] = witness.HoldingsOf(r.logs[group][i])
		}
	}
	succeeds := func(steps []evidence.Step, err error) bool {
		var replies []witness.Reply
		for _, s := range steps {
			pause()
			replies = append(replies, r.tables[s.Witness].Apply(&s.Request))
		}
		return err == nil && p.Check(replies) == nil
	}
	if !succeeds(p.Bids(time.Unix(clock, 0)), nil) {
		return
	}
	if c := r.census(pause); succeeds(p.Pledges(c)) {
		for _, group := range groups {
			r.found(group, c.HoldingsOnLog(group, p.Logs), pause)
		}
	}
}

func (r *race) found(group int, h *witness.Holdings, pause func()) {
	var list witness.List
	for _, w := range homesOf(group) {
		list = append(list, witness.Ref{Witness: w, ID: witness.ID{byte(1 + w)}})
	}
	for _, op := range []witness.Op{witness.Create, witness.Note} {
		for _, ref := range list {
			pause()
			read := r.tables[ref.Witness].Apply(&witness.Request{Op: witness.Read, Group: group})
			if op == witness.Create && len(read.Records) > 0 {
				return // another order came first
			}
			base := witness.Position{Founding: witness.Founding{Era: 1}, Term: 1, Index: 1}
			r.tables[ref.Witness].Apply(&witness.Request{Op: op, Group: group, ID: ref.ID, Ticket: read.Ticket, Base: base, List: list, Holdings: h})
		}
	}
}

func TestRecoveriesThatRaceGiveEachHashSlotOneOwner(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := &race{past: randomPast(random), random: random}
		var commands []func() (struct{}, bool)
		for range 4 {
			next, _ := iter.Pull(func(yield func(struct{}) bool) {
				r.recover(random.Perm(r.inService)[:1+random.IntN(r.inService)], random.Int64N(4), func() { yield(struct{}{}) })
			})
			commands = append(commands, next)
		}
		for len(commands) > 0 {
			i, runs := random.IntN(len(commands)), true
			for range 1 + random.IntN(12) {
				_, runs = commands[i]()
			}
			if !runs {
				commands = slices.Delete(commands, i, i+1)
			}
		}
		r.recover(random.Perm(r.inService), 4, func() {})
		if err := r.census(func() {}).Check(); err != nil {
			t.Errorf("[owners] seed %d: %v", seed, err)
		}
	}
}

func TestAPledgeThatAMoveHasOvertakenIsVoid(t *testing.T) {
	target := &keyspace.Ownership{Group: 1, Map: keyspace.Even(2).With(keyspace.Range{Last: 99, Group: 1, Epoch: 1})}
	tables := recorded(target)
	tables[0][0] = &witness.Reply{Pledged: &witness.Pledged{Ballot: 1, Holdings: *witness.HoldingsOf(keyspace.FirstOwnership(2, 0))}}
	if Take("", 2, 2, tables).HoldingsFor(0, nil).Ownership("", 2, 0).Serves(0) {
		t.Error("[owners] both groups would serve hash slot 0")
	}
}

func TestAPledgeIsVoidOnceAMoveToItsGroupHasFinished(t *testing.T) {
	moved := keyspace.Range{First: 9000, Last: 9099, Epoch: 1}
	source := &keyspace.Ownership{Group: 1, Map: keyspace.Even(2).With(moved)}
	census := func(inService int) *Census {
		tables := recorded(source)
		tables[0][0] = &witness.Reply{Pledged: &witness.Pledged{Ballot: 1, Holdings: *witness.HoldingsOf(keyspace.FirstOwnership(2, 0))}}
		return Take("", 2, inService, tables)
	}
	if !census(2).HoldingsFor(0, nil).Ownership("", 2, 0).Serves(moved.First) {
		t.Error("[owners] no group would serve the hash slots that have moved")
	}
	if !census(3).IsDecided(0) {
		t.Error("[owners] the pledge is void, though a group without records may have the parcel")
	}
	source.Frozen = []keyspace.Move{{Source: 1, HashSlots: []keyspace.Range{moved}}}
	if !census(2).IsDecided(0) {
		t.Error("[owners] the pledge is void, though the move may have begun before it")
	}
}

func TestAPledgeDeletesNoHashSlotThatHasArrivedSince(t *testing.T) {
	moved := keyspace.Range{First: 9000, Last: 9099, Epoch: 1}
	after := keyspace.Even(2).With(moved)
	serves := func(source, log keyspace.Map) bool {
		tables := recorded(&keyspace.Ownership{Group: 1, Map: source}, &keyspace.Ownership{Group: 2, Map: after})
		tables[0][0] = &witness.Reply{Pledged: &witness.Pledged{Ballot: 1, Holdings: *witness.HoldingsOf(keyspace.FirstOwnership(2, 0))}}
		logs := map[int]*witness.Holdings{0: witness.HoldingsOf(&keyspace.Ownership{Map: log})}
		return Take("", 2, 4, tables).HoldingsFor(0, logs).Ownership("", 2, 0).Serves(moved.First) // group 3 has no record
	}
	if !serves(after, after) {
		t.Error("[owners] the group would delete the hash slots that have moved to it, and no group would serve them")
	}
	if serves(after, keyspace.Even(2)) {
		t.Error("[owners] the group would start them empty, though a group without records may have the parcel")
	}
	if serves(keyspace.Even(2), after) {
		t.Error("[owners] two groups would serve them")
	}
}

func TestAnEmptyGroupsPledgeEndsWithItsRetirement(t *testing.T) {
	shrink := keyspace.Bar{Serial: 2, From: 1}
	closed := witness.Record{Base: witness.Position{Founding: witness.Founding{Era: 3}}, Noted: true, Holdings: witness.Holdings{Bar: shrink}}
	tables := recorded(&keyspace.Ownership{Map: keyspace.Even(1), Bar: shrink})
	tables[0][1] = &witness.Reply{Pledged: &witness.Pledged{Ballot: 1}}
	c := Take("", 1, 2, append(tables, Table{1: {Records: []witness.Record{closed}}}))
	if bar := c.HoldingsFor(1, nil).Bar; bar != shrink {
		t.Errorf("[owners] a grow would found the group under the bar %v, which its voters refuse", bar)
	}
}

func TestAGroupThatWasNamedAsDeadYieldsTheHashSlotsThatAnotherHasServed(t *testing.T) {
	latest := keyspace.Even(2).With(keyspace.Range{Last: 99, Group: 1, Epoch: 1})
	logs := map[int]*witness.Holdings{1: witness.HoldingsOf(&keyspace.Ownership{Group: 1, Map: latest})}
	kept := Take("", 2, 2, recorded(keyspace.FirstOwnership(2, 0))).HoldingsOnLog(1, logs).Ownership("", 2, 1).Serves(0)
	if kept {
		t.Error("writes that clients have been shown as lost would come back")
	}
}

func TestOnlyParcelsForOneOwnerAndEpochCountAsOneClaim(t *testing.T) {
	first := keyspace.Range{Last: 9, Group: 2, Epoch: 2}
	sending := func(group int, r keyspace.Range) *keyspace.Ownership {
		return sendingAgain(&keyspace.Ownership{Group: group, Map: keyspace.Even(4).With(r)}, []keyspace.Range{r})
	}
	for _, other := range []keyspace.Range{first, {Last: 9, Group: 3, Epoch: 2}, {Last: 9, Group: 2, Epoch: 1}} {
		c := Take("", 4, 4, recorded(sending(0, first), sending(1, other), keyspace.FirstOwnership(4, 2), keyspace.FirstOwnership(4, 3)))
		if err := c.Check(); (err == nil) != (other == first) {
			t.Errorf("beside a parcel of %v, got %v", other, err)
		}
	}
}
