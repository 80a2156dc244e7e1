package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/voter"
)

// recoverPast stops the leader and some followers, and recovers the group from backups that lack their last write.
// Roll calls are left manual, so that all five wait after a restart.
func recoverPast(w *World, followers int, stop func(*Process)) (deposed, group []*Process) {
	w.Excuse()
	w.ManualRollCall = true
	w.Form()
	w.Run(second)
	group = w.Processes()
	var backups []*Directory
	for _, p := range group {
		backups = append(backups, p.Dir.Copy())
	}
	saveAmong(w, group, "written off")
	for i := range 1 + followers {
		deposed = append(deposed, group[(w.Leader().Slot+i)%len(group)])
	}
	each(deposed, stop)
	for i, p := range group {
		if slices.Contains(deposed, p) {
			group[i] = p.Twin(backups[i])
		} else {
			group[i] = p.RestartOn(backups[i])
		}
	}
	w.Await("the backups latch", group[0].Is(voter.RecoveryRequired))
	recoverGroup(w, group[0])
	w.Await("they serve", allServe(group))
	saveAmong(w, group, "saved")
	w.Run(5 * second)
	return deposed, group
}

// It wakes while the recovered group is restarting, and rules on the claims that have been waiting for it.
func TestALeaderThatARecoverHasDeposedCondemnsNoDisk(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		followers int
		stop      func(*Process)
	}{
		"paused":          {0, (*Process).Pause},
		"suspended":       {0, (*Process).Suspend},
		"with a follower": {1, (*Process).Suspend},
	} {
		t.Run(name, func(t *testing.T) {
			trialScenario(t, func(w *World) {
				deposed, group := recoverPast(w, c.followers, c.stop)
				for i := range group {
					restart(&group[i])
				}
				w.Run(5 * second)
				resume(deposed...)
				w.Run(5 * second)
				recoverGroup(w, group[0])
				w.Run(10 * second)
				w.Require("the saved write is kept", hasKey(w, w.Processes(), "saved"))
				w.Await("they serve again", allServe(group))
			})
		})
	}
}

// A damaged log cannot show that it is of a later era than the leader's.
func TestALeaderThatARecoverHasDeposedCondemnsNoDamagedDisk(t *testing.T) {
	trialScenario(t, func(w *World) {
		deposed, group := recoverPast(w, 0, (*Process).Suspend)
		sleeper := deposed[0]
		p := group[(sleeper.Slot+1)%len(group)]
		p.Kill()
		damage(p.Dir)
		restart(&p)
		ruled := false
		trap := w.Catch(func(packet Packet) bool { // so that the two hear only each other
			r, ok := packet.Body.(*message.Ruling)
			ruled = ruled || ok && r.Refusal != ""
			return (packet.To == sleeper || packet.To == p) != (packet.From == sleeper || packet.From == p)
		})
		w.Run(100 * ms)
		sleeper.Resume()
		w.Throughout(3*second, "it is not refused", func() bool { return !p.Is(voter.Refused)() })
		w.Require("the sleeper has ruled against it, unless that needs a receipt", ruled || w.witnessed())
		sleeper.Kill()
		trap.Lift()
		seated(w, p)
	})
}

func TestARecoveredGroupRestartsByItselfThoughItsDeposedLeaderWakes(t *testing.T) {
	trialScenario(t, func(w *World) {
		deposed, group := recoverPast(w, 0, (*Process).Suspend)
		kill(group...)
		w.ManualRollCall = false
		late := (deposed[0].Slot + 1) % len(group)
		for i := range group {
			if i != late {
				restart(&group[i])
			}
		}
		w.Run(5 * second)
		resume(deposed...)
		w.Run(5 * second)
		restart(&group[late])
		w.Await("they restart by themselves", allServe(group))
	})
}

