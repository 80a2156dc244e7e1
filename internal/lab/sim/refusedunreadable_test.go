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
