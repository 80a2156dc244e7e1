package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/store/session"
)

// newFeature needs level 2, which a group takes by itself once it can, and newerFeature level 3.
var newerFeature = session.Op{Kind: session.Increment, Key: []byte("newer"), Delta: 1, ID: []byte("id")}
var newFeature = session.Op{Kind: session.SetMany, Keys: [][]byte{[]byte("new"), []byte("v")}}

// atLevel restarts a process as a build of a feature level.
func atLevel(w *World, level int, p *Process, dir *Directory) *Process {
	w.Level = level
	defer func() { w.Level = 0 }()
	return p.RestartOn(dir)
}

// servingWithOneOld is like serving, but e is of the first level. Five newer voters would leave that level at once.
func servingWithOneOld(w *World) (a, b, c, d, e *Process) {
	w.Level = session.FirstLevel
	a, b, c, d, e = serving(w)
	w.Level = 0
	for _, p := range []**Process{&d, &c, &b, &a} {
		*p = (*p).Restart()
		seated(w, *p)
	}
	w.Await("the first slot leads again", func() bool { return w.Leader() == a })
	return a, b, c, d, e
}

func TestANewFeatureWaitsUntilEveryVoterHasIt(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, e := servingWithOneOld(w)
		w.Require("it is refused", ask(w, a, newFeature).Refusal != nil)
		e.Kill()
		w.Require("even while the old voter is down", ask(w, a, newFeature).Refusal != nil)
		seated(w, e.Restart())
		w.Require("it works after the upgrade", ask(w, a, newFeature).Refusal == nil)
	})
}

func TestANewFeatureWorksWithAVoterDownAndAfterARollCall(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		restart(&a, &b, &c, &d, &e)
		w.Await("there is a leader", func() bool { return w.Leader() != nil && e.Seated() })
		e.Kill()
		w.Require("it works", ask(w, w.Leader(), newerFeature).Refusal == nil)
		e.Restart()
	})
}

func TestAnOlderBuildIsRefusedOnceANewFeatureHasBeenUsed(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Require("it works", ask(w, a, newFeature).Refusal == nil)
		w.Run(second)
		restart(&a, &b, &c, &d, &e) // the founding's snapshot must remember it
		seated(w, a, b, c, d, e)

		disk := e.Dir
		e.Kill()
		kept := unchanged(disk)
		e = atLevel(w, session.FirstLevel, e, disk)
		w.Await("it will not read its disk", func() bool { return strings.Contains(e.Status().Reason, "newer build") })
		w.Require("and leaves it as it was", kept() && !e.Ready())

		e = atLevel(w, session.FirstLevel, e, w.NewDirectory())
		w.Await("on an empty disk it is refused", func() bool { return e.Status().Grounds == evidence.OlderBuild })
		seated(w, e.RestartOn(disk))
	})
}

// The first release drops the level from a claim, and so from the roster.
func TestAVoterCorrectsItsLevelInTheRoster(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, e := servingWithOneOld(w)
		w.Catch(func(p Packet) bool {
			if claim, ok := p.Body.(*message.Claim); ok {
				claim.Level = 0
			}
			return false
		})
		seated(w, e.Restart())
		w.Run(second)
		w.Require("the new feature works", ask(w, a, newFeature).Refusal == nil)
	})
}

// The first release would ignore this op's flag, and so apply it differently.
var newFlag = session.Op{Kind: session.Subscribe, Key: []byte("billing"), Flags: session.Versioned}

// A roll call may seat the first release, or have it make the founding, since it checks no level.
// All that it does refuse is an unknown kind of op, and a snapshot of another format than 1.
func TestTheFirstReleaseCanReadNeitherTheLogNorASnapshotOfALaterLevel(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		var kinds []session.Kind // of the first op in each entry
		var formats []byte
		w.Catch(func(p Packet) bool {
			if m, ok := p.Body.(*message.Raft); ok {
				for _, entry := range m.Message.GetEntries() {
					if data := entry.GetData(); bytes.Contains(data, newFlag.Key) {
						kinds = append(kinds, session.Kind(data[replica.HeaderSize]))
					}
				}
			}
			if chunk, ok := p.Body.(*message.Chunk); ok && bytes.Contains(chunk.Data, newFlag.Key) {
				formats = append(formats, chunk.Data[1])
			}
			return false
		})
		w.Require("it works", ask(w, a, newFlag).Refusal == nil)
		w.Require("its entry begins with a new kind", len(kinds) > 0 && slices.Min(kinds) > session.Unsubscribe)
		restart(&a, &b, &c, &d, &e)
		seated(w, a, b, c, d, e)
		w.Require("the founding has a new format", len(formats) > 0 && slices.Min(formats) > 1)
	})
}

func TestAWriteIsRepeatedAcrossTheFirstUseOfANewFeature(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := servingWithOneOld(w)
		before, after := create(w, "before"), create(w, "after")
		first := w.Do(before).Version
		e = e.Restart()
		seated(w, e)
		w.Do(newFeature)
		second := w.Do(after).Version
		for range 2 {
			w.Require("each gets its first reply", w.Do(before).Version == first && w.Do(after).Version == second)
			restart(&a, &b, &c, &d, &e)
			seated(w, a, b, c, d, e)
		}
	})
}