// All that is left of a trial is its leader, which wakes in the group's network while the group is restarting.
func TestTheLeaderOfATrialThatHasEndedCondemnsNoDisk(t *testing.T) {
	t.Parallel()
	for name, trial := range map[string]func(*World) (originals, copies []*Process){
		"with the same number": func(w *World) (_, _ []*Process) { return splitInTwo(w, 0) },
		"with a later era":     func(w *World) (_, _ []*Process) { return splitInTwo(w, 2) },
		"begun by an operator": recoverApart,
		"with an earlier era": func(w *World) (originals, copies []*Process) {
			copies, originals = splitInTwo(w, 2)
			saveAmong(w, originals, "saved")
			return originals, copies
		},
	} {
		t.Run(name, func(t *testing.T) {
			trialScenario(t, func(w *World) {
				originals, copies := trial(w)
				sleeper := leaderAmong(copies...)
				sleeper.Suspend()
				kill(slices.DeleteFunc(copies, func(p *Process) bool { return p == sleeper })...)
				kill(originals...)
				w.Heal()
				w.Rejecting, w.ManualRollCall = false, true
				for i := range originals {
					restart(&originals[i])
				}
				w.Run(5 * second)
				sleeper.Resume()
				w.Run(5 * second)
				recoverGroup(w, originals[0])
				w.Run(10 * second)
				w.Require("the saved write is kept", hasKey(w, w.Processes(), "saved"))
			})
		})
	}
}

// takeOverAfterHearing lets some copies exchange messages with only the originals' leader and some followers, until that has
// refused them. Then the originals die. It reports whether the copies go on to serve without the write "saved".
func takeOverAfterHearing(w *World, originals, copies []*Process, followers int) bool {
	leader := leaderAmong(originals...)
	ruled := map[*Process]bool{}
	w.Catch(func(p Packet) bool {
		if ruling, ok := p.Body.(*message.Ruling); ok && ruling.Refusal != "" {
			ruled[p.To] = true
		}
		unheard := func(q *Process) bool {
			return slices.Contains(originals, q) && (q.Slot-leader.Slot+len(originals))%len(originals) > followers
		}
		return unheard(p.From) && slices.Contains(copies, p.To) || unheard(p.To) && slices.Contains(copies, p.From)
	})
	w.Run(10 * second)
	w.Require("the leader has refused some copies", len(ruled) > 0)
	w.Require("no copy is ready", !slices.ContainsFunc(copies, (*Process).Ready))
	said := slices.ContainsFunc(copies, func(p *Process) bool { return p.Is(voter.Refused)() })
	kill(originals...)
	served := w.Within(20*second, allServe(copies))
	w.Require("copies do not serve if one has said that it is refused", !said || !served)
	return served && !hasKey(w, copies, "saved")
}

// The copies are from before the group's last roll call.
func TestOldCopiesThatALeaderHasRefusedDoNotRestartTheGroupHoweverFewTheyHeard(t *testing.T) {
	t.Parallel()
	for followers, name := range []string{"the leader alone", "two voters", "three voters"} {
		t.Run(name, func(t *testing.T) {
			trialScenario(t, func(w *World) {
				w.Excuse()
				w.Form()
				w.Run(second)
				originals := w.Processes()
				backups := backUpAll(originals)
				for i := range originals {
					restart(&originals[i])
				}
				w.Await("the originals restart by themselves", allServe(originals))
				saveAmong(w, originals, "saved")
				var copies []*Process
				for i, p := range originals {
					copies = append(copies, p.Twin(backups[i]))
				}
				w.Require("the copies do not take over", !takeOverAfterHearing(w, originals, copies, followers))
				w.Await("they latch", copies[0].Is(voter.RecoveryRequired))
				kill(copies...)
				for i := range originals {
					restart(&originals[i])
				}
				w.Await("the originals restart by themselves again", allServe(originals))
			})
		})
	}
}

// To the disks of a trial that an operator began, the group's leader looks like one that has been deposed.
func TestDisksOfATrialThatALeaderHasRefusedDoNotRestartTheGroupHoweverFewTheyHeard(t *testing.T) {
	t.Parallel()
	for name, trial := range map[string]func(*World) (originals, copies []*Process){
		"with the same number": func(w *World) (_, _ []*Process) { return splitInTwo(w, 0) },
		"with a later era":     func(w *World) (_, _ []*Process) { return splitInTwo(w, 2) },
		"begun by an operator": recoverApart,
	} {
		for followers, heard := range []string{"the leader alone", "two voters"} {
			t.Run(name+", "+heard, func(t *testing.T) {
				trialScenario(t, func(w *World) {
					originals, copies := trial(w)
					kill(copies...)
					w.Heal()
					w.Rejecting = false
					for i := range copies {
						restart(&copies[i])
					}
					w.Require("the copies do not take over", !takeOverAfterHearing(w, originals, copies, followers))
					for i := range copies {
						restart(&copies[i])
					}
					latched(w, copies[0], "was refused by a leader of era")
					kill(copies...)
					for i := range originals {
						restart(&originals[i])
					}
					w.Await("the originals restart by themselves", allServe(originals))
					w.Require("the saved write is kept", hasKey(w, originals, "saved"))
				})
			})
		}
	}
}

