//go:build full

package sim

import (
	"math/rand/v2"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/datadir"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/storage"
)

// recordBallots writes on a dead process's disk what promising each ballot would have left there.
func recordBallots(w *World, p *Process, ballots []evidence.Ballot) {
	disk := w.disk.Mount(func(memfs.Op, string) error { return nil })
	dir := storage.Open(disk, p.Dir.path, storage.Identity{Fleet: fleetName, Slot: p.Slot}, rand.NewChaCha8([32]byte{}))
	for _, b := range ballots {
		own, err := dir.Begin(binfmt.JSON(datadir.Manifest{Term: b.Term, Seals: []roster.Seal{{1}}, Ballot: &b}))
		w.Require("the manifest is written", err == nil)
		own.Close()
	}
}

// failedRollCalls returns more ballots than a message holds, of processes that have died at the voters' addresses.
func failedRollCalls(w *World, voters ...*Process) []evidence.Ballot {
	ballots, term := make([]evidence.Ballot, 520), w.Leader().Status().Term
	for i := range ballots {
		ballots[i].Term = term + 1 + uint64(i)
		for _, p := range voters {
			ballots[i].Promisers[p.Slot] = p.self
			ballots[i].Promisers[p.Slot].Boot = roster.BootKey{1, byte(p.Slot), byte(i / 100)}
		}
	}
	return ballots
}

// A voter that is killed each time it loads its log, for want of memory, spoils a roll call every few seconds.
func TestHundredsOfFailedRollCallsNeedNoOperator(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		kept, ballots := save(w, "session"), failedRollCalls(w, a, b, c, d, e)
		kill(a, b, c, d, e)
		recordBallots(w, a, ballots)
		restart(&a, &b, &c, &d, &e)
		seated(w, a, b, c, d, e)
		kept()
	})
}

func TestABallotThatMayHaveAQuorumIsNotLostAmongHundreds(t *testing.T) {
	for name, place := range map[string]int{"the first": 0, "the last": 519} {
		variant(t, name, func(w *World) {
			a, b, c, d, e := serving(w)
			ballots := failedRollCalls(w, a, b, c, d, e)
			for slot := range roster.Five.Quorum() {
				ballots[place].Promisers[slot] = roster.Process{Slot: slot, Boot: roster.BootKey{2, byte(slot)}, Addr: "far:7000", Bound: "192.0.2.1:7000"}
			}
			kill(a, b, c, d, e)
			recordBallots(w, a, ballots)
			restart(&a, &b, &c, &d, &e)
			w.Throughout(10*second, "no era begins", func() bool { return a.live == roster.Incarnation{} })
			recoverGroup(w, a)
			seated(w, a, b, c, d, e)
		})
	}
}
