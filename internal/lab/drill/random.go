package drill

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/rig"
)

// stormFaults is how many faults one storm brings.
const stormFaults = 16

// randomScenes alternates storms with the other drills' scenes, shuffled. The
// seed fixes the scenes and their random choices, but not how processes are scheduled.
func randomScenes(s *stage) iter.Seq[scene] {
	storms := []scene{
		{title: "a storm of crashes, pauses and partitions", play: func(s *stage, g group) { s.storm(g, nil) }},
		{title: "a storm, with copies and lost disks in two slots", play: func(s *stage, g group) { s.storm(g, s.draw(2, g)) }},
	}
	scenes := slices.Concat(pauseScenes(), drainScenes(), diskScenes(), majorityScenes(), networkScenes())
	end := time.Now().Add(s.opts.Length)
	return func(yield func(scene) bool) {
		for {
			for n, i := range s.random.Perm(len(scenes)) {
				for _, next := range []scene{storms[n%2], scenes[i]} {
					if time.Now().After(end) || !yield(next) {
						return
					}
				}
			}
		}
	}
}

// A storm throws faults at a group without waiting for it to recover from any,
// so that they land in the middle of elections, handoffs and roll calls.
type storm struct {
	*stage
	g group
	// unsound has the backups of the slots whose disks may be harmed.
	unsound map[int][]string
	copies  group
}

func (s *stage) storm(g, unsound group) {
	st := &storm{stage: s, g: g, unsound: map[int][]string{}}
	for _, p := range unsound {
		st.unsound[p.Slot] = []string{p.Backup()}
	}
	for range stormFaults {
		p := s.draw(1, g)[0]
		if _, harm := st.unsound[p.Slot]; harm && s.random.IntN(4) > 0 {
			st.harmDisk(p)
		} else {
			st.harmProcess(p)
		}
		s.sleep(time.Duration(s.random.ExpFloat64() * float64(400*time.Millisecond)))
	}
	st.calm()
	if len(unsound) == 0 {
		s.expectRejoin(g...)
		return
	}
	if len(st.copies) > 0 {
		s.expect(record.NeverGuesses, "the group serves beside its copies, with an operator's help only where it asked for it", st.mend)
		s.awaitWrites(g)
		st.linger()
		st.kill(st.copies...)
		st.copies = nil
	}
	s.expect(record.NeverGuesses, "the group serves, with an operator's help only where it asked for it", st.mend)
}

func (st *storm) harmProcess(p *rig.Process) {
	switch roll := st.random.IntN(10); {
	case !p.Running():
		st.restart(p)
	case roll < 2:
		st.kill(p)
	case roll < 4:
		st.kill(p)
		st.restart(p)
	case roll < 5:
		victims := st.draw(3+st.random.IntN(3), st.g)
		st.kill(victims...)
		st.restart(victims...)
	case roll < 7:
		st.mark(record.Fault, "SIGSTOP %v", p)
		p.Pause()
	case roll < 8 && st.Network != nil:
		st.isolate(st.draw(1+st.random.IntN(2), st.g))
	case roll < 9 && st.Network != nil:
		st.drop(group{p}, st.draw(1+st.random.IntN(4), st.g.without(p)))
	default:
		st.thaw()
	}
}

func (st *storm) harmDisk(p *rig.Process) {
	backups := st.unsound[p.Slot]
	backup := backups[st.random.IntN(len(backups))]
	st.unsound[p.Slot] = append(backups, st.Copy(p.Data))
	startBeside := func(data, what string) {
		st.copies = append(st.copies, st.Start(st.placeCopy(p.Place).On(data)))
		st.mark(record.Fault, "start %v on %s of %v", st.copies[len(st.copies)-1], what, p)
	}
	switch st.random.IntN(8) {
	case 0:
		startBeside(p.Backup(), "a copy")
	case 1:
		startBeside(st.Copy(backup), "an old copy")
	case 2:
		startBeside(st.HardLink(p.Data), "a hard-linked copy")
	case 3:
		startBeside(p.Data, "the directory")
	case 4:
		st.mark(record.Fault, "delete the files of %v", p)
		st.Wipe(p.Data)
	case 5:
		st.mark(record.Fault, "restore a backup under %v", p)
		st.Restore(p.Data, backup)
	case 6:
		st.mark(record.Fault, "overwrite the files of %v in place", p)
		st.Overwrite(p.Data, backup)
	case 7:
		st.mark(record.Fault, "flip a bit in every file of %v", p)
		st.Corrupt(p.Data, st.random)
	}
}

// thaw ends every pause and partition.
func (st *storm) thaw() {
	st.mark(record.Repair, "SIGCONT to all")
	rig.Resume(st.g...)
	if st.Network != nil {
		st.heal()
	}
}

// calm leaves at least one process running for each slot, and every copy.
func (st *storm) calm() {
	st.thaw()
	for _, p := range st.g {
		if !p.Running() {
			st.restart(p)
		}
	}
}

// mend does what the voters tell an operator to do, and says whether every slot
// has a process that is ready.
func (st *storm) mend() error {
	running := slices.Concat(st.g, st.copies)
	vacant := slices.Clone(st.g)
	for _, p := range running {
		if p.Ready() == nil {
			vacant = vacant.without(st.g[p.Slot])
		}
	}
	if len(vacant) == 0 {
		return st.TryRepairAliases(st.g[0].Group)
	}
	unready := fmt.Errorf("no process is ready in the slots of %v: %w", vacant, rig.AreReady(vacant...)())
	for _, p := range vacant {
		if reason, latched := st.stays(p, rig.RecoveryRequired); latched {
			st.mark(record.Repair, "muster recover, as %v says: %s", p, reason)
			return errors.Join(st.Recover(p.Group), unready)
		}
	}
	for _, p := range vacant {
		if _, harmed := st.unsound[p.Slot]; !harmed || len(vacant) == len(st.g) {
			continue
		}
		if reason, refused := st.stays(p, rig.Refused); refused {
			st.mark(record.Repair, "muster replace, as %v says: %s", p, reason)
			return errors.Join(st.Replace(p), unready)
		}
	}
	return unready
}

// stays reports whether a process is in a state, and still is after the while
// that an operator would give it to clear by itself.
func (st *storm) stays(p *rig.Process, state rig.State) (reason string, still bool) {
	if rig.AreIn(state, p)() != nil {
		return "", false
	}
	st.sleep(3 * time.Second)
	status, _ := p.Status()
	return status.Reason, status.State == state
}
