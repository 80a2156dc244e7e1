package rig

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// Eventually returns nil as soon as condition does, or its last error once the
// fleet's patience has run out.
func (f *Fleet) Eventually(condition func() error) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), f.Patience)
	defer cancel()
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, 100*time.Millisecond) {
		err := condition()
		if err == nil {
			return nil
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return fmt.Errorf("not so after %v: %w", f.Patience, err)
		}
	}
}

// Await is Eventually for a condition that must come true.
func (f *Fleet) Await(what string, condition func() error) {
	f.t.Helper()
	if err := f.Eventually(condition); err != nil {
		f.t.Fatalf("waiting until %s: %v", what, err)
	}
}

// Throughout insists that a condition holds whenever it is looked at, for a while.
func (f *Fleet) Throughout(d time.Duration, what string, condition func() error) {
	f.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if err := condition(); err != nil {
			f.t.Fatalf("expected that %s: %v", what, err)
		}
	}
}

// AwaitReady waits until each process has been ready.
func (f *Fleet) AwaitReady(processes ...*Process) {
	f.t.Helper()
	f.Await("all are ready", AreReady(processes...))
}

// AwaitStarted waits until every process that is running, and not paused, tells its status.
// Call it before `muster migrate`, which starts a local fleet's voters by itself if none answers.
func (f *Fleet) AwaitStarted() {
	f.t.Helper()
	for _, p := range f.processes {
		f.Await(p.Name+" has started", func() (err error) {
			if p.Running() && !p.Frozen() {
				_, err = p.Status()
			}
			return err
		})
	}
}

// AwaitState waits until each process has been in a state.
func (f *Fleet) AwaitState(state State, processes ...*Process) {
	f.t.Helper()
	f.Await("all are "+string(state), AreIn(state, processes...))
}

// Leader waits until one of the processes leads their group and is ready.
func (f *Fleet) Leader(among ...*Process) *Process {
	f.t.Helper()
	var leader *Process
	f.Await("there is a leader", func() (err error) {
		leader, err = FindLeader(among...)
		return err
	})
	return leader
}

// FindLeader asks each process once.
func FindLeader(among ...*Process) (*Process, error) {
	for _, p := range among {
		if status, _ := p.Status(); status.Role == "leader" && p.Ready() == nil {
			return p, nil
		}
	}
	return nil, fmt.Errorf("none of %v leads", among)
}

// AwaitCaughtUp waits until some voters of a group have applied all that was saved before the call. One of them must lead.
func (f *Fleet) AwaitCaughtUp(voters ...*Process) {
	f.t.Helper()
	leader, err := f.Leader(voters...).Status()
	f.must(err)
	f.Await("all have caught up", each(voters, func(p *Process) error {
		status, err := p.Status()
		if err == nil && status.Applied < leader.Applied {
			err = fmt.Errorf("has applied %d of %d entries", status.Applied, leader.Applied)
		}
		return err
	}))
}

// ErrNotLeading marks a step's failure that is no refusal, but that a change of leader would explain.
var ErrNotLeading = errors.New("it may have stopped leading")

// Refusal matches the errors with which a voter that is losing its leadership may answer any command.
var Refusal = regexp.MustCompile(`\b(MOVED|TRYAGAIN|CLUSTERDOWN|UNKNOWN)\b`)

func electionExplains(err error) bool {
	var broken net.Error
	return Refusal.MatchString(err.Error()) || errors.Is(err, ErrNotLeading) || errors.Is(err, io.EOF) || errors.As(err, &broken)
}

