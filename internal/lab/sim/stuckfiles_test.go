package sim

import (
	"path"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/voter"
)

func TestAVoterKeepsItsSeatBesideASubdirectoryThatCannotBeRenamed(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		old := path.Dir(b.Dir.Files()[0])
		restart(&b)
		b.Dir.Hide(old, syscall.EXDEV, time.Hour, memfs.Rename)
		w.Await("it rejoins", b.Seated)
		w.Throughout(5*second, "it keeps its seat", func() bool { return b.voter.Counters().DiskFailures == 0 })
	})
}

func TestVotersWithCorruptSubdirectoriesAreRebuiltAndCanRestart(t *testing.T) {
	scenario(t, func(w *World) {
		serving(w)
		five := w.Processes()
		for i := range five {
			old := path.Dir(five[i].Dir.Files()[0])
			restart(&five[i])
			five[i].Dir.Hide(old, syscall.EUCLEAN, time.Hour, memfs.Looks...)
			w.Await("it is rebuilt", five[i].Seated)
			w.Run(2 * second)
		}
		for range 2 {
			restartAll(five)
			for _, p := range five {
				w.Await("the group restarts", p.Is(voter.Serving))
			}
			w.Run(2 * second)
		}
	})
}
