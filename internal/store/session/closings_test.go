package session

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/binfmt"
)

// recoveriesInParcel returns the items by which a store's parcel tells of recoveries.
func recoveriesInParcel(s *Store) (news []Recovery) {
	m, sender := lowerHalf(), New()
	sender.recoveries = s.recoveries
	do(sender, *MoveOp(Freeze, m))
	for sender.Shipment(m, nil) == nil {
		sender.Advance(sender.Now() + time.Millisecond)
	}
	pieces, _ := sender.Shipment(m, nil).Pieces()
	for d := newDecoder(slices.Concat(pieces...)); d.More(); {
		if it := d.parcelItem(); it.kind == itemRecovery {
			news = append(news, it.recovery)
		}
	}
	return news
}

func unpackRecoveries(s *Store, news []Recovery) {
	var piece []byte
	for _, r := range news {
		piece = r.appendTo(binfmt.AppendNumbers(piece, itemRecovery))
	}
	s.unpackNext(&parcel{move: *lowerHalf(), pieces: [][]byte{piece}})
}

func repairOf(stores ...*Store) (news []Recovery) {
	for _, s := range stores {
		for _, r := range s.Unrepaired() {
			r.Repaired = true
			news = append(news, r)
		}
	}
	return news
}

func TestAParcelThatTellsOfAnEarlierRepairReopensNoGroup(t *testing.T) {
	for _, era := range []uint64{7, 9, greatestEra} {
		s, other := New(), New()
		for _, s := range []*Store{s, other} {
			do(s, *RecoveriesOp([]Recovery{{Era: era, Repaired: true}}))
		}
		do(s, *RecoveriesOp([]Recovery{{Era: 8}}))
		if unpackRecoveries(s, recoveriesInParcel(other)); !s.AliasesAreClosed() {
			t.Errorf("[alias] a group is open with no repair, after a parcel that tells of the repair of recovery %d", era)
		}
	}
}

// The source is rolled back to before its second recovery, so it gives the third the same number.
func TestARecoveryWithARepeatedNumberClosesItsParcelsTarget(t *testing.T) {
	source, target := New(), New()
	do(source, *RecoveriesOp([]Recovery{{Era: 1000, Repaired: true}}))
	old := reload(t, source)
	source.CloseAliases(0, 7, 1)
	do(target, *RecoveriesOp(repairOf(source)))
	old.CloseAliases(0, 8, 2)
	if unpackRecoveries(target, recoveriesInParcel(old)); !target.AliasesAreClosed() {
		t.Error("[alias] hash slots have escaped the repair by moving")
	}
}

func TestAParcelThatARepairHasOvertakenClosesNoGroup(t *testing.T) {
	source, target := New(), New()
	source.CloseAliases(0, 7, 1)
	late := recoveriesInParcel(source)
	do(target, *RecoveriesOp(repairOf(source)))
	if unpackRecoveries(target, late); target.AliasesAreClosed() {
		t.Errorf("it awaits %v", target.Unrepaired())
	}
}

// The model knows each real loss by a serial number, which no store sees. A group must be closed while its data has been
// touched by a loss, unless it has been told of a repair that began after that loss. Every message may come late, or twice.
func TestAGroupIsClosedUntilALaterRepairInAnyOrderOfNewsParcelsAndForgeries(t *testing.T) {
	const seeds, each = 1500, 150
	for first := uint64(0); first < seeds; first += each {
		t.Run(fmt.Sprint("from seed ", first), func(t *testing.T) {
			t.Parallel()
			playLossesAndRepairs(t, first, first+each)
		})
	}
}

func playLossesAndRepairs(t *testing.T, firstSeed, endSeed uint64) {
	type group struct {
		*Store
		touched    map[int]bool
		repairedTo int
	}
	for seed := firstSeed; seed < endSeed; seed++ {
		rng := rand.New(rand.NewPCG(seed, 0))
		groups := []*group{{New(), map[int]bool{}, 0}, {New(), map[int]bool{}, 0}, {New(), map[int]bool{}, 0}}
		var story []string
		var inFlight []func(to *group)
		var seen []Recovery // what a thief could have read
		losses := 0
		say := func(format string, args ...any) { story = append(story, fmt.Sprintf(format, args...)) }
		number := func() uint64 { return []uint64{1, 2, 3, 1<<61 + 1, greatestEra - 1, greatestEra}[rng.IntN(6)] }
		beginRepair := func() func(*group) {
			news, covers := repairOf(groups[0].Store, groups[1].Store, groups[2].Store), losses
			return func(to *group) {
				say("  is told %v", news)
				do(to.Store, *RecoveriesOp(news))
				to.repairedTo = max(to.repairedTo, covers)
			}
		}
		for range 30 {
			i := rng.IntN(len(groups))
			g := groups[i]
			say("group %d", i)
			switch step := rng.IntN(10); {
			case step == 0:
				losses++
				g.CloseAliases(i, number(), rng.Uint64())
				g.touched[losses] = true
				say("  is recovered")
			case step == 1:
				losses++
				news := RecoveriesOp([]Recovery{{Group: i, Era: number(), ID: rng.Uint64()}})
				do(g.Store, *news)
				g.touched[losses] = true
				say("  is recovered while it serves")
				inFlight = append(inFlight, func(*group) { do(g.Store, *news) })
			case step == 2:
				news, touched := recoveriesInParcel(g.Store), maps.Clone(g.touched)
				maps.DeleteFunc(touched, func(loss int, _ bool) bool { return loss <= g.repairedTo })
				inFlight = append(inFlight, func(to *group) {
					say("  unpacks %v", news)
					unpackRecoveries(to.Store, news)
					maps.Copy(to.touched, touched)
				})
			case step == 3:
				forged := Recovery{Group: rng.IntN(len(groups)), Era: number()}
				if len(seen) > 0 && rng.IntN(2) == 0 {
					forged = seen[rng.IntN(len(seen))]
				}
				forged.Repaired = rng.IntN(3) > 0
				say("  unpacks the forgery %v", forged)
				unpackRecoveries(g.Store, []Recovery{forged})
			case step == 4:
				inFlight = append(inFlight, beginRepair())
			case step == 5:
				loaded := reload(t, g.Store)
				if !bytes.Equal(snapshot(loaded), snapshot(g.Store)) || loaded.AliasesAreClosed() != g.AliasesAreClosed() {
					t.Fatalf("seed %d: a snapshot has changed a group", seed)
				}
				g.Store = loaded
			case step == 6: // it may later be rolled back to this, and recovered
				old, touched, repairedTo := reload(t, g.Store), maps.Clone(g.touched), g.repairedTo
				inFlight = append(inFlight, func(*group) {
					losses++
					*g = group{reload(t, old), maps.Clone(touched), repairedTo}
					g.CloseAliases(i, number(), rng.Uint64())
					g.touched[losses] = true
					say("  (group %d is rolled back, and recovered)", i)
				})
			case len(inFlight) > 0:
				inFlight[rng.IntN(len(inFlight))](g)
			}
			for i, g := range groups {
				seen = append(seen, g.Unrepaired()...)
				for loss := range g.touched {
					if loss > g.repairedTo && !g.AliasesAreClosed() {
						t.Fatalf("[alias] seed %d: group %d is open with no repair of loss %d:\n%s", seed, i, loss, strings.Join(story, "\n"))
					}
				}
			}
		}
		last := beginRepair()
		for _, g := range groups {
			if last(g); g.AliasesAreClosed() {
				t.Fatalf("seed %d: after an undisturbed repair a group awaits %v", seed, g.Unrepaired())
			}
		}
	}
}