// Only one disk is refused, and it had missed the founding of the trial's own last roll call.
func TestARollCallOfATrialDoesNotLiftARefusal(t *testing.T) {
	trialScenario(t, func(w *World) {
		originals, copies := recoverApart(w)
		kill(copies...)
		w.Rejecting = true
		for i := range copies {
			restart(&copies[i])
		}
		lagging := copies[4]
		w.Catch(func(p Packet) bool { return is[message.Chunk](p) && p.To == lagging })
		w.Await("the trial restarts", allServe(copies[:4]))
		kill(copies...)
		w.Heal()
		w.Rejecting = false
		restart(&copies[4])
		w.Require("it does not take over", !takeOverAfterHearing(w, originals, copies[4:], 0))
		for i := range copies {
			restart(&copies[i])
		}
		latched(w, copies[0], "slot 4's storage was refused by a leader of era")
	})
}

// The leader's last ruling is slow, and reaches a copy between a survey and its roll call.
func TestARefusalThatArrivesAfterTheSurveyStopsTheRollCall(t *testing.T) {
	t.Run("before the promise", func(t *testing.T) { refusalAfterSurvey(t, false) })
	t.Run("at the recheck, if the copy promises all the same", func(t *testing.T) { refusalAfterSurvey(t, true) })
}

func refusalAfterSurvey(t *testing.T, promises bool) {
	trialScenario(t, func(w *World) {
		w.Be(LoneWitness)
		w.Excuse()
		w.Form()
		w.Run(second)
		originals := w.Processes()
		backups := backUpAll(originals)
		saveAmong(w, originals, "saved")
		rulings := w.Catch(func(p Packet) bool {
			ruling, ok := p.Body.(*message.Ruling)
			return ok && ruling.Refusal != ""
		})
		var copies []*Process
		for i, p := range originals {
			copies = append(copies, p.Twin(backups[i]))
		}
		w.Run(5 * second)
		w.Catch(func(p Packet) bool {
			if prepare, ok := p.Body.(*message.Prepare); ok && promises {
				prepare.Refused[p.To.Slot].Era = prepare.Term // as if the survey had weighed it
			}
			if !is[message.Prepare](p) || len(rulings.Caught) == 0 {
				return false
			}
			for _, ruling := range rulings.Caught {
				if ruling.To == p.To {
					ruling.deliver()
					rulings.Caught = nil
				}
			}
			return false
		})
		kill(originals...)
		w.Await("a ruling arrives", func() bool { return len(rulings.Caught) == 0 })
		latched(w, copies[0], "has only superseded storage")
	})
}

// The coordinator's survey was from before the group restarted without the copy.
func TestARefusedCopyMakesNoPromiseToARollCallThatAnotherHasOvertaken(t *testing.T) {
	for name, rebuilds := range map[string]bool{"by default": false, "where superseded storage is rebuilt": true} {
		variant(t, name, func(w *World) {
			w.RebuildSuperseded = rebuilds
			a, b, c, d, e := serving(w)
			five := []*Process{a, b, c, d, e}
			backups := backUpAll(five)
			restartAll(five)
			seated(w, five...)
			copied := five[4].Twin(backups[4])
			w.Await("the copy is refused", copied.Is(voter.Refused))
			late := &message.Prepare{Nonce: 1}
			late.Term = w.Roster().Era
			for slot, p := range append(five[:4:4], copied) {
				late.Promisers[slot] = p.self
			}
			Packet{To: copied, Message: message.Message{From: five[0].self, Body: late}}.deliver()
			w.Throughout(second, "it stays refused", copied.Is(voter.Refused))
		})
	}
}

