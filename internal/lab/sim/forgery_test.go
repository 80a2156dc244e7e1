//go:build full

package sim

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/datadir"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/storage"
)

// ballotFor returns a well-formed ballot of one real process and four invented ones.
func ballotFor(p *Process, term uint64) evidence.Ballot {
	b := evidence.Ballot{Term: term}
	for slot, seat := range newThief(0, 1, p).roster.Seats.All() {
		b.Promisers[slot] = seat.Voter.Process
	}
	return b
}

func TestOneCertificateCannotUseUpTheTerms(t *testing.T) {
	for name, term := range map[string]func(*World) uint64{
		"the last term": func(*World) uint64 { return math.MaxUint64 },
		"the ceiling":   func(w *World) uint64 { return evidence.TermCeiling(epoch.Add(w.now)) },
	} {
		variant(t, name, func(w *World) {
			a, b, c, d, e := serving(w)
			kept := save(w, "session")
			w.Excuse()
			surveys := w.Catch(is[message.Survey])
			restart(&a, &b, &c, &d, &e)
			w.Run(second)
			for _, p := range w.Processes() {
				newThief((p.Slot+1)%roster.DataSlots, 1).tell(p, &message.Prepare{Ballot: ballotFor(p, term(w))})
			}
			w.Run(second)
			surveys.Lift()
			if !w.Within(30*second, a.Ready) {
				recoverGroup(w, a)
			}
			seated(w, a, b, c, d, e)
			restart(&a, &b, &c, &d, &e) // and from then on it needs no operator
			seated(w, a, b, c, d, e)
			kept()
		})
	}
}

// A thief that answers the operator's survey makes the plan, and so chooses the term that the operator signs.
func TestAnOrderThatAThiefPlannedCannotUseUpTheTerms(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		kept := save(w, "session")
		surveys := w.Catch(is[message.Survey])
		restart(&a, &b, &c, &d, &e)
		w.Run(second)
		for _, p := range w.Processes() {
			order := orders.Order{Kind: orders.Recover, Fleet: fleetName, Ballot: ballotFor(p, evidence.ImpossibleTerm-100)}
			order.Sign(operatorKey)
			newThief((p.Slot+1)%roster.DataSlots, 1).tell(p, &message.Prepare{Ballot: order.Ballot, Order: &order})
		}
		w.Run(second)
		surveys.Lift()
		seated(w, a, b, c, d, e)
		kept()
	})
}

// Such a manifest is on the disk of any voter that a thief reached before this build.
func TestABallotThatAnOlderBuildStoredUncheckedIsIgnored(t *testing.T) {
	for name, spoil := range map[string]func(*evidence.Ballot){
		"no such slot":  func(b *evidence.Ballot) { b.Promisers[3].Slot = roster.DataSlots },
		"the last term": func(b *evidence.Ballot) { b.Term = math.MaxUint64 },
	} {
		variant(t, name, func(w *World) {
			a, b, c, d, e := serving(w)
			kept, ballot := save(w, "session"), ballotFor(a, w.Leader().Status().Term+10)
			spoil(&ballot)
			kill(a, b, c, d, e)
			disk := w.disk.Mount(func(memfs.Op, string) error { return nil })
			dir := storage.Open(disk, a.Dir.path, storage.Identity{Fleet: fleetName, Slot: a.Slot}, rand.NewChaCha8([32]byte{}))
			own, err := dir.Begin(binfmt.JSON(datadir.Manifest{Term: ballot.Term, Seals: []roster.Seal{{1}}, Ballot: &ballot}))
			w.Require("the manifest is written", err == nil)
			own.Close()
			restart(&a, &b, &c, &d, &e)
			seated(w, a, b, c, d, e)
			kept()
		})
	}
}

// A process outside a roll call must not be able to choose its founder, who might lack saved writes.
func TestOneCertificateCannotBeginAnHonestRollCallsEra(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		begins := w.Catch(is[message.BeginEra])
		onlyCoordinator(w, b.Slot)
		restart(&a, &b, &c, &d, &e)
		w.Await("a founder is chosen", func() bool { return len(begins.Caught) > 0 })
		forged := *begins.Caught[0].Body.(*message.BeginEra)
		forged.Founder, forged.Last = e.self.Boot, storage.EntryID{}
		newThief(1, 1).tell(e, &forged)
		w.Throughout(50*ms, "it founds nothing", func() bool { return e.live == roster.Incarnation{} })
		w.traps = nil
	})
}

// FuzzAThiefsMessages has the holder of one certificate overhear a group that is formed, hands slots over and restarts.
// It sends altered copies of what it hears, so they have the nonces and terms that take them deep into the receiver.
// It may well mislead a group that has lost its majority, so only a panic or a broken invariant counts.
func FuzzAThiefsMessages(f *testing.F) {
	for seed := range 8 * scriptSeeds() {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		var thief forger
		_, err := Play(Options{Seed: seed}, func(w *World) {
			a, b, c, d, e := serving(w)
			w.Excuse()
			thief = forger{w: w, self: newThief(w.rng.IntN(roster.DataSlots), 1).Process, often: pick(w.rng, 0.02, 0.1, 0.5)}
			w.Catch(thief.overhear)
			all := []**Process{&a, &b, &c, &d, &e}
			for range 4 {
				restart(all[pick(w.rng, 0, 0, 2, 4, 4):]...)
				w.Run(w.rng.span(100*ms, second, 4*second))
				for _, p := range w.Processes() {
					if p.up() {
						p.Status()
					}
				}
			}
		})
		if v, ok := errors.AsType[*Violation](err); ok && (v.Check == "panic" && !inReferee.MatchString(v.Detail) || v.Check == "invariant" && !thief.founded) {
			t.Fatalf("seed %d: %v", seed, v)
		}
	})
}

