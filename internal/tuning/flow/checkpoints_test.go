package flow

import (
	"slices"
	"testing"
)

// Eight groups start together, load a state of 1.5 GB, and then take the same writes.
func TestVotersThatGrowAlikeTakeTurns(t *testing.T) {
	const groups, slots, entry, full = 8, 5, 1 << 20, 1500 << 20
	limits := DefaultLimits()
	interval := int(limits.Checkpoint+full/2) / entry
	var all []int
	for group := range groups {
		var first []int
		for slot := range slots {
			c, l := NewCheckpoints(&limits, group, slot, slots), Load{Settled: true}
			var turns []int
			for step := range 100 * interval {
				c.Logged(entry-entryFraming, false)
				l.State = min(l.State+3*entry, full)
				if due := c.Review(l); due {
					c.Taken(0)
					turns = append(turns, step)
				}
			}
			turns = turns[2:]
			for i := 1; i < len(turns); i++ {
				if gap := turns[i] - turns[i-1]; gap < interval-1 || gap > interval+1 {
					t.Fatalf("slot %d of group %d waited %d steps, not %d", slot, group, gap, interval)
				}
			}
			first = append(first, turns[0]%interval)
		}
		slices.Sort(first)
		for i := 1; i < slots; i++ {
			if first[i]-first[i-1] < interval/slots-2 {
				t.Errorf("group %d has its turns at %v, of %d", group, first, interval)
			}
		}
		all = append(all, first...)
	}
	slices.Sort(all)
	for i := 1; i < len(all); i++ {
		if all[i]-all[i-1] < interval/len(all)/2 {
			t.Fatalf("the fleet has its turns at %v, of %d", all, interval)
		}
	}
}

func TestALogThatCostsMoreThanItsLengthGetsACheckpoint(t *testing.T) {
	limits := DefaultLimits()
	most := limits.Checkpoint + limits.Checkpoint/leeway
	for name, grow := range map[string]func(*Checkpoints, *Load){
		"by its work":  func(_ *Checkpoints, l *Load) { l.Work = most * replayPerByte },
		"by its files": func(_ *Checkpoints, l *Load) { l.Room = most },
		"by its work before a restart": func(c *Checkpoints, l *Load) {
			l.Work = most * replayPerByte
			c.Taken(l.Work)
			c.Kept(0)
			if due := c.Review(Load{Work: l.Work}); due {
				t.Error("a checkpoint comes before the older files have gone")
			}
		},
		"by its changes before a restart": func(c *Checkpoints, _ *Load) { c.Kept(2 * leastChanges) },
	} {
		c, l := NewCheckpoints(&limits, 0, 4, 5), Load{Settled: true}
		before := c.Review(l)
		grow(&c, &l)
		due := c.Review(l)
		c.Taken(l.Work)
		after := c.Review(Load{Work: l.Work, Settled: true})
		if before || !due || after {
			t.Errorf("%s: due at first %v, then %v, and after the checkpoint %v", name, before, due, after)
		}
	}
}

// Each process keeps the log of the last, and is killed late in its first checkpoint.
func TestKillsLateInCheckpointsLeaveRoomForASecondSnapshot(t *testing.T) {
	const state, progress, step = 1600 << 20, 0.85, 1 << 20
	const disk = 1<<30 + 3*state
	limits := DefaultLimits()
	l := Load{State: state, Room: state, Settled: true}
	for range 12 {
		c := NewCheckpoints(&limits, 0, 0, 5)
		if !c.MayKeep(l.Room+state, state) {
			continue // it is killed in its first snapshot, and has logged nothing
		}
		if !c.Review(l) {
			t.Fatalf("no checkpoint is due with a log of %d MiB", l.Room>>20)
		}
		c.Taken(0)
		for grown := int64(0); !c.Overruns(grown, state, progress); grown += step {
			l.Room += step
		}
	}
	if l.Room+2*state > disk {
		t.Errorf("a log of %d MiB leaves no room for a second snapshot", l.Room>>20)
	}
}

func TestAMassDeleteTakesBackNoRoomThatACheckpointHasGiven(t *testing.T) {
	const state, grown = 1600 << 20, 300 << 20
	limits := DefaultLimits()
	c := NewCheckpoints(&limits, 0, 0, 5)
	c.Review(Load{State: state, Room: state / 2, Settled: true})
	c.Taken(0)
	if before, after := c.Overruns(grown, state, 0.5), c.Overruns(grown, 0, 0.5); before || after {
		t.Errorf("writes are held before the delete: %v, and after it: %v", before, after)
	}
}

func TestAnOrdinaryRestartKeepsItsLog(t *testing.T) {
	limits := DefaultLimits()
	for _, state := range []int64{5 << 20, 200 << 20, 1600 << 20, 16 << 30} {
		c := NewCheckpoints(&limits, 0, 0, 5)
		interval := c.interval(Load{State: state})
		if longest := interval + interval/leeway + limits.Overrun; !c.MayKeep(state+longest, state) {
			t.Errorf("a log of %d MiB is not kept beside a state of %d MiB", longest>>20, state>>20)
		}
	}
}
