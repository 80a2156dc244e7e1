//go:build full

package main_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/store/keyspace"
)

// In these tests the key that ordered a move is replaced, or the move's target is retired.

// recordOrder writes in a folder's record that hash slots are to move, as a command does before it sends the order.
func (f *movingFleet) recordOrder(folder string, target int, hashSlots keyspace.Range) {
	config, err := fleet.Load(folder)
	must(f.t, err)
	record, err := config.Moves()
	must(f.t, err)
	m, err := keyspace.NewMove(config.Name, record.Finished, target, hashSlots)
	must(f.t, err)
	record.Unfinished = append(record.Unfinished, m)
	must(f.t, config.RecordMoves(record))
}

// twoThatFreezeAlone is a fleet in which one group can freeze hash slots while the other, which holds its marks, is down.
var twoThatFreezeAlone = rig.Options{Groups: 2, Settings: fleet.Settings{UnmarkedWrites: "allow"}}

// freezeTwoParcels has another operator freeze two runs of hash slots of group 0 for group 1, which it stops first.
func (f *movingFleet) freezeTwoParcels() {
	other := f.copyFolder()
	rig.Kill(f.voters[1]...)
	f.recordOrder(other, 1, keyspace.Range{Last: 2047})
	f.recordOrder(other, 1, keyspace.Range{First: 2048, Last: 4095})
	command := startDaemon(f.t, f.Fleet, "move", "--dir", other, "--finish")
	f.Await("both are frozen", func() error {
		frozen := slices.DeleteFunc(status(f.t, f.Fleet).Moves, func(m health.Move) bool { return m.Stage != keyspace.Frozen })
		if len(frozen) < 2 {
			return fmt.Errorf("these are: %v", frozen)
		}
		return nil
	})
	command.stop(syscall.SIGKILL)
}

func TestAMoveThatWasFrozenUnderAReplacedKeyFinishes(t *testing.T) {
	f := newMovingFleet(t, twoThatFreezeAlone)
	f.freezeTwoParcels()
	f.MustRun("rotate", "operator")

	// A record may join the moves of several parcels, and the leader that was given the new signatures may be lost.
	must(t, os.Remove(filepath.Join(f.Config.Dir, "moves.json")))
	f.recordOrder(f.Config.Dir, 1, keyspace.Range{Last: 4095})
	f.restart(func(*rig.Process) {}, 0, 1)
	f.awaitAll()
	f.MustRun("move", "--finish", "--timeout", f.Patience.String())
	f.awaitHealth()
	readCanaries(t, f.Fleet)
}

func TestAFrozenMoveThatOnlyAReplacedKeyProvesNeedsTheOperatorsWord(t *testing.T) {
	f := newMovingFleet(t, twoThatFreezeAlone)
	f.freezeTwoParcels()
	rig.Kill(f.voters[0]...)
	f.MustRun("rotate", "operator", "--unchecked")
	f.restart(func(*rig.Process) {}, 0, 1)
	f.awaitAll()
	f.MustFail("--trust-keys", "move", "--finish")
	f.MustRun("move", "--finish", "--trust-keys", filepath.Join(f.Config.Dir, fleet.ReplacedOperatorsPath))
	f.awaitHealth()
	readCanaries(t, f.Fleet)
}

func TestAFleetWhoseKeyAndRecordAreLostAfterAMoveCanBeBackedUp(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.awaitHealth()
	f.awaitStoredDeeds(0)
	must(t, os.Remove(filepath.Join(f.Config.Dir, "moves.json")), os.Remove(filepath.Join(f.Config.Dir, "operator", "operator.key")))
	f.MustRun("rotate", "operator")
	f.MustRun("move", "--finish")
	f.backUp()
}

func TestAnOrderThatWasNeverSentLapsesWhenItsTargetIsRetired(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	f.voters = append(f.voters, f.Enlarge(3)...)
	f.MustRun("form")
	unaware := f.copyFolder()
	f.MustRun("resize", "--groups", "2", "--linger", "0s")
	rig.Kill(f.voters[2]...)
	for _, folder := range []string{unaware, f.Config.Dir} {
		f.recordOrder(folder, 2, keyspace.Range{Last: 4095})
	}
	_, _ = f.Run("move", "--dir", unaware, "--finish", "--timeout", "2s")
	f.MustRun("move", "--finish")
	f.backUp()
	readCanaries(t, f.Fleet)
}
