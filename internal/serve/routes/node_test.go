package routes

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/lab/tier"
)

// The times in this file are on a fake clock, so they are exact and repeatable.

const fullFleet, grownFleet = 400, 410 // groups: 2,000 voters, and 50 more

func newFullFleet(t *testing.T) *fakeFleet {
	if tier.Quick() {
		t.Skip("slow under the race detector, which has nothing to find in one goroutine")
	}
	return newFakeFleet(fullFleet)
}

// await runs the fleet until the given share of voters knows all of want.
func await(t *testing.T, f *fakeFleet, share float64, limit time.Duration, want ...groupRoute) {
	t.Helper()
	began := f.now
	for f.knowing(want...) < share {
		if f.now-began >= limit {
			t.Fatalf("after %v, %.4f of the voters know; want %v", limit, f.knowing(want...), share)
		}
		f.run(limit / 100)
	}
	t.Logf("%v of the voters knew %v later; %d datagrams so far", share, f.now-began, f.datagrams)
}

func TestAFleetAsConfiguredHasNoNews(t *testing.T) {
	f := newFullFleet(t)
	for _, r := range f.defaults {
		f.publish(elected(r, 1))
	}
	const period = 6 * maxRepairGap
	f.run(period)
	t.Logf("%.0f datagrams a second", float64(f.datagrams)/period.Seconds())
	if most := len(f.voters) * 7; f.datagrams > most {
		t.Errorf("%d datagrams in %v; want one digest a voter every %v", f.datagrams, period, maxRepairGap)
	}
}

func TestOneElectionReachesEveryoneAtOnce(t *testing.T) {
	f := newFullFleet(t)
	r := elected(f.defaults[7], 2)
	f.publish(r)
	await(t, f, 1, rumourGap, groupRoute{7, &r})
	f.run(time.Second)
	if most := len(f.voters) * (fanout + 1); f.datagrams > most {
		t.Errorf("%d datagrams; want at most %d", f.datagrams, most)
	}
}

func TestAWaveOfElectionsWhileAFifthOfTheFleetIsDown(t *testing.T) {
	for _, loss := range []float64{0, 0.05} {
		t.Run(fmt.Sprint("loss=", loss), func(t *testing.T) {
			f := newFullFleet(t)
			f.loss = loss
			var want []groupRoute
			for g, r := range f.defaults {
				f.stop(r.LeaderAddr())
				r = elected(r, 2)
				want = append(want, groupRoute{g, &r})
				f.after(time.Duration(f.random.Int64N(int64(time.Second))), func() { f.publish(r) })
			}
			f.run(time.Second)
			await(t, f, 0.95, 2*time.Second, want...)
			await(t, f, 1, 4*maxRepairGap, want...)
		})
	}
}

func TestLeadershipReturningToItsDefaultTravelsToo(t *testing.T) {
	f := newFakeFleet(20)
	for term := uint64(2); term <= slots+1; term++ {
		r := elected(f.defaults[3], term)
		f.publish(r)
		await(t, f, 1, 2*time.Second, groupRoute{3, &r})
	}
}

// The preferred leader has nothing to say, until a deposed one is heard from.
func TestLateNewsFromADeposedLeaderIsCorrected(t *testing.T) {
	f := newFakeFleet(20)
	current := elected(f.defaults[3], slots+1)
	f.publish(current)
	f.publish(elected(f.defaults[3], 2))
	f.run(2 * time.Second)
	await(t, f, 1, 0, groupRoute{3, &current})
}

func TestLeadersOverruleRoutesFromAnotherFleetWithTheSameKey(t *testing.T) {
	f := newFakeFleet(20)
	var forged message
	for g, r := range f.defaults {
		f.publish(elected(r, 1))
		r.Stamp = Stamp{Era: 1 << 60, Term: 1 << 60}
		for slot := range slots {
			r.Members[slot] = "elsewhere:7000"
		}
		forged.routes = append(forged.routes, groupRoute{g, &r})
	}
	for _, r := range f.defaults {
		for _, addr := range r.Members {
			f.voters[addr].receive(f.now, forged)
			f.work(f.voters[addr])
		}
	}
	f.run(time.Minute)
	for addr, v := range f.voters {
		for g, listed := range v.current.listed {
			if !listed.samePlaces(&f.defaults[g]) {
				t.Fatalf("%s still sends group %d's clients to %s", addr, g, listed.LeaderAddr())
			}
		}
	}
}

