//go:build full

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/lab/rig"
)

// A stock client does it all. The backup goes into a fleet of another size.
func TestARestoreKeepsTimersSelectionsAndFencedOwners(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{Groups: 1})
	must(t, s.do("EVENTS.SUBSCRIBE", "any", "amf", "TIMER", "DELETED").Err())
	must(t, s.do("OWNER.FENCE", "any", "dead").Err())
	must(t, s.do("SESSION.CREATE", "ue", "amf", "v", "TIMER", "far", "AFTER", time.Hour.Milliseconds(),
		"TIMER", "relative", "AFTER", 100, "EVERY", 100, "TIMER", "absolute", "AT", time.Now().UnixMilli(), "EVERY", 100).Err())
	folder := s.backUp()
	s.Close()

	s = newSite(t, rig.Options{Groups: 2})
	s.restore(folder)
	s.AwaitReady(s.all()...)
	s.Await("both repeating timers fire, and only those", func() error {
		page, err := s.do("EVENTS.READ", "ue", "amf").Slice()
		if err != nil {
			return err
		}
		var names []string
		for _, event := range page[2].([]any) {
			names = append(names, event.([]any)[2].(string))
		}
		slices.Sort(names)
		return rig.Says(fmt.Sprint("missed ", page[1], slices.Compact(names)), "missed 1 [absolute relative]")
	})
	for i := range 10 {
		s.Await("the owner is still fenced", func() error {
			return rig.Says(fmt.Sprint(s.do("SESSION.CREATE", fmt.Sprint(i), "dead", "v").Err()), "FENCED")
		})
	}
}

func TestARestoreIntoAFleetThatWasFormedAgainTellsALostConsumer(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{Groups: 1})
	folder := s.backUp()
	must(t, s.do("EVENTS.SUBSCRIBE", "any", "lost", "DELETED").Err())
	all := slices.Concat(s.all(), slices.Concat(s.Witnesses...))
	rig.Kill(all...)
	s.WipeDisks(all...)
	for _, name := range []string{"formed", "served", "bundle"} { // as in a copy of the folder from before it was formed
		must(t, os.RemoveAll(filepath.Join(s.Config.Dir, name)))
	}
	rig.RestartAll(all)
	s.MustRun("form")
	s.AwaitReady(all...)
	s.restore(folder)
	s.Await("it subscribes", func() error { return s.do("EVENTS.SUBSCRIBE", "any", "lost", "DELETED").Err() })
	page, err := s.do("EVENTS.READ", "any", "lost").Slice()
	must(t, err)
	if page[1] != int64(1) {
		t.Errorf("it has missed %v", page[1])
	}
}

func TestARestoreOverEmptyDisksTellsJustTheConsumerThatItHasLost(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{Groups: 1})
	folder := s.backUp()
	must(t, s.do("EVENTS.SUBSCRIBE", "any", "lost", "DELETED").Err())
	voters := s.all()
	rig.Kill(voters...)
	s.WipeDisks(voters...)
	rig.RestartAll(voters)
	s.AwaitState(rig.RecoveryRequired, voters...)
	s.restore(folder)
	s.AwaitReady(voters...)
	for missed, name := range []string{"new", "lost"} {
		s.Await(name+" subscribes", func() error { return s.do("EVENTS.SUBSCRIBE", "any", name, "DELETED").Err() })
		page, err := s.do("EVENTS.READ", "any", name).Slice()
		must(t, err)
		if page[1] != int64(missed) {
			t.Errorf("%s has missed %v", name, page[1])
		}
	}
}