// Copies call the roll, and that is slow to reach one of them. Meanwhile the originals restart under a lower term, and refuse it.
func TestARefusedCopyMakesNoPromiseToARollCallThatWasSurveyedBeforeItsRefusal(t *testing.T) {
	scenario(t, func(w *World) {
		idling(w)
		originals := w.Processes()
		kill(originals...)
		var copies []*Process
		for _, p := range originals {
			copies = append(copies, p.Twin(p.Dir.Copy()))
		}
		lower, higher := coordinatorOf(w, 1), coordinatorOf(w, 4)
		copied := copies[lower]
		others, prepares := onlyCoordinator(w, higher), w.Catch(is[message.Prepare])
		toCopy := func(p Packet) bool { return p.To == copied }
		w.Await("the copies call the roll", func() bool { return slices.ContainsFunc(prepares.Caught, toCopy) })
		late := prepares.Caught[slices.IndexFunc(prepares.Caught, toCopy)]
		kill(slices.Delete(copies, lower, lower+1)...)
		copied.Pause()
		others.Lift()
		prepares.Lift()
		others = onlyCoordinator(w, lower)
		restartAll(originals)
		seated(w, originals...)
		others.Lift()
		copied.Resume()
		refused(w, copied, evidence.SupersededStorage)
		w.Require("the late roll call has the higher term", late.Body.(*message.Prepare).Term > w.referee.term)
		late.deliver()
		w.Throughout(second, "it stays refused", copied.Is(voter.Refused))
	})
}

// Each copy makes the voter write a new seal, and drop an old one.
func TestALateRefusalDoesNotCallTheVotersOwnDirectoryRefusedForGood(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		beside := b.Twin(b.Dir)
		var first *Packet
		w.Catch(func(p Packet) bool {
			if ruling, ok := p.Body.(*message.Ruling); ok && p.To == beside && ruling.Refusal != "" && first == nil {
				first = &p
			}
			return false
		})
		w.Await("it is held off", beside.isHeldOff)
		for range 3 {
			w.Await("a copy is refused", b.Twin(b.Dir.Copy()).Is(voter.Refused))
		}
		first.deliver()
		w.Run(10 * ms)
		w.Require("it still says that it may succeed the voter", !beside.saysRefusedForGood())
	})
}

func TestALateFirstRefusalDoesNotCallTheVotersOwnDirectoryRefusedForGood(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		beside := b.Twin(b.Dir)
		rulings := w.Catch(func(p Packet) bool {
			ruling, ok := p.Body.(*message.Ruling)
			return ok && p.To == beside && ruling.Refusal != ""
		})
		w.Await("a refusal is on its way", func() bool { return len(rulings.Caught) > 0 })
		for range 3 {
			w.Await("a copy is refused", b.Twin(b.Dir.Copy()).Is(voter.Refused))
		}
		rulings.Caught[0].deliver()
		w.Run(10 * ms)
		w.Require("it does not say that it is refused for good", !beside.saysRefusedForGood())
		rulings.Lift()
		w.Await("it is held off", beside.isHeldOff)
		w.Require("it says that it may succeed the voter", !beside.saysRefusedForGood())
	})
}

// Its storage has changed under it, and then an operator gives the slot to a process elsewhere.
func TestAProcessInTheVotersDirectoryIsRefusedForGoodOnceTheVoterIsReplaced(t *testing.T) {
	for name, rebuilds := range map[string]bool{"by default": false, "where superseded storage is rebuilt": true} {
		variant(t, name, func(w *World) {
			w.RebuildSuperseded = rebuilds
			_, b, _, _, _ := serving(w)
			beside := b.Twin(b.Dir)
			w.Await("it is held off", beside.isHeldOff)
			heir := b.Twin(w.NewDirectory())
			w.Await("the other is held off", heir.isHeldOff)
			w.Replace(heir)
			w.Await("the other is seated", heir.Seated)
			b.Kill() // or its own refusal would bar the directory
			w.Require("it is refused for good", w.Within(10*second, beside.saysRefusedForGood))
		})
	}
}
