package moves_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// gather checks and carries out a move of some hash slots, as `muster move` does.
func gather(ctx context.Context, m *moves.Mover, target int, hashSlots ...keyspace.Range) error {
	plan, err := m.NewPlan(ctx, 0, func(owners keyspace.Map) []keyspace.Transfer { return owners.Gather(target, hashSlots) })
	if err == nil {
		_, err = moves.CheckMoves(ctx, m.Client, plan, false)
	}
	if err == nil {
		err = m.Run(ctx, plan)
	}
	return err
}

var aFew = keyspace.Range{Last: 99}

// These groups take 90 ms over an order. That keeps up with the lower rate, and not with the higher.
func TestOrdersAreSmallAndOneAtATimeInEachGroup(t *testing.T) {
	for rate, largest := range map[int64]int{256 << 10: moves.OrderBytes, 1 << 30: 4 * moves.OrderBytes} {
		admintest.WithFleet(t, 3, func(f *admintest.Fleet, m *moves.Mover) {
			m.Rate = rate
			require.NoError(t, gather(f.T.Context(), m, 1, aFew, keyspace.Range{First: 16000, Last: 16099}))
			most := 0
			for _, move := range f.Orders {
				most = max(most, keyspace.Count(move.HashSlots)*admintest.HashSlotBytes)
			}
			if most != largest {
				t.Errorf("[small] at %d bytes a second the largest order moves %d bytes, want %d", rate, most, largest)
			}
			if got := f.Owners.Moved(); keyspace.Count(got) != 200 {
				t.Errorf("the fleet has moved %v", got)
			}
		})
	}
}

func TestAMoveIsNotFinishedUntilItsSourceHasDroppedTheParcel(t *testing.T) {
	admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
		f.Stuck = true
		if err := gather(f.T.Context(), m, 1, aFew); err == nil || len(f.Orders) != 1 || m.Finish(f.T.Context()) == nil {
			t.Fatalf("[finished] after %d orders it says %v", len(f.Orders), err)
		}
		f.Stuck = false
		require.NoError(t, m.Finish(f.T.Context()))
	})
}

func TestWhatWouldLeaveAMoveStuckIsRefusedBeforeAnyOrder(t *testing.T) {
	for want, edit := range map[string]func(*adminapi.Status) bool{
		"must be healthy": func(s *adminapi.Status) bool { return s.Group != 1 || s.Slot != 4 },
		"too little room": func(s *adminapi.Status) bool {
			s.StoreLimit = (s.StoreBytes + 50*admintest.HashSlotBytes) * 100 / moves.FullAt
			return true
		},
		"muster apply": func(s *adminapi.Status) bool { s.Layout = "older"; return true },
	} {
		admintest.WithFleet(t, 3, func(f *admintest.Fleet, m *moves.Mover) {
			f.Edit = edit
			if err := gather(f.T.Context(), m, 1, aFew); err == nil || !strings.Contains(err.Error(), want) || len(f.Orders) > 0 {
				t.Errorf("[refused] after %d orders it says %v; want %q", len(f.Orders), err, want)
			}
		})
	}
}

func TestAMoveThatCannotBeginKeepsNoOtherCommandFromTheLock(t *testing.T) {
	admintest.WithFleet(t, 3, func(f *admintest.Fleet, m *moves.Mover) {
		f.Edit = func(s *adminapi.Status) bool { return s.Group != 1 || s.Slot != 4 }
		unlock, err := f.Config.Lock(f.T.Context(), "move")
		require.NoError(t, err)
		go func() {
			defer unlock()
			_ = gather(f.T.Context(), m, 1, aFew)
		}()
		unlockRecover, err := f.Config.LockForRecover(f.T.Context(), "recover")
		require.NoError(t, err)
		unlockRecover()
	})
}

func TestNothingMovesWhileTwoGroupsRecordsClaimAHashSlot(t *testing.T) {
	admintest.WithFleet(t, 3, func(f *admintest.Fleet, m *moves.Mover) {
		f.EditRecord = func(o *keyspace.Ownership) {
			if o.Group == 2 {
				o.Map = o.Map.With(keyspace.Range{Group: 2, Epoch: 2})
			}
		}
		if err := gather(f.T.Context(), m, 1, aFew); err == nil || !strings.Contains(err.Error(), "records disagree") || len(f.Orders) > 0 {
			t.Errorf("[refused] after %d orders it says %v", len(f.Orders), err)
		}
	})
}

func TestATargetThatFillsUpIsGivenNoMore(t *testing.T) {
	admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
		f.Edit = func(s *adminapi.Status) bool {
			if len(f.Orders) > 0 {
				s.StoreBytes = max(s.StoreBytes, int64(s.Group)*s.StoreLimit)
			}
			return true
		}
		if err := gather(f.T.Context(), m, 1, keyspace.Range{Last: 999}); !errors.Is(err, moves.ErrNoRoom) {
			t.Errorf("[refused] after %d orders it says %v", len(f.Orders), err)
		}
	})
}

