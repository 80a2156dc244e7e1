package sim

import (
	"path"
	"syscall"
	"testing"

	"example.com/muster/internal/lab/memfs"
)

func TestAGroupRestartsUnaidedOnceItsDisksCanBeRead(t *testing.T) {
	for _, err := range []syscall.Errno{syscall.EACCES, syscall.EIO} {
		for _, op := range memfs.Looks {
			t.Run(err.Error()+"/"+string(op), func(t *testing.T) {
				scenario(t, func(w *World) {
					a, b, c, d, e := serving(w)
					kept := save(w, "session")
					kill(a, b, c, d, e)
					for _, p := range []*Process{a, b, c} {
						p.Dir.Hide(path.Dir(p.Dir.Files()[0]), err, 10*second, op)
					}
					restart(&a, &b, &c, &d, &e)
					w.Run(10 * second)
					seated(w, a, b, c, d, e)
					kept()
				})
			})
		}
	}
}

func TestNewFileTimesUnseatNobody(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		kept, boot := save(w, "session"), a.self.Boot
		a.Dir.Touch()
		w.Throughout(5*second, "it keeps its seat", func() bool { return a.self.Boot == boot && a.Seated() })
		kept()
	})
}
