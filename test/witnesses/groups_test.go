//go:build full

package witnesses

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"example.com/muster/internal/lab/drill/drilltest"
	"example.com/muster/internal/protocol/voter"
	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/rig"
)

func TestARestoreOfAllTheDataLatches(t *testing.T) {
	t.Parallel()
	for _, groups := range []int{1, 2} {
		t.Run(fmt.Sprint(groups, " groups"), func(t *testing.T) {
			f := boot(t, groups)
			data := filepath.Join(f.Config.Dir, "data")
			powerCut := func(meanwhile func()) {
				rig.Kill(f.Processes()...)
				meanwhile()
				for _, voters := range slices.Concat(f.Witnesses, f.groups) {
					rig.RestartAll(voters)
				}
			}
			var backup string
			powerCut(func() { backup = f.Copy(data) })
			f.expectWhole()
			var latest string
			powerCut(func() { latest = f.Copy(data); f.Restore(data, backup) })
			f.expectLatched(slices.Concat(f.groups...))
			f.AwaitStatus("latched", "muster recover")

			powerCut(func() { f.Restore(data, latest) })
			f.expectWhole()
		})
	}
}

func TestARecoverFromOldDisksGoesOnWithGreaterFences(t *testing.T) {
	f := boot(t, 1)
	voters := f.groups[0]
	var backups []string
	for _, p := range voters {
		backups = append(backups, p.Backup())
	}
	var lost int64
	for _, key := range []string{f.save(0), f.save(0), f.save(0)} {
		lost = f.saved[key].Fence
		delete(f.saved, key)
	}
	rig.Kill(voters...)
	for slot, p := range voters {
		voters[slot] = f.Start(p.On(backups[slot]))
	}
	f.expectLatched(voters)
	f.mustRecover("--group=0")
	if fence := f.saved[f.save(0)].Fence; fence <= lost {
		t.Fatalf("fence %d follows fence %d", fence, lost)
	}
	f.expectWhole()
}

func TestThreeDisksRestartAGroup(t *testing.T) {
	f := boot(t, 1)
	voters := f.groups[0]
	drilltest.UnderLoad(t, f.Fleet, func() {
		// The preferred leader stays dark, so the last saved write may be on only one of the three.
		rig.Kill(voters...)
		rig.RestartAll(voters[2:])
		f.AwaitReady(voters[2:]...)
		f.expectServing(0)
		rig.RestartAll(voters[:2])
		f.expectWhole()
	})
}

func TestOtherGroupsOutagesDoNotMatter(t *testing.T) {
	f := boot(t, 2)
	f.withNoCallFailing([]int{0}, func(func()) { rig.Kill(f.groups[1]...) })
	rig.RestartAll(f.groups[0])
	f.AwaitReady(f.groups[0]...)
	f.expectServing(0)
	rig.RestartAll(f.groups[1])
	f.expectWhole()
}

// The last write is on A, B and C. An old copy of C then starts beside D and E. They may
// restart the group only if the write is still in the record's tail, from which they get it.
func TestAnOldCopyAndTwoLaggardsLatchOrHaveTheLastWrite(t *testing.T) {
	f := boot(t, 1)
	voters := f.groups[0]
	copyOfC := voters[2].Backup()
	rig.Kill(voters[3:]...)
	f.save(0)
	rig.Kill(voters...)
	voters[2] = f.Start(voters[2].On(copyOfC))
	rig.RestartAll(voters[3:])
	f.Await("they latch or serve", func() error {
		if voters[2].Ready() == nil {
			t.Log("they serve")
			f.expectServing(0)
			return nil
		}
		return rig.AreIn(rig.RecoveryRequired, voters[2:]...)()
	})
	rig.RestartAll(voters[:2])
	f.expectWhole()
}

func TestWithNoWitnessNothingIsAnsweredAndVotersStillRejoin(t *testing.T) {
	f := boot(t, 1)
	voters := f.groups[0]
	rig.Kill(f.Witnesses[0]...)
	noneAnswers := func() {
		for _, p := range voters {
			conn := redis.NewClient(&redis.Options{Addr: p.Addr(), MaxRetries: -1, DialerRetries: 1})
			wrote, read := conn.Set(t.Context(), "held", "v", 0).Err(), conn.Get(t.Context(), "held").Err()
			conn.Close()
			if wrote == nil || read == nil || read == redis.Nil {
				t.Fatalf("%v answered a write with %v, and a read with %v", p, wrote, read)
			}
		}
	}
	noneAnswers()
	f.AwaitStatus("0 of 1 group serving", "--witnesses-only")
	for slot := range voters {
		voters[slot] = voters[slot].Restart()
		f.Await("it is seated", func() error {
			if role := f.status(voters[slot]).Role; role != voter.Leader && role != voter.Follower {
				return fmt.Errorf("its role is %q", role)
			}
			return nil
		})
		noneAnswers()
	}
	f.StartWitnesses()
	f.expectWhole()
}

func TestGroupsWithNoLeaderAreRecoveredWithoutAWitnessThatIsGone(t *testing.T) {
	t.Parallel()
	for name, commands := range map[string][]string{"together": {"--all"}, "one by one": {"--group=0", "--group=1"}} {
		t.Run(name, func(t *testing.T) {
			f := boot(t, 2)
			rig.Kill(f.Processes()...)
			for _, voters := range slices.Concat(f.Witnesses[:1], f.groups) {
				rig.RestartAll(voters)
			}
			f.AwaitReady(f.Witnesses[0]...)
			for _, p := range slices.Concat(f.groups...) {
				f.Await("it waits for witness 1 alone", func() error { return rig.Says(fmt.Sprint(f.status(p).Evidence), "witnesses [1] do not answer") })
			}
			f.AwaitStatus("cannot restart until its witnesses answer", "--all --dead w1")
			for _, which := range commands {
				f.mustRecover(which, "--dead=w1")
			}
			f.expectServing(0)
			f.expectServing(1)
		})
	}
}
