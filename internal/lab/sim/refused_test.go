package sim

import (
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/voter"
)

// By the roster in their own logs, the seals of copies that were made together are all current.
func TestRefusedCopiesDoNotRestartTheGroupAmongThemselves(t *testing.T) {
	script := func(copied int, rebuild, restarted bool) func(*World) {
		return func(w *World) {
			w.RebuildSuperseded = rebuild
			serving(w)
			originals := w.Processes()
			var dirs []*Directory
			for _, p := range originals[:copied] {
				dirs = append(dirs, p.Dir.Copy())
			}
			kill(originals[copied:]...)
			var copies []*Process
			for slot, dir := range dirs {
				copies = append(copies, originals[slot].Twin(dir))
			}
			for _, p := range copies {
				w.Await("a copy is refused", p.Is(voter.Refused))
			}
			kept := save(w, "after the copies")
			kill(originals...)
			for i := range copies {
				if restarted {
					restart(&copies[i])
				}
			}
			for slot := copied; slot < len(originals); slot++ {
				restart(&originals[slot])
			}
			noRollCall(w, 20*second)
			latched(w, copies[0], "slot 0 has only superseded storage")
			risk := plan(w, copies[0]).Risk
			w.Require("a plan says that the copies lack entries", strings.HasPrefix(risk, "for certain") || strings.Contains(risk, missing))

			for slot := range copied {
				restart(&originals[slot])
			}
			seated(w, originals...)
			kept()
			kill(copies...)
		}
	}
	variant(t, "five copies", script(5, false, false))
	variant(t, "five copies that have restarted since", script(5, false, true))
	variant(t, "three copies, and two voters that were down", script(3, false, true))
	variant(t, "where superseded storage is rebuilt", script(5, true, true))
}

func TestARefusalInASharedDirectoryDoesNotCondemnTheOriginal(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		intruder := b.Twin(b.Dir)
		refused(w, intruder, evidence.IncumbentAnswers)
		kill(intruder, a, b, c, d, e)
		restart(&a, &b, &c, &d, &e)
		seated(w, a, b, c, d, e)
	})
}

// An earlier copy made the voter write a new seal, and was stopped before the leader had heard of that seal.
func TestACopyOfAnUncommittedSealStaysRefused(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		current := w.Roster().Seats[b.Slot].Voter.Seal
		resealed := w.Catch(func(p Packet) bool {
			alive, ok := p.Body.(*message.Alive)
			return ok && alive.Seal != current
		})
		first := b.Twin(b.Dir.Copy())
		w.Await("the voter has a new seal", func() bool { return len(resealed.Caught) > 0 })
		first.Kill()
		w.Run(10 * second)
		resealed.Lift()
		clone := b.Twin(b.Dir.Copy())
		w.Await("the leader rules on the copy", clone.keptOut)
		w.Require("the copy is refused for good", clone.saysRefusedForGood())
		b.Kill()
		w.Throughout(20*second, "it stays refused", clone.Is(voter.Refused))
	})
}

// heldOff waits until p says that another process has its slot, and checks that it does not call that a refusal.
func heldOff(w *World, p *Process) {
	w.Await(p.String()+" is held off", func() bool { return p.Status().Grounds == evidence.IncumbentAnswers })
	w.Require("it waits, and is not ready", p.Is(voter.Waiting)() && !p.Ready())
}

// The copy has the seal with which the named process claimed the slot.
func TestACopyOfARefusedProcessStaysRefusedOnceThatIsNamed(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		named := b.Twin(b.Dir.Copy())
		w.Await("the first copy is refused", named.Is(voter.Refused))
		clone := named.Twin(named.Dir.Copy())
		w.Await("the second is refused", clone.Is(voter.Refused))
		clone.Pause()
		w.Replace(named)
		seated(w, named)
		kill(b, named)
		clone.Resume()
		w.Throughout(20*second, "it stays refused", clone.Is(voter.Refused))
	})
}

// The copy is made after the process has written its seal, and before any leader has ruled on it.
func TestAnEarlyCopyOfARefusedProcessStaysRefusedOnceThatIsSeated(t *testing.T) {
	script := func(shared bool) func(*World) {
		return func(w *World) {
			_, b, _, _, _ := serving(w)
			dir := b.Dir
			if !shared {
				dir = dir.Copy()
			}
			heir := b.Twin(dir)
			claims := w.Catch(func(p Packet) bool { return p.From == heir })
			w.Await("it has written its seal", func() bool { return slices.ContainsFunc(claims.Caught, is[message.Claim]) })
			clone := heir.Twin(dir.Copy())
			w.Await("the copy is refused", clone.Is(voter.Refused))
			clone.Pause()
			claims.Lift()
			if shared {
				w.Await("the process is held off", heir.isHeldOff)
				b.Kill()
			} else {
				w.Await("the process is refused", heir.Is(voter.Refused))
				w.Replace(heir)
			}
			seated(w, heir)
			kill(b, heir)
			clone.Resume()
			w.Throughout(20*second, "the copy stays refused", clone.Is(voter.Refused))
		}
	}
	variant(t, "an operator names it", script(false))
	variant(t, "it shares the directory of a voter that dies", script(true))
	// Nothing has barred that copy, so only the new seal keeps it out.
	variant(t, "the copy starts only afterwards", func(w *World) {
		_, b, _, _, _ := serving(w)
		heir := b.Twin(b.Dir.Copy())
		claims := w.Catch(func(p Packet) bool { return p.From == heir })
		w.Await("it has written its seal", func() bool { return slices.ContainsFunc(claims.Caught, is[message.Claim]) })
		early := heir.Dir.Copy()
		claims.Lift()
		w.Await("the process is refused", heir.Is(voter.Refused))
		w.Replace(heir)
		seated(w, heir)
		kill(b, heir)
		refused(w, heir.Twin(early), evidence.SupersededStorage)
	})
}

