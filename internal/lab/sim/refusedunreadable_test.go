package sim

import (
	"path"
	"syscall"
	"testing"

	"example.com/muster/internal/protocol/voter"
)

func TestARefusedCopyWhoseOldFilesCannotBeReadStaysRefused(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		dir := b.Dir.Copy()
		old := path.Dir(dir.Files()[0])
		twin := b.Twin(dir)
		w.Await("the copy is refused", twin.Is(voter.Refused))
		w.Run(5 * second)
		b.Kill()
		dir.Hide(old, syscall.EIO, 15*second, "read")
		w.Throughout(20*second, "the copy is not seated", func() bool { return !twin.Seated() })
		twin.Kill()
		b.Restart()
	})
}

func TestARefusedCopyStaysRefusedIfEveryManifestIsDamaged(t *testing.T) {
	for name, restarts := range map[string]bool{"as it runs": false, "between two starts": true} {
		variant(t, name, func(w *World) {
			_, b, _, _, _ := serving(w)
			twin := b.Twin(b.Dir.Copy())
			w.Await("the copy is refused", twin.Is(voter.Refused))
			b.Kill()
			for _, file := range twin.Dir.Files() {
				if path.Base(file) == "note" {
					twin.Dir.Rot(file, len(twin.Dir.Read(file))/2)
				}
			}
			if restarts {
				restart(&twin)
			}
			w.Throughout(20*second, "the copy is not seated", func() bool { return !twin.Seated() })
			w.Replace(twin)
			seated(w, twin)
		})
	}
}

func TestARefusedCopyStaysRefusedThoughARecoverGivesUpItsRefusal(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		backups := backUpAll(five)
		twin := five[4].Twin(backups[4])
		w.Await("the copy is refused", twin.Is(voter.Refused))
		savePastTails(w, "lost")
		twin.Pause()
		kill(five...)
		restartAllOn(five[:4], backups)
		latched(w, five[0], "the witnesses have recorded")
		recoverGroup(w, five[0])
		twin.Resume()
		w.Throughout(20*second, "the copy is not seated", func() bool { return !twin.Seated() })
		w.Replace(twin)
		seated(w, twin)
	})
}
