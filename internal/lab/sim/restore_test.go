package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// A restore loses writes on purpose, so these scripts run without the load whose history is
// checked for linearizability. The referee still holds every replica to one log.

// A restorer has a backup, and runs `muster restore` in parts, each by a command of its own.
type restorer struct {
	*Backup
	w     *World
	plan  *rescue.RestorePlan // the latest
	floor uint64
}

// cut asks one process for a backup.
func cut(w *World, p *Process) (*restorer, error) {
	r := &restorer{Backup: new(Backup), w: w}
	return r, r.Cut(p)
}

// backedUp returns a data group, and a backup of it that holds the session "kept".
func backedUp(w *World) (five []*Process, r *restorer) {
	w.Be(DataGroup)
	a, b, c, d, e := w.Form()
	w.clients.leader = a
	op := create(w, "kept")
	op.TTL = time.Hour
	w.Do(op)
	r, err := cut(w, a)
	w.Require("the backup is made", err == nil)
	return []*Process{a, b, c, d, e}, r
}

// order returns an order of the latest plan, for whichever processes run now.
func (r *restorer) order(coordinator int) orders.Order {
	var five roster.BySlot[roster.Process]
	var term uint64
	for _, p := range r.w.processes {
		five[p.Slot], term = p.self, max(term, p.Status().Term)
	}
	if r.plan == nil {
		r.runUntil(rescue.Empty)
	}
	order := orders.RestoreOrder(fleetName, 0, r.plan.Name(0), five, coordinator, term, epoch.Add(r.w.now))
	order.Confirmed = r.plan.Fleet[0].Era
	return order
}

func (r *restorer) emptied() bool {
	leader := r.w.Leader()
	return leader != nil && leader.Status().Restore.ID == r.plan.Name(0)
}

// runUntil confirms whatever plan there is, until a command gets as far as a stage. It is killed there, unless that is the last.
func (r *restorer) runUntil(stage rescue.Stage) {
	r.w.Await("the restore gets far enough", func() bool {
		var err error
		r.plan, err = r.w.PlanRestore(r.Backup)
		if err == nil {
			_, err = r.w.Restore(r.Backup, r.plan, func(at rescue.Stage) bool { return at == stage && at != rescue.Restored })
		}
		return err == nil
	})
}

func (r *restorer) empty() { r.runUntil(rescue.Load) }
func (r *restorer) load()  { r.runUntil(rescue.Open) }

func (r *restorer) open() {
	r.runUntil(rescue.Restored)
	r.w.Await("there is a leader", func() bool { return r.w.Leader() != nil })
	r.floor = r.w.Leader().Status().Restore.Floor
}

// openByAFastClock leaves the counter an hour ahead.
func (r *restorer) openByAFastClock() {
	r.w.OperatorAhead = time.Hour
	r.open()
	r.w.OperatorAhead = 0
}

// finish runs the whole restore, and checks that the group holds the backup and nothing else.
func (r *restorer) finish() {
	r.open()
	r.check()
}

func (r *restorer) check() {
	r.w.Require("the session is back, with a new fence", r.w.Do(get("kept")).Fence > r.floor)
	r.w.Require("nothing else is there", r.w.Do(session.Op{Kind: session.Count}).N == int64(r.Sessions))
}

// servesNothing requires that for a while no process answers a client.
func servesNothing(w *World) {
	for range 5 {
		for _, p := range w.Processes() {
			w.Require("a read is refused", ask(w, p, get("kept")).Refusal != nil)
			w.Require("a write is refused", ask(w, p, create(w, "early")).Refusal != nil)
		}
		w.Run(second)
	}
}

// restoreScenario is scenario for a script without load.
func restoreScenario(t *testing.T, script func(w *World)) {
	t.Helper()
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		script(w)
		w.Await("five voters are ready", w.allReady)
	})
}

func TestARestoreEndsAServingEraWhateverItsLogsHold(t *testing.T) {
	restoreScenario(t, func(w *World) {
		_, r := backedUp(w)
		old := w.Do(get("kept")).Fence
		newer := w.Do(session.Op{Kind: session.Handover, Key: []byte("kept"), Fence: old, Owner: []byte("other")}).Fence
		savePastTails(w, "later")
		r.finish()
		for _, fence := range []uint64{old, newer} {
			w.Require("an old fence is refused", w.Do(session.Op{Kind: session.Delete, Key: []byte("kept"), Fence: fence}).Status == session.Fenced)
		}
	})
}

func TestARestoreOutnumbersACounterThatIsAheadOfTheClock(t *testing.T) {
	restoreScenario(t, func(w *World) {
		_, first := backedUp(w)
		second := *first
		first.openByAFastClock()
		issued := w.Do(get("kept")).Fence
		second.finish()
		w.Require("no fence is given out twice", w.Do(get("kept")).Fence > issued)
	})
}