// inReferee matches a panic of the simulator's own referee, which knows nothing of a voter that a thief has invented.
var inReferee = regexp.MustCompile(`\npanic\(.*\n.*\n.*/sim\.\(\*referee\)`)

type forger struct {
	w     *World
	self  roster.Process
	often float64
	// founded means that it has forged a snapshot as a seated voter, and so may have given each voter another roster.
	founded bool
}

func (f *forger) overhear(p Packet) (caught bool) {
	if rng := f.w.rng; rng.chance(f.often) && (!is[message.Raft](p) || rng.chance(0.05)) || is[message.Chunk](p) {
		for range 1 + rng.IntN(4) {
			f.forge(p)
		}
	}
	return false
}

func (f *forger) forge(p Packet) {
	rng := f.w.rng
	m, err := message.Parse(message.Append(nil, p.Message), roster.Five) // a deep copy
	if err != nil {
		panic(fmt.Sprintf("a voter has sent a %T that does not parse: %v", p.Body, err))
	}
	from := f.self
	from.Boot[2] = byte(rng.IntN(3))
	if p.From.Slot == from.Slot && (m.Sender == roster.Incarnation{} || is[message.Chunk](p) && m.Body.(*message.Chunk).Head != nil) && rng.chance(0.5) {
		from = p.Message.From // it is that slot's process, and lies in all but the log
		f.founded = f.founded || is[message.Chunk](p)
	}
	// It poses as the slot's own process, and then changes a few values.
	var byDepth [][]reflect.Value // or nearly all changes would be deep inside a roster
	walk(reflect.ValueOf(&m), 0, func(v reflect.Value, depth int) {
		if q, ok := v.Interface().(roster.Process); ok && q.Slot == from.Slot && rng.chance(0.5) {
			v.Set(reflect.ValueOf(from))
		}
		for len(byDepth) <= depth {
			byDepth = append(byDepth, nil)
		}
		byDepth[depth] = append(byDepth[depth], v)
	})
	for range pick(rng, 0, 1, 1, 2, 4, 12) {
		if values := pick(rng, byDepth[2:]...); len(values) > 0 {
			f.alter(pick(rng, values...))
		}
	}
	if raft, ok := m.Body.(*message.Raft); ok && raft.Message == nil {
		return
	}
	m, err = message.Parse(message.Append(nil, m), roster.Five)
	if err == nil {
		m.From = from
		Packet{To: pick(rng, p.To, p.To, p.From, pick(rng, f.w.processes...)), Message: m}.deliver()
	}
}

// walk visits every value that can be set.
func walk(v reflect.Value, depth int, visit func(reflect.Value, int)) {
	if v.CanSet() && v.Kind() != reflect.Interface {
		visit(v, depth)
	}
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		if !v.IsNil() {
			walk(v.Elem(), depth+1, visit)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).IsExported() {
				walk(v.Field(i), depth+1, visit)
			}
		}
	case reflect.Slice, reflect.Array:
		for i := 0; i < v.Len() && (i == 0 || v.Type().Elem().Kind() != reflect.Uint8); i++ {
			walk(v.Index(i), depth+1, visit)
		}
	}
}

func (f *forger) alter(v reflect.Value) {
	switch rng := f.w.rng; {
	case v.CanInt():
		v.SetInt(pick(rng, -1, 0, 1, 4, 5, v.Int()+1, v.Int()-1, int64(time.Hour), math.MaxInt64, math.MinInt64))
	case v.CanUint():
		v.SetUint(pick(rng, 0, 1, v.Uint()+1, v.Uint()-1, v.Uint()+1000, 1<<61, 1<<62, math.MaxUint64))
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.String:
		v.SetString(pick(rng, "", "?", ":", strings.Repeat("x", 250), strings.Repeat("<", 250), strings.Repeat("x", 1<<16)))
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() != reflect.Pointer && rng.chance(0.5):
		v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
	case v.Kind() == reflect.Pointer && v.IsNil():
		v.Set(reflect.New(v.Type().Elem()))
	default:
		v.SetZero()
	}
}

// An older build took any term. Clocks that are a century ahead stand in for it, until the group has begun an era in the thief's term.
func TestALogWithATermAboveTheCeilingIsRefusedByName(t *testing.T) {
	trialScenario(t, func(w *World) {
		w.Be(LoneWitness)
		const century = 100 * 365 * 24 * time.Hour
		a, b, c, d, e := serving(w)
		w.Excuse()
		surveys := w.Catch(is[message.Survey])
		restart(&a, &b, &c, &d, &e)
		w.Run(second)
		term := evidence.TermCeiling(epoch.Add(century / 2))
		for _, p := range w.Processes() {
			p.clock.wall = century
			newThief((p.Slot+1)%roster.DataSlots, 1).tell(p, &message.Prepare{Ballot: ballotFor(p, term)})
		}
		w.Run(second)
		surveys.Lift()
		if !w.Within(30*second, a.Ready) {
			recoverGroup(w, a)
		}
		seated(w, a, b, c, d, e)
		save(w, "session")
		w.Require("the log has the term", w.Leader().Status().Term > term)

		restart(&a, &b, &c, &d, &e)
		w.Require("the group does not serve", !w.Within(30*second, a.Ready))
		for _, p := range w.Processes() {
			w.Require("each voter says why, and what to do", strings.Contains(p.Status().Reason, "restore a backup into a new fleet"))
		}
	})
}
