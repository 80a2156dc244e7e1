package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// holdStep has a group commit a step of a move while its holders are down. It returns the group, and its disks from before the step.
func holdStep(f *Fleet, m *keyspace.Move, step string) (w *World, backups []*Directory) {
	w = f.Groups[m.Source]
	if step == stepInstalled {
		w = f.Groups[m.Target]
	}
	cut := func() {
		if backups == nil {
			backups = backUpAll(w.Processes())
			setDown(w.holders, true)
		}
	}
	switch step {
	case stepFrozen:
		cut()
	case stepInstalled:
		f.catch = func(b *courier.Batch) bool {
			if b.First+len(b.Pieces) == b.Of {
				cut()
			}
			return false
		}
	case stepDropped:
		f.holdReceipt = func(r courier.Receipt, _ func()) bool {
			if r.Stage == keyspace.Installed {
				cut()
			}
			return false
		}
	}
	f.Send(f.Leader(), session.MoveOp(session.Freeze, m), timeout, func(Reply) {})
	f.Await("the step is next", func() bool { return backups != nil })
	f.catch, f.holdReceipt = nil, nil
	f.Run(5 * second)
	return w, backups
}

// An operator's question passes the step, and the routing map hears of it. No mark shows the rollback that then takes it back.
func TestARollbackOfAStepThatAnOperatorHasSeenLosesNoSession(t *testing.T) {
	t.Parallel()
	for _, step := range []string{stepFrozen, stepInstalled, stepDropped} {
		for _, meanwhile := range []string{"nothing", "the folder is lost", "the other group is recovered", "the other group is recovered from before the move"} {
			if step == stepDropped && meanwhile == "the other group is recovered from before the move" {
				continue // that recovery gives up the only copy
			}
			t.Run(step+", "+meanwhile, func(t *testing.T) {
				markedFleetScenario(t, func(f *Fleet) {
					kept := save(f.World, "ue")
					early := [][roster.Slots]*Directory{f.Groups[0].BackUp(), f.Groups[1].BackUp()}
					m := record(f, "ue")
					w, backups := holdStep(f, m, step)
					other := f.Groups[1-w.group]
					if meanwhile == "the folder is lost" {
						f.LoseFolder()
					}
					f.Rebuild()
					f.hear(w.Leader())
					f.Require("the step has been passed", f.Count(step) > 0)
					switch meanwhile {
					case "the other group is recovered":
						f.Disaster(other, other.BackUp())
					case "the other group is recovered from before the move":
						f.Disaster(other, early[other.group])
					}
					f.Run(5 * second)

					w.excuse()
					five := w.Processes()
					restartAllOn(five, backups)
					setDown(w.holders, false)
					seated(w, five...)
					f.Require("no group is out of line", len(f.Mend()) == 0)
					f.Require("the move is over", !slices.ContainsFunc(f.ledger.Unfinished, func(u keyspace.Move) bool { return u.Equal(m) }))
					kept()
				})
			})
		}
	}
}