func TestAHalfRestoredGroupServesNothingEvenAfterAPowerCut(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, r := backedUp(w)
		r.empty()
		servesNothing(w)
		r.load()
		restartAll(five)
		w.Await("the group has a leader again", r.emptied)
		servesNothing(w)
		_, err := cut(w, w.Leader())
		w.Require("it gives no backup either", err != nil)
		r.load()
		r.open()
		r.check()
	})
}

// A restore that is run again loads the sessions again, which would hide their expiry.
func TestNoSessionRunsOutOfTimeWhileARestoreIsHeldUpBeforeItOpens(t *testing.T) {
	restoreScenario(t, func(w *World) {
		w.Be(DataGroup)
		w.clients.leader, _, _, _, _ = w.Form()
		op := create(w, "kept")
		op.TTL = 10 * second
		w.Do(op)
		r, _ := cut(w, w.Leader())
		plan, err := w.PlanRestore(r.Backup)
		w.Require("there is a plan", err == nil)
		heldUp := false
		_, err = w.Restore(r.Backup, plan, func(at rescue.Stage) bool {
			if at == rescue.Open && !heldUp {
				heldUp = true
				w.Run(20 * second)
			}
			return false
		})
		w.Require("the restore ends", heldUp && err == nil)
		r.check()
	})
}

func TestNoSessionRunsOutOfTimeWhileItsGroupIsClosed(t *testing.T) {
	restoreScenario(t, func(w *World) {
		w.Be(DataGroup)
		w.clients.leader, _, _, _, _ = w.Form()
		op := create(w, "kept")
		op.TTL = 10 * second
		w.Do(op)
		r, _ := cut(w, w.Leader())
		r.empty()
		r.load()
		w.Run(time.Minute)
		r.open()
		r.check()
		w.Run(12 * second)
		w.Require("it expires once the group is open", w.Do(get("kept")).Status == session.NotFound)
	})
}

func TestALateOrderDoesNotEmptyARestoredGroup(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, r := backedUp(w)
		r.finish()
		kept := save(w, "later")
		w.give(five[0], r.order(0))
		noRollCall(w, 10*second)
		kept()
	})
}

func TestALateOrderDoesNotEmptyARestoredGroupThatIsRestarting(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, r := backedUp(w)
		r.finish()
		kept := save(w, "later")
		w.ManualRollCall = true // so that the order always comes first
		restartAll(five)
		w.Run(second)
		before := w.Count("roll call: era founded")
		w.give(five[0], r.order(0))
		w.Run(10 * second)
		w.Require("the order founds no era", w.Count("roll call: era founded") == before)
		w.ManualRollCall = false
		restartAll(five)
		kept()
	})
}

func TestALateOrderDoesNotEmptyAGroupThatAnotherRestoreHasOpened(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, first := backedUp(w)
		first.finish()
		other, _ := cut(w, w.Leader())
		other.finish()
		kept := save(w, "later")
		w.give(five[0], first.order(0))
		noRollCall(w, 10*second)
		kept()
	})
}

func TestARestoreNeedsTheOperatorsSignature(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, r := backedUp(w)
		forged := r.order(0)
		forged.Kind, forged.Restore = orders.Recover, ""
		forged.Sign(operatorKey)
		forged.Kind, forged.Restore = orders.Restore, r.plan.Name(0)
		for _, p := range five[1:] { // as a coordinator with a stolen certificate would send it
			prepare := message.Message{From: five[0].self, Body: &message.Prepare{Ballot: forged.Ballot, Order: &forged}}
			p.input(func(now time.Duration) { p.voter.Receive(now, prepare) })
		}
		noRollCall(w, 5*second)
	})
}

func TestARestoreGoesAheadWhileTheLogsGrow(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, r := backedUp(w)
		before := w.Count("roll call: era founded")
		w.give(five[0], r.order(0))
		w.Send(five[0], new(create(w, "in flight")), second, func(Reply) {})
		w.Await("one order is enough", func() bool { return w.Count("roll call: era founded") > before && r.emptied() })
		r.finish()
	})
}

func TestARestoreWritesOffTheMarksOfARolledBackGroup(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, r := backedUp(w)
		disks := backUpAll(five)
		savePastTails(w, "lost")
		w.Excuse()
		restartAllOn(five, disks)
		w.Await("the rollback is noticed", func() bool { return strings.Contains(strings.Join(five[0].Status().Evidence, ""), missing) })
		r.finish()
		restartAll(five)
		w.Await("it restarts unaided", w.allReady)
		w.Throughout(15*second, "nothing latches it", five[0].Is(voter.Serving))
		r.check()
	})
}

