package sim

import (
	"path"
	"slices"
	"testing"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/voter"
)

// In these scenarios superseded storage is rebuilt, unless it has been refused beside a live voter.

// To the sleeper, its successor's storage is an old copy of its own, and the slot's voter is alive.
func TestALeaderThatSleptBarsNoStorageOfItsSuccessor(t *testing.T) {
	script := func(damaged, races bool) func(*World) {
		return func(w *World) {
			w.RebuildSuperseded = true
			serving(w)
			sleeper, _ := followerOfTheNextLeader(w)
			p := sleeper.Twin(w.NewDirectory())
			seated(w, p)
			w.Run(second)
			p.Kill()
			if damaged {
				damage(p.Dir)
			}
			restart(&p)
			ruled, barred := false, false
			trap := w.Catch(func(packet Packet) bool {
				r, ok := packet.Body.(*message.Ruling)
				ruled = ruled || ok && packet.From == sleeper && r.Refusal != ""
				claim, ok := packet.Body.(*message.Claim)
				barred = barred || ok && claim.Storage.Barred
				return (packet.To == sleeper || packet.To == p) != (packet.From == sleeper || packet.From == p)
			})
			w.Await("it claims", func() bool { return slices.ContainsFunc(trap.Caught, is[message.Claim]) })
			sleeper.Resume()
			claim := trap.Caught[slices.IndexFunc(trap.Caught, is[message.Claim])]
			claim.To = sleeper
			claim.deliver()
			w.Throughout(3*second, "it is neither refused nor barred", func() bool { return !p.Is(voter.Refused)() && !barred })
			w.Require("the sleeper has ruled against it, unless that needs a receipt", ruled || w.witnessed())
			// Once it is fenced, the sleeper may be rebuilt too, and then either may win the slot.
			rival := w.Catch(func(packet Packet) bool { return !races && packet.From == sleeper && is[message.Claim](packet) })
			trap.Lift()
			if races {
				w.AwaitNext("handoff: seat")
				if w.Roster().Seats[p.Slot].Voter.Boot == sleeper.self.Boot {
					p, sleeper = sleeper, p
				}
			}
			seated(w, p)
			sleeper.Kill()
			rival.Lift()
		}
	}
	variant(t, "with an intact log", script(false, false))
	variant(t, "with a damaged log", script(true, false))
	variant(t, "with an intact log and a race", script(false, true))
	variant(t, "with a damaged log and a race", script(true, true))
}

func TestADamagedOldCopyIsRebuiltUnlessItHasMetItsVoter(t *testing.T) {
	scenario(t, func(w *World) {
		w.RebuildSuperseded = true
		_, b, _, _, _ := serving(w)
		backup := damage(supersede(w, &b))
		clone := b.Twin(backup.Copy())
		w.Await("it is refused", clone.Is(voter.Refused))
		b.Kill()
		w.Throughout(10*second, "it stays refused", clone.saysRefusedForGood)
		seated(w, b.RestartOn(backup))
		clone.Kill()
	})
}

// Two processes share the copy. Only the first writes the bar, and the second's early claim arrives after the voter's death.
func TestAProcessOnStorageThatAnotherHasBarredIsNotRebuiltOnALateClaim(t *testing.T) {
	scenario(t, func(w *World) {
		w.RebuildSuperseded = true
		a, b, _, _, _ := serving(w)
		backup := supersede(w, &b)
		clone := b.Twin(backup)
		claims := w.Catch(func(p Packet) bool { return p.From == clone && p.To == a && is[message.Claim](p) })
		w.Await("it claims", func() bool { return len(claims.Caught) > 0 })
		late := claims.Caught[0]
		first := b.Twin(backup)
		w.Await("the other is refused", first.Is(voter.Refused))
		claims.Lift()
		w.Await("it is refused", clone.saysRefusedForGood)
		kill(first, b)
		w.Await("the leader admits it", func() bool {
			late.deliver()
			return w.Within(100*ms, func() bool { return w.Roster().Seats[b.Slot].Learner.Boot == clone.self.Boot })
		})
		w.Throughout(20*second, "it stays refused", clone.saysRefusedForGood)
		restart(&b)
		seated(w, b)
		clone.Kill()
	})
}

// As above, but the second hears no refusal, so only the first's bar can keep it out.
func TestAProcessThatWasNeverRefusedHeedsTheBarOfAnother(t *testing.T) {
	scenario(t, func(w *World) {
		w.RebuildSuperseded = true
		a, b, _, _, _ := serving(w)
		backup := supersede(w, &b)
		clone := b.Twin(backup)
		claims := w.Catch(func(p Packet) bool { return p.From == clone && is[message.Claim](p) })
		toLeader := func(p Packet) bool { return p.To == a }
		w.Await("it claims", func() bool { return slices.ContainsFunc(claims.Caught, toLeader) })
		late := claims.Caught[slices.IndexFunc(claims.Caught, toLeader)]
		first := b.Twin(backup)
		w.Await("the other is refused", first.saysRefusedForGood)
		kill(first, b)
		w.Await("the leader admits it", func() bool {
			late.deliver()
			return w.Within(100*ms, func() bool { return w.Roster().Seats[b.Slot].Learner.Boot == clone.self.Boot })
		})
		w.Throughout(20*second, "it gets no seat", func() bool { return !clone.Seated() })
		claims.Lift()
		restart(&b)
		seated(w, b)
		clone.Kill()
	})
}

