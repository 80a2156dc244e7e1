package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/drill/recorder"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/witness"
)

// A stage is what scenes are played on. It belongs to the script's goroutine.
type stage struct {
	*rig.Fleet
	opts      Options
	ctx       context.Context
	log       *record.Writer
	random    *rand.Rand // chooses faults and victims
	placing   *rand.Rand // chooses addresses, so that a seed means the same faults on loopback
	recorder  *recorder.Recorder
	groups    []group
	witnesses []group
	bans      []ban
	// unconfirmed are the killed voters that have moved off a machine with nobody to confirm their death, until they rejoin.
	unconfirmed group

	clients   sync.WaitGroup
	clientCtx context.Context
}

// A group is the process that should hold each slot. Scenes keep it up to date.
type group []*rig.Process

// groupOf returns the data group or witness that a process belongs to.
func (s *stage) groupOf(p *rig.Process) group {
	if w, ok := witness.Of(p.Group); ok {
		return s.witnesses[w]
	}
	return s.groups[p.Group]
}

// everyGroup returns the data groups and the witnesses.
func (s *stage) everyGroup() []group { return slices.Concat(s.groups, s.witnesses) }

func (s *stage) everyone() group { return slices.Concat(s.everyGroup()...) }

// without returns the group's other processes.
func (g group) without(some ...*rig.Process) group {
	return slices.DeleteFunc(slices.Clone(g), func(p *rig.Process) bool { return slices.Contains(some, p) })
}

func (g group) String() string {
	names := make([]string, len(g))
	for i, p := range g {
		names[i] = p.Name
	}
	return strings.Join(names, ", ")
}

// Helper, Context and Fatalf make a stage a rig.T.
func (s *stage) Helper()                  {}
func (s *stage) Context() context.Context { return s.ctx }

func (s *stage) Fatalf(format string, args ...any) { s.must(fmt.Errorf(format, args...)) }

// must ends the script if a step of its own has failed.
func (s *stage) must(err error) {
	if err != nil {
		s.find(0, "the drill stopped early", err)
		runtime.Goexit()
	}
}

// awaitWrites waits until the load has had some writes saved in a group. A
// client may take a while to find a new leader, and a fault that comes before it
// has would have nothing to lose.
func (s *stage) awaitWrites(g group) {
	number := g[0].Group
	enough := s.recorder.Saved(number) + int64(s.opts.Clients) + 1 // the rest may have been sent already
	s.Await("the load's writes are saved", func() error {
		if missing := enough - s.recorder.Saved(number); missing > 0 {
			return fmt.Errorf("group %d is %d short", number, missing)
		}
		return nil
	})
}

// work is linger for a group that should be serving.
func (s *stage) work(g group) {
	s.awaitWrites(g)
	s.linger()
}

// linger leaves things as they are for a while.
func (s *stage) linger() { s.sleep(s.opts.Linger) }

func (s *stage) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-s.ctx.Done():
		s.Fatalf("interrupted")
	}
}

// watch has the recorder question a process for as long as it lives.
func (s *stage) watch(p *rig.Process, pace time.Duration) {
	ctx, cancel := context.WithCancel(s.clientCtx)
	go func() {
		<-p.Exited()
		cancel()
	}()
	s.clients.Go(func() { s.recorder.Watch(ctx, p.Addr(), p.Group, pace) })
}

// watchClosely is for a process that has a part in a scene.
func (s *stage) watchClosely(p *rig.Process) { s.watch(p, s.recorder.ClosePace()) }

func (s *stage) mark(kind record.MarkKind, format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	s.log.Mark(record.Mark{At: s.log.Now(), Kind: kind, Text: text})
	if kind != record.Scene {
		text = "  " + text
	}
	s.say(text)
}

func (s *stage) say(text string) {
	fmt.Fprintf(s.opts.Progress, "%7.1fs  %s\n", s.log.Now().Seconds(), text)
}