func TestARestoreNeverTellsAClientThatItsWritesWereKept(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, r := backedUp(w)
		save(w, "lost")
		before := five[0].Status().Roster.Founding()
		r.finish()
		after := w.Leader().Status().Roster
		w.Require("the old era is no ancestor", !slices.Contains(slices.Concat(after.Earlier, after.Foundings), before))
	})
}

func TestACopyFromBeforeARestoreIsRefused(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, r := backedUp(w)
		old := five[2].Dir.Copy()
		r.finish()
		twin := five[2].Twin(old)
		w.Await("the copy is refused", twin.Is(voter.Refused))
		twin.Kill()
		r.check()
	})
}

func TestARestoreTakesEmptyAndDamagedDisks(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, r := backedUp(w)
		seated(w, five...)
		w.Excuse()
		restartAllOn(five, []*Directory{w.NewDirectory(), w.NewDirectory(), w.NewDirectory(), damage(five[3].Dir.Copy()), w.NewDirectory()})
		w.Run(3 * second)
		r.finish()
	})
}

func TestABackupHoldsEveryWriteThatWasAcknowledgedBeforeIt(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, _ := backedUp(w)
		deaf := w.Catch(func(p Packet) bool { return p.To.Slot == 4 })
		save(w, "later")
		r, err := cut(w, five[4])
		w.Require("a follower that is behind makes no cut", err != nil || r.Sessions == 2)
		deaf.Lift()
	})
}

func TestARestoreKeepsTheIDOfAWriteThatItKeeps(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, _ := backedUp(w)
		increment := session.Op{Kind: session.Increment, Key: []byte("counter"), Delta: 1, ID: []byte("once")}
		w.Do(increment)
		r, err := cut(w, five[0])
		w.Require("the backup is made", err == nil)
		r.empty()
		r.load()
		r.open()
		w.Require("a repeat gets the first reply", w.Do(increment).N == 1)
	})
}

func TestARestoreOnEmptyDisksIsNumberedFromTheWitnesses(t *testing.T) {
	restoreScenario(t, func(w *World) {
		w.AddWitnesses(2)
		five, r := backedUp(w)
		r.finish()
		first := w.Leader().voter.Sessions().RestoreNumber()
		for _, p := range five {
			p.Kill()
		}
		for _, p := range five {
			p.RestartOn(w.NewDirectory())
		}
		r.finish()
		step := w.Leader().voter.Sessions().RestoreNumber() - first
		w.Require("its cursors get one of the next tags", first != 0 && 1 <= step && step < 2048)
	})
}

// The backup may be of a fleet that is gone, in which this consumer subscribed after the cut.
func TestARestoreTellsAConsumerThatNoRecordHasSeen(t *testing.T) {
	restoreScenario(t, func(w *World) {
		w.AddWitnesses(2)
		_, r := backedUp(w)
		r.finish()
		w.Do(session.Op{Kind: session.Subscribe, Flags: session.Selective, Key: auditor, Delta: int64(session.Fired)})
		cursor, end, _ := w.Leader().voter.Sessions().Unacknowledged(auditor, session.Selective)
		w.Require("it has a gap to read", end > cursor)
	})
}

// Each run restarts some voters at a random instant of each step.
func TestARestoreSurvivesRestartsAtAnyInstant(t *testing.T) {
	t.Parallel()
	play(t, 20*scriptSeeds(), func(w *World) {
		five, r := backedUp(w)
		save(w, "later")
		strike := func() {
			w.After(w.rng.upTo(40*ms), func() {
				for i := range five {
					if w.rng.chance(0.5) {
						restart(&five[i])
					}
				}
			})
		}
		strike()
		r.empty()
		strike()
		r.load()
		for _, p := range five {
			w.Require("nothing is served yet", ask(w, p, get("kept")).Refusal != nil)
		}
		strike()
		r.open()
		r.check()
		w.Await("five voters are ready", w.allReady)
		r.check()
	})
}

func TestARestoreOnEmptyDisksTreatsUndatedIDsAsItsBackupsFleetDid(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, r := backedUp(w)
		r.DatedIDs = false
		kill(five...)
		for _, p := range five {
			p.RestartOn(w.NewDirectory())
		}
		ordered := map[bool]bool{}
		w.Catch(func(p Packet) bool {
			if prepare, ok := p.Body.(*message.Prepare); ok && prepare.Order.Restores() {
				ordered[prepare.Order.DatedIDs] = true
			}
			return false
		})
		r.finish()
		w.Require("the group is ordered to do as that fleet did", ordered[false] && !ordered[true])
	})
}