// The survey finds the copy as good as empty, and the last leader's ruling reaches it just before the roll call.
func TestABarThatFollowsTheSurveyStopsTheRollCall(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		w.RebuildSuperseded = true
		a, b, c, d, e := serving(w)
		clone := b.Twin(supersede(w, &b))
		rulings := w.Catch(func(p Packet) bool {
			r, ok := p.Body.(*message.Ruling)
			return ok && p.To == clone && r.Refusal != ""
		})
		w.Await("the leader rules", func() bool { return len(rulings.Caught) > 0 })
		w.Excuse() // it may promise, so long as no era is founded
		w.Catch(func(p Packet) bool {
			if is[message.Prepare](p) && p.To == clone {
				rulings.Release(clone)
			}
			return false
		})
		era := w.Roster().Era
		b.Kill()
		restart(&a, &c, &d, &e)
		w.Await("the ruling arrives", func() bool { return len(rulings.Caught) == 0 })
		w.Run(5 * second)
		latched(w, a, "has only superseded storage")
		w.Require("no era has been founded", w.Roster().Era == era)
	})
}

func TestARecoverSeatsABarredCopyAndLiftsTheBar(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		w.RebuildSuperseded = true
		a, b, c, d, e := serving(w)
		clone := b.Twin(b.Dir.Copy())
		w.Await("it is refused", clone.Is(voter.Refused))
		kept := save(w, "after the copy")
		b.Kill()
		restart(&a, &clone, &c, &d, &e)
		latched(w, a, "has only superseded storage")
		recoverGroup(w, a)
		seated(w, a, clone, c, d, e)
		kept()
		w.Run(second)
		seated(w, clone.RestartOn(supersede(w, &clone)))
	})
}

// The ruling names a seal that the voter has dropped since, and is made to look fresh, so the second process bars the voter's own directory.
func TestABarInTheVotersOwnDirectoryKeepsNoRestartOut(t *testing.T) {
	script := func(wholeGroup bool) func(*World) {
		return func(w *World) {
			w.RebuildSuperseded = true
			a, b, c, d, e := serving(w)
			twin := b.Twin(b.Dir)
			rulings := w.Catch(func(p Packet) bool {
				r, ok := p.Body.(*message.Ruling)
				return ok && p.To == twin && r.Refusal == evidence.IncumbentAnswers
			})
			w.Await("the leader rules", func() bool { return len(rulings.Caught) > 0 })
			twin.Pause()
			for range 2 {
				clone := b.Twin(b.Dir.Copy())
				w.Await("a copy is refused", clone.Is(voter.Refused))
				clone.Kill()
				w.Run(5 * second)
			}
			claims := w.Catch(func(p Packet) bool { return p.From == twin && is[message.Claim](p) })
			latest := func() *message.Claim { return claims.Caught[len(claims.Caught)-1].Body.(*message.Claim) }
			twin.Resume()
			w.Await("it claims again", func() bool { return len(claims.Caught) > 0 })
			rulings.Caught[0].Body.(*message.Ruling).Changes = latest().Changes
			rulings.Caught[0].deliver()
			w.Await("the directory is barred", func() bool { return latest().Storage.Barred })
			twin.Kill()
			if wholeGroup {
				restart(&a, &c, &d, &e)
			}
			restart(&b)
			seated(w, a, b, c, d, e)
		}
	}
	variant(t, "the voter restarts", script(false))
	variant(t, "the group restarts", script(true))
}

// An operator deletes the copied files under the refused process. What is left has the bar, and is an empty disk.
func TestABarredCopyWhoseFilesAreDeletedCountsAsEmpty(t *testing.T) {
	scenario(t, func(w *World) {
		w.RebuildSuperseded = true
		_, b, _, _, _ := serving(w)
		backup := supersede(w, &b)
		copied := path.Dir(fileEndingIn(backup, ".snapshot"))
		clone := b.Twin(backup)
		w.Await("it is refused", clone.Is(voter.Refused))
		kill(b, clone)
		w.disk.RemoveAll(copied)
		seated(w, clone.Restart())
	})
}

func TestACopyWhoseRefusalARecoverGaveUpSaysThatItIsRefused(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		backups := backUpAll(five)
		twin := five[4].Twin(backups[4])
		w.Await("the copy is refused", twin.Is(voter.Refused))
		savePastTails(w, "lost")
		kill(append(five, twin)...)
		restartAllOn(five[:4], backups)
		latched(w, five[0], "the witnesses have recorded")
		recoverGroup(w, five[0])
		restart(&twin)
		w.Await("it says that it is refused", twin.Is(voter.Refused))
		w.Replace(twin)
		seated(w, twin)
	})
}