// No leader ever refuses that process, so it keeps the seal that was copied.
func TestACopyOfAProcessThatIsNamedAtOnceStaysRefused(t *testing.T) {
	for name, isForeign := range map[string]bool{"on its slot's disk": false, "on another slot's disk": true} {
		variant(t, name, func(w *World) {
			_, b, c, _, _ := serving(w)
			heir := b.Twin(map[bool]*Process{false: b, true: c}[isForeign].Dir.Copy())
			claims := w.Catch(func(p Packet) bool { return p.From == heir })
			w.Await("it has written its seal", func() bool { return slices.ContainsFunc(claims.Caught, is[message.Claim]) })
			clone := heir.Twin(heir.Dir.Copy())
			w.Await("the copy is refused", clone.Is(voter.Refused))
			clone.Pause()
			w.Replace(heir)
			w.Run(100 * ms)
			claims.Lift()
			seated(w, heir)
			kill(b, heir)
			clone.Resume()
			w.Throughout(20*second, "the copy stays refused", clone.Is(voter.Refused))
		})
	}

	// Its claimant's manifest has a term, as a promise's does.
	variant(t, "it has salvaged its memory", func(w *World) {
		_, heir, _, _, _ := serving(w)
		claims := w.Catch(func(p Packet) bool { return p.From == heir && is[message.Claim](p) })
		heir.FailNext(memfs.Sync)
		w.Await("it has written its seal", func() bool { return len(claims.Caught) > 0 })
		successor := heir.Twin(w.NewDirectory())
		seated(w, successor)
		clone := heir.Twin(heir.Dir.Copy())
		w.Await("the copy is refused", clone.Is(voter.Refused))
		clone.Pause()
		w.Replace(heir)
		w.Run(100 * ms)
		claims.Lift()
		seated(w, heir)
		kill(successor, heir)
		clone.Resume()
		w.Throughout(20*second, "the copy stays refused", clone.Is(voter.Refused))
	})
}

// Neither brings copied data. Each looks like a replacement that was started early.
func TestARefusedProcessThatMaySucceedItsVoterSaysSo(t *testing.T) {
	script := func(rebuild bool, dir func(*World, *Process) *Directory) func(*World) {
		return func(w *World) {
			w.RebuildSuperseded = rebuild
			_, b, _, _, _ := serving(w)
			early := b.Twin(dir(w, b))
			w.Await("it is held off", early.isHeldOff)
			w.Throughout(15*second, "it says that it may succeed the voter", func() bool {
				return early.isHeldOff() && !early.saysRefusedForGood()
			})
			b.Kill()
			seated(w, early)
		}
	}
	variant(t, "in the voter's directory", script(false, func(_ *World, p *Process) *Directory { return p.Dir }))
	variant(t, "in the voter's directory, where copies are barred", script(true, func(_ *World, p *Process) *Directory { return p.Dir }))
	variant(t, "on an empty disk", script(false, func(w *World, _ *Process) *Directory { return w.NewDirectory() }))
}

func TestACopyThatWasRefusedIsNotRebuiltUntilAnOperatorNamesIt(t *testing.T) {
	script := func(old, restarted bool) func(*World) {
		return func(w *World) {
			w.RebuildSuperseded = true
			_, b, _, _, _ := serving(w)
			dir := b.Dir.Copy()
			if old {
				dir = supersede(w, &b)
			}
			clone := b.Twin(dir)
			w.Await("it is refused", clone.Is(voter.Refused))
			w.Require("it does not say that it may succeed the voter", clone.saysRefusedForGood())
			b.Kill()
			if restarted {
				restart(&clone)
				refused(w, clone, evidence.SupersededStorage)
			}
			w.Throughout(20*second, "it stays refused", clone.saysRefusedForGood)
			w.Replace(clone)
			seated(w, clone)

			backup := supersede(w, &clone) // the bar has gone with the files that were set aside
			clone.Kill()
			seated(w, clone.Twin(backup))
		}
	}
	variant(t, "a copy of the live voter", script(false, false))
	variant(t, "a copy that has restarted since", script(false, true))
	variant(t, "an old backup", script(true, false))
}