// WithLeader runs a step that needs one process to lead throughout, and insists that it succeeds.
// On a busy machine leadership can change at any moment, so a step is run again with the next
// leader if the status shows that this one has been deposed meanwhile. But an election excuses no
// wrong answer: the step's error must quote a Refusal, or wrap a connection's error or ErrNotLeading.
func (f *Fleet) WithLeader(among []*Process, step func(leader *Process) error) {
	f.t.Helper()
	f.Await("one voter leads for a whole step", func() error {
		leader := f.Leader(among...)
		before, err := leader.Status()
		if err != nil || before.Role != "leader" {
			return errors.Join(err, fmt.Errorf("%v no longer leads", leader))
		}
		if err = step(leader); err == nil {
			return nil
		}
		if !electionExplains(err) {
			f.t.Fatalf("at %v: %v", leader, err)
		}
		if after, _ := leader.Status(); after.Role == "leader" && after.Term == before.Term {
			f.t.Fatalf("while %v led: %v", leader, err)
		}
		return err
	})
}

// PromotePreferred makes a group's preferred voter lead. It restarts any other that does, and puts the
// new process in its place in voters, which is by slot. Waiting would not do: on a busy
// machine a voter may be found slow, and be passed over for minutes.
func (f *Fleet) PromotePreferred(voters []*Process) {
	f.t.Helper()
	f.Await("the preferred voter leads", func() error {
		leader := f.Leader(voters...)
		if leader.Slot == f.Config.Preference(leader.Group)[0] {
			return nil
		}
		leader.Term()
		voters[leader.Slot] = f.Start(leader.Place)
		f.AwaitReady(voters...)
		return fmt.Errorf("%v led", leader)
	})
}

// Followers returns the processes other than their Leader.
func (f *Fleet) Followers(among ...*Process) []*Process {
	f.t.Helper()
	var followers []*Process
	leader := f.Leader(among...)
	for _, p := range among {
		if p != leader {
			followers = append(followers, p)
		}
	}
	return followers
}

// AreReady is the condition that each process has been seen ready.
func AreReady(processes ...*Process) func() error {
	return each(processes, func(p *Process) error {
		if err := p.Ready(); err != nil {
			status, _ := p.Status()
			return fmt.Errorf("is %v: %w", status, err)
		}
		return nil
	})
}

// AreHeldOff is the condition that each process has been seen to wait only because its slot's voter is alive.
func AreHeldOff(processes ...*Process) func() error {
	return each(processes, func(p *Process) error {
		status, err := p.Status()
		if err == nil && (status.State != Waiting || status.Grounds == "") {
			err = fmt.Errorf("is %v", status)
		}
		return err
	})
}

// AreIn is the condition that each process has been seen in a state.
func AreIn(state State, processes ...*Process) func() error {
	return each(processes, func(p *Process) error {
		status, err := p.Status()
		if err == nil && status.State != state {
			err = fmt.Errorf("is %v", status)
		}
		return err
	})
}

// NoneReady is the condition that each process is running, and is not ready now.
func NoneReady(processes ...*Process) func() error {
	return func() error {
		return each(processes, func(p *Process) error {
			if p.Ready() == nil {
				return errors.New("is ready")
			}
			return nil
		})()
	}
}

// each makes a condition that remembers which processes have passed, so that a
// wait for thousands asks most of them once.
func each(processes []*Process, test func(*Process) error) func() error {
	const atOnce = 32
	return func() error {
		for len(processes) > 0 {
			batch := processes[:min(atOnce, len(processes))]
			var asking errgroup.Group
			for _, p := range batch {
				asking.Go(func() error { return p.passes(test) })
			}
			if err := asking.Wait(); err != nil {
				return err
			}
			processes = processes[len(batch):]
		}
		return nil
	}
}

func (p *Process) passes(test func(*Process) error) error {
	if !p.Running() {
		return fmt.Errorf("%v has exited:\n%s", p, p.LogTail())
	}
	if err := test(p); err != nil {
		return fmt.Errorf("%v %w", p, err)
	}
	return nil
}

// Says returns an error unless a text has all that is wanted.
func Says(text string, wanted ...string) error {
	for _, want := range wanted {
		if !strings.Contains(text, want) {
			return fmt.Errorf("no %q in:\n%s", want, text)
		}
	}
	return nil
}
