package sim

import (
	"strings"
	"testing"

	"example.com/muster/internal/session"
	"example.com/muster/internal/voter"
	"example.com/muster/internal/voter/evidence"
)

var newFeature = session.Op{Kind: session.SetMany, Keys: [][]byte{[]byte("new"), []byte("v")}}

// atLevel restarts a process as a build of a feature level.
func atLevel(w *World, level int, p *Process, dir *Directory) *Process {
	w.Level = level
	defer func() { w.Level = 0 }()
	return p.RestartOn(dir)
}

func TestANewFeatureWaitsUntilEveryVoterHasIt(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, e := serving(w)
		e = atLevel(w, session.FirstLevel, e, e.Dir)
		seated(w, e)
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
		w.Require("it works", ask(w, w.Leader(), newFeature).Refusal == nil)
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
		a, _, _, _, e := serving(w)
		w.Catch(func(p Packet) bool {
			if claim, ok := p.Body.(*voter.Claim); ok {
				claim.Level = 0
			}
			return false
		})
		seated(w, e.Restart())
		w.Run(second)
		w.Require("the new feature works", ask(w, a, newFeature).Refusal == nil)
	})
}