func TestARestartedVoterCatchesUpQuickly(t *testing.T) {
	f := newFakeFleet(200)
	var want []groupRoute
	for g, r := range f.defaults {
		r = elected(r, 2)
		want = append(want, groupRoute{g, &r})
		f.publish(r)
	}
	await(t, f, 1, 2*time.Second, want...)
	f.run(time.Second)
	f.start(5, 0, f.defaults[5].Members[0])
	await(t, f, 1, 2*minRepairGap, want...)
}

func TestRepairMendsAPartition(t *testing.T) {
	f := newFakeFleet(40)
	f.cut = func(from, to *fakeVoter) bool { return (from.Group < 20) != (to.Group < 20) }
	left, right := elected(f.defaults[0], 2), elected(f.defaults[39], 2)
	f.publish(left)
	f.publish(right)
	f.run(time.Minute)
	f.cut = nil
	await(t, f, 1, maxRepairGap, groupRoute{0, &left}, groupRoute{39, &right})
}

func TestRumoursFollowAVoterThatHasMoved(t *testing.T) {
	f := newFakeFleet(40)
	moved := elected(f.defaults[9], 1)
	moved.Members[0] = f.move(9, 0).Addr
	f.publish(moved)
	f.run(time.Minute)
	r := elected(f.defaults[30], 2)
	f.publish(r)
	await(t, f, 1, rumourGap, groupRoute{9, &moved}, groupRoute{30, &r})
}

func TestFiveMovedProcessesFindEachOther(t *testing.T) {
	for _, groups := range []int{2, 3, 40} {
		f := newFakeFleet(groups)
		f.stop(f.defaults[0].Members[0]) // one of its rendezvous
		var five []*fakeVoter
		for slot := range slots {
			five = append(five, f.move(groups-1, slot))
		}
		f.run(time.Second)
		for _, v := range five {
			for _, other := range five {
				if slices.Contains(v.found, other.Addr) != (v != other) {
					t.Errorf("%d groups: %s found %v", groups, v.Addr, v.found)
				}
			}
		}
	}
}

func TestAProcessThatStayedFindsOneThatMoved(t *testing.T) {
	f := newFakeFleet(10)
	stayed, moved := f.voters[f.defaults[4].Members[0]], f.move(4, 1)
	stayed.seek(f.now, true)
	f.run(2 * maxRepairGap)
	if !slices.Contains(stayed.found, moved.Addr) {
		t.Errorf("found %v; want %s", stayed.found, moved.Addr)
	}
}

func TestVisitorsAreBoundedAndForgotten(t *testing.T) {
	n := newNode(Config{Layout: Layout{Defaults: testDefaults(3, 7000)}}, rand.New(rand.NewPCG(1, 1)), 0)
	for i := range 10 * maxVisitors {
		n.introduce(0, groupAddr{1, fmt.Sprint("host:", i)})
	}
	if len(n.visitors) != maxVisitors {
		t.Errorf("%d visitors; want %d", len(n.visitors), maxVisitors)
	}
	if seen := n.introduce(0, groupAddr{2, "host:1"}); len(seen) > 0 {
		t.Errorf("introduced another group's processes: %v", seen)
	}
	if seen := n.introduce(visitorLife+1, groupAddr{1, "host:1"}); len(seen) > 0 {
		t.Errorf("still remembered: %v", seen)
	}
}

func TestTheGreatestStampWinsInAnyOrder(t *testing.T) {
	defaults := testDefaults(2, 7000)
	ascending := []Route{
		{Stamp: Stamp{Era: 1, Term: 9, Roster: 9}, Leader: 4},
		{Stamp: Stamp{Era: 2, Term: 2, Roster: 8}, Leader: 3},
		{Stamp: Stamp{Era: 2, Term: 3, Roster: 1}, Leader: 2},
		{Stamp: Stamp{Era: 2, Term: 3, Roster: 2}, Leader: 0},
		{Stamp: Stamp{Era: 2, Term: 3, Roster: 2}, Leader: 1},
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		n := newNode(Config{Layout: Layout{Defaults: defaults}}, random, 0)
		before, best := n.snapshot(), -1
		for _, i := range random.Perm(len(ascending)) {
			last := n.snapshot()
			n.learn(groupRoute{1, &ascending[i]})
			if changed := n.snapshot().Version != last.Version; changed != (i > best) {
				t.Fatalf("route %d after route %d: version changed is %v", i, best, changed)
			}
			best = max(best, i)
		}
		if got := n.current.listed[1]; got != &ascending[best] || n.sums[1] != checksum(1, got) {
			t.Fatalf("ended with %+v, sum %x", got, n.sums[1])
		}
		if *before.listed[1] != defaults[1] {
			t.Fatal("a map changed after it was handed out")
		}
	}
}
