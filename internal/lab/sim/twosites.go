package sim

import (
	"bytes"
	"slices"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/store/witness"
)

// With Settings.TwoSites, a data group has its first three slots in the east, and each witness has those in the west.
const easternSlots = roster.DataSlots - roster.SpareSlots

func isWestern(p roster.Process) bool { return p.Slot >= easternSlots }

// RandomInTwoSites is RandomWithWitnesses or RandomRivals, for a group whose notes wait for the west.
func RandomInTwoSites(w *World) {
	w.TwoSites = true
	pick(w.rng, RandomWithWitnesses, RandomWithWitnesses, RandomRivals)(w)
}

// MarkWest tells the running voters that the west is lost, or is back, as a change of fleet.toml does.
func (w *World) MarkWest(lost bool) {
	w.TwoSites, w.referee.westWasLost = !lost, true
	for _, p := range w.processes {
		p.markWest(lost)
	}
}

// markWest changes one host's file.
func (p *Process) markWest(lost bool) {
	p.TwoSites = !lost
	if p.up() {
		p.voter.SetFar(p.isFar()...)
	}
}

func (p *Process) isFar() []func(roster.Process) bool {
	if p.TwoSites {
		return []func(roster.Process) bool{isWestern}
	}
	return nil
}

// places goes by slots, so a stand-in is not in the first zone.
func (p *Process) places() (places roster.Places) {
	places.InService = func(q roster.Process) bool { return slices.Contains(p.world.InService, q.Addr) }
	isCrossed := func(w *World) bool { return w != nil && (w.TwoSites || w.referee.westWasLost) }
	if isCrossed(p.world.ward) {
		places.InFirstZone = func(q roster.Process) bool { return isWestern(q) && q.Slot != roster.SixthSlot }
	} else if isCrossed(p.world) {
		places.InFirstZone = func(q roster.Process) bool { return !isWestern(q) }
	}
	return places
}

// sawStored goes by the message's sender, since the process may have given that incarnation up in the same turn.
func (r *referee) sawStored(by roster.Incarnation, term, index uint64) {
	if at := (termOfEra{by.Era, term}); by.Slot >= easternSlots {
		r.storedWest[at] = max(r.storedWest[at], index)
	}
}

// checkFarBase requires that a western voter has synced a note's base. A follower says so, and a leader's disk shows it.
func (r *referee) checkFarBase(p *Process, base witness.Position) {
	if !r.world.TwoSites || r.westWasLost {
		return
	}
	term := termOfEra{base.Founding.Era, base.Term}
	stored := r.storedWest[term] >= base.Index
	if leader := r.leaders[term]; !stored && leader.Slot >= easternSlots {
		stored = bytes.Contains(r.keys[r.started[leader]].synced, r.entries[entryOfEra{base.Founding.Era, base.Index}].data)
	}
	r.require(stored, "near-base", "%v notes %v as its base, which no western voter has stored", p, base)
}

// checkAttested requires that a log which its voters attest has all that its era had shown when the survey began.
func (r *referee) checkAttested(survey *orders.Plan, shown map[uint64]witness.Position) {
	if survey.Attested {
		last, at := survey.Slots[survey.Winner].Last, shown[survey.Lineage[len(survey.Lineage)-1].Era]
		r.require(last.Compare(storage.EntryID{Term: at.Term, Index: at.Index}) >= 0, "false-attestation", "a log that ends at %v is attested, and %v has been shown", last, at)
	}
}

// awaitsFarDisk reports whether p is western, and its leader would refuse it, but for want of a far voter can get no receipt for that.
func (w *World) awaitsFarDisk(p *Process) bool {
	leader := w.Leader()
	return leader != nil && leader.Status().SecondSite == voter.LacksFarVoter && isWestern(p.self) && !p.Seated() &&
		(p.keptOut() || slices.ContainsFunc(leader.Status().RefusedCopies, func(c voter.RefusedCopy) bool { return c.Boot == p.self.Boot }))
}

// lacksFarDisks reports whether that is so of every western process. The group then rests until an operator replaces one.
func (w *World) lacksFarDisks() bool {
	return !slices.ContainsFunc(w.processes, func(p *Process) bool { return isWestern(p.self) && !w.awaitsFarDisk(p) })
}

// awaitsVouching reports whether p waits for the first zone, where a witness's voter is on an empty disk beside which no group has served. That takes a recover.
func (w *World) awaitsVouching(p *Process) bool {
	return slices.Contains(p.Status().Doubts, evidence.FirstZoneSilent) && slices.ContainsFunc(w.Witnesses, w.needsUnvouched)
}

// needsUnvouched reports whether the east lacks three disks, one of them a witness's, if that witness's unvouched voters are left out.
func (w *World) needsUnvouched(x *Witness) bool {
	vouched, unvouched, sound := 0, 0, 0
	for slot, s := range x.Roster().Seats.All() {
		if s.Voter.Unvouched {
			unvouched++
		} else if slot >= easternSlots && slot != roster.SixthSlot {
			vouched++
		}
	}
	for slot := range easternSlots {
		if w.Sound(slot) {
			sound++
		}
	}
	return unvouched > 0 && (vouched == 0 || vouched+sound < 3)
}