// The voter is dead by the time that the leader is sent a claim from before the refusal.
func TestACopyThatWasRefusedIsNotRebuiltOnALateClaim(t *testing.T) {
	scenario(t, func(w *World) {
		w.RebuildSuperseded = true
		a, b, _, _, _ := serving(w)
		backup := supersede(w, &b)
		clone := b.Twin(backup)
		claims := w.Catch(func(p Packet) bool { return p.From == clone && p.To == a && is[message.Claim](p) })
		w.Await("it claims", func() bool { return len(claims.Caught) > 0 })
		late := claims.Caught[0]
		claims.Lift()
		w.Await("it is refused", clone.Is(voter.Refused))
		b.Kill()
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

// Its claim lists the directory's seals as they were before the voter answered another copy with a new one.
func TestALateClaimFromTheVotersDirectoryIsNotCalledSuperseded(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, _, _ := serving(w)
		early := b.Twin(b.Dir)
		claims := w.Catch(func(p Packet) bool { return p.From == early && p.To == a && is[message.Claim](p) })
		w.Await("it claims", func() bool { return len(claims.Caught) > 0 })
		clone := b.Twin(b.Dir.Copy())
		w.Await("the copy is refused", clone.Is(voter.Refused))
		claims.Caught[0].deliver()
		w.Throughout(second, "it does not say so", func() bool { return !early.saysRefusedForGood() })
		claims.Lift()
		kill(b, clone)
		seated(w, early)
	})
}

// The same, in a directory that a swap has left with another slot's files, so that the leader's grounds are different.
func TestALateClaimFromTheVotersDirectoryIsNotCalledForeign(t *testing.T) {
	scenario(t, func(w *World) {
		w.RebuildSuperseded = true // or a directory that a voter has marked would be called superseded
		a, b, c, _, _ := serving(w)
		boot := b.self.Boot
		b.Dir.Swap(c.Dir.Copy())
		kept := save(w, "so that it writes")
		w.Await("the voter has mended the directory", func() bool { return b.self.Boot != boot && b.Seated() })
		w.Run(second)
		early := b.Twin(b.Dir)
		claims := w.Catch(func(p Packet) bool { return p.From == early && p.To == a && is[message.Claim](p) })
		w.Await("it claims", func() bool { return len(claims.Caught) > 0 })
		clone := b.Twin(b.Dir.Copy())
		w.Await("the copy is refused", clone.Is(voter.Refused))
		ruled := false
		w.Catch(func(p Packet) bool {
			r, ok := p.Body.(*message.Ruling)
			ruled = ruled || ok && p.To == early && r.Refusal == evidence.ForeignStorage && !r.AwaitsQuorum()
			return false
		})
		claims.Caught[0].deliver()
		w.Throughout(second, "it does not say so", func() bool { return !early.saysRefusedForGood() })
		w.Require("the leader has called it foreign", ruled)
		claims.Lift()
		kill(b, clone)
		seated(w, early)
		kept()
	})
}

// The claimant's second look at its directory must not put off a true refusal for ever.
func TestForeignStorageIsRefusedForGoodThoughOtherProcessesKeepStartingInIt(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, c, _, _ := serving(w)
		stranger := b.Twin(c.Dir.Copy())
		for range 50 {
			other := b.Twin(stranger.Dir)
			w.Run(100 * ms)
			other.Kill()
		}
		w.Require("it is refused for good", stranger.saysRefusedForGood() && stranger.Status().Grounds == evidence.ForeignStorage)
		b.Kill()
		w.Throughout(20*second, "it stays refused once the voter has died", stranger.saysRefusedForGood)
	})
}

// The refusal was true of the backup. Once the voter has written its memory there, the directory is the slot's own again.
func TestAProcessThatWasRefusedOnABackupMaySucceedTheVoterThatMendsIt(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		backup := supersede(w, &b)
		kept := save(w, "after the backup")
		b.Pause()
		b.Dir.Restore(backup)
		early := b.Twin(b.Dir)
		refused(w, early, evidence.SupersededStorage)
		w.Run(5 * second)
		early.Pause()
		claims := w.Catch(func(p Packet) bool { return p.From == b && is[message.Claim](p) })
		b.Resume()
		w.Await("the voter has mended the directory", func() bool { return len(claims.Caught) > 0 })
		b.Kill()
		early.Resume()
		seated(w, early)
		kept()
	})
}

// asOlderBuild takes out of every ruling what a leader of feature level 3 does not send.
func asOlderBuild(w *World) {
	w.Catch(func(p Packet) bool {
		if r, ok := p.Body.(*message.Ruling); ok {
			*r = message.Ruling{Claimant: r.Claimant, Admitted: r.Admitted, Refusal: r.Refusal, Namesake: r.Namesake}
		}
		return false
	})
}