func TestAGroupThatOwnsHashSlotsIsNotRetired(t *testing.T) {
	admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
		f.EditRecord = func(o *keyspace.Ownership) { o.Bar = keyspace.Bar{Serial: 1, From: 1} }
		census := m.Census(f.T.Context())
		plan, err := moves.PlanFrom(census, 1, func(keyspace.Map) []keyspace.Transfer { return nil })
		require.NoError(t, err)
		if steps, err := plan.Next(census, moves.Reports{}); err != nil || len(steps) != 1 || steps[0].Close != nil {
			t.Errorf("[retired] the next steps are %+v, %v", steps, err)
		}
	})
}

func TestTheRepliesThatAGroupKeepsDoNotSlowItsEmptying(t *testing.T) {
	admintest.WithFleet(t, 20, func(f *admintest.Fleet, m *moves.Mover) {
		const replies = 4 << 20
		f.Edit = func(s *adminapi.Status) bool { s.StoreBytes, s.ReplyBytes = s.StoreBytes+replies, replies; return true }
		all := f.Owners.RangesOf(0)
		require.NoError(t, gather(f.T.Context(), m, 1, all...))
		if want := (keyspace.Count(all)*admintest.HashSlotBytes + replies) / moves.OrderBytes; len(f.Orders) > want+2 {
			t.Errorf("it took %d orders, and %d would do", len(f.Orders), want)
		}
	})
}

func TestTheEventsAndSpareMemoryThatAGroupKeepsDoNotSlowItsEmptying(t *testing.T) {
	admintest.WithFleet(t, 20, func(f *admintest.Fleet, m *moves.Mover) {
		const kept = 4 << 20
		f.Edit = func(s *adminapi.Status) bool { s.StoreBytes += kept; return true }
		all := f.Owners.RangesOf(0)
		require.NoError(t, gather(f.T.Context(), m, 1, all...))
		if want := (keyspace.Count(all)*admintest.HashSlotBytes + kept) / moves.OrderBytes; len(f.Orders) > want+2 {
			t.Errorf("it took %d orders, and %d would do", len(f.Orders), want)
		}
	})
}

func TestOneHotHashSlotDoesNotShrinkTheOrdersForTheOthers(t *testing.T) {
	admintest.WithFleet(t, 20, func(f *admintest.Fleet, m *moves.Mover) {
		const hot = 16 << 20
		all := f.Owners.RangesOf(0)
		f.Bytes = map[int]int64{all[0].Last: hot}
		f.Edit = func(s *adminapi.Status) bool { s.StoreBytes += hot; return true }
		require.NoError(t, gather(f.T.Context(), m, 1, all...))
		if want := keyspace.Count(all)*admintest.HashSlotBytes/moves.OrderBytes + 1; len(f.Orders) > want+2 {
			t.Errorf("it took %d orders, and %d would do", len(f.Orders), want)
		}
		if n := keyspace.Count(f.Orders[len(f.Orders)-1].HashSlots); n != 1 {
			t.Errorf("%d hash slots were frozen while the hot one moved", n)
		}
	})
}

func TestStatusTellsOfAParcelThatIsHeld(t *testing.T) {
	admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
		move, err := keyspace.NewMove(f.Config.Name, f.Owners, 1, aFew)
		require.NoError(t, err)
		f.Edit = func(s *adminapi.Status) bool {
			if s.Group == 0 {
				s.Moves = []voter.MoveStatus{{Move: move, Stage: keyspace.Frozen, Held: true, Seconds: 60, Reason: "the reason"}}
			}
			return true
		}
		r, err := health.Inspect(f.T.Context(), m.Client)
		require.NoError(t, err)
		told := fmt.Sprint(r.Problems)
		if len(r.Moves) != 1 || r.Moves[0].Stage != "held" || !strings.Contains(told, "though its target serves them") || !strings.Contains(told, "the reason") {
			t.Errorf("it has the moves %v, and the problems %s", r.Moves, told)
		}
	})
}

func TestALongLingerGivesWayToARecover(t *testing.T) {
	admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
		ctx := f.T.Context()
		unlock, err := f.Config.Lock(ctx, "resize")
		require.NoError(f.T, err)
		require.NoError(f.T, m.Linger(ctx, time.Minute))
		ended := make(chan error, 1)
		go func() {
			defer unlock()
			ended <- m.Linger(ctx, time.Hour)
		}()
		time.Sleep(time.Minute)
		unlockRecover, err := f.Config.LockForRecover(ctx, "recover")
		if gaveWay := <-ended; err != nil || gaveWay == nil {
			f.T.Fatalf("the recover got %v, and the resize %v", err, gaveWay)
		}
		unlockRecover()
	})
}

func TestAHostsRemovalSaysHowToFormAWitnessThatAGrowHasAdded(t *testing.T) {
	admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
		f.Edit = func(s *adminapi.Status) bool {
			if s.Group == witness.Group(1) {
				s.State, s.Role, s.Era, s.Roster = voter.Unformed, voter.NoRole, 0, nil
			}
			return true
		}
		if err := moves.CheckVacant(f.T.Context(), m.Client, "gone"); !strings.Contains(fmt.Sprint(err), "witness 1 has yet to be formed") {
			f.T.Errorf("got %v", err)
		}
	})
}
