//go:build full

package main_test

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/keyspace"
)

// In these tests the key that ordered a move is replaced, or the move's target is retired.

// freezeTwoParcels freezes two runs of hash slots of group 0 for group 1, which it stops first.
func (f *movingFleet) freezeTwoParcels() {
	rig.Kill(f.voters[1]...)
	f.freeze(keyspace.Even(2), keyspace.Range{Last: 2047})
	f.freeze(keyspace.Even(2), keyspace.Range{First: 2048, Last: 4095})
}

func TestAMoveThatWasFrozenUnderAReplacedKeyFinishes(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	f.freezeTwoParcels()
	f.MustRun("rotate", "operator")

	// A record may join the moves of several parcels, and the leader that was given the new signatures may be lost.
	f.restart(func(*rig.Process) {}, 0, 1)
	f.awaitAll()
	f.MustRun("move", "--finish", "--timeout", f.Patience.String())
	f.awaitHealth()
	readCanaries(t, f.Fleet)
}

func TestAFrozenMoveFinishesThoughItsKeyWasReplacedWhileItsSourceWasDown(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	f.freezeTwoParcels()
	rig.Kill(f.voters[0]...)
	f.MustRun("rotate", "operator", "--unchecked")
	f.restart(func(*rig.Process) {}, 0, 1)
	f.awaitAll()
	awaitStatus(f.Fleet, "is stuck", "not signed")
	f.MustRun("move", "--finish")
	f.awaitHealth()
	readCanaries(t, f.Fleet)
}

func TestAFleetWhoseKeyIsLostAfterAMoveCanBeBackedUp(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.awaitHealth()
	must(t, os.Remove(filepath.Join(f.Config.Dir, "operator", "operator.key")))
	f.MustRun("rotate", "operator")
	f.MustRun("move", "--finish")
	f.backUp()
}

func TestAFolderThatMissedAShrinkMovesNothingToTheRetiredGroup(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	f.voters = append(f.voters, f.Enlarge(3)...)
	f.MustRun("form")
	unaware := f.copyFolder()
	f.MustRun("resize", "--groups", "2", "--linger", "0s")
	rig.Kill(f.voters[2]...)
	f.MustFail("group 2", "move", "--dir", unaware, "--hash-slots", "0-4095", "--to", "2")
	f.MustRun("move", "--finish")
	f.backUp()
	readCanaries(t, f.Fleet)
}

// A new key leaves the deed of a group that is down as a restore would that was killed before it had signed that.
func TestTheRepeatOfAFinishedRestoreSignsTheDeeds(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.awaitHealth()
	confirmed := f.planRestore(f.backUp())
	f.MustRun("restore", confirmed...)
	rig.Kill(f.voters[1]...)
	f.MustRun("rotate", "operator", "--unchecked")
	f.restart(func(*rig.Process) {}, 1)
	f.awaitAll()
	awaitStatus(f.Fleet, "no present operator has signed")
	f.MustFail("has finished already", "restore", confirmed...)
	f.awaitHealth()
}
