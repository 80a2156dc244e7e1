package rigtest

import (
	"context"
	"os"

	"example.com/muster/internal/lab/rig"
)

// ForExamples boots a fleet for code that has no testing.TB, and ends the program
// if it cannot. The caller must call stop, as a rule from TestMain.
func ForExamples(o rig.Options) (f *rig.Fleet, stop func()) {
	var err error
	if o.Binary, err = build(); err != nil {
		panic(err)
	}
	if o.Root, err = os.MkdirTemp("", "muster-test-"); err != nil {
		panic(err)
	}
	f = rig.New(rig.Program{Ctx: context.Background()}, o)
	f.Boot()
	return f, func() {
		f.Close()
		os.RemoveAll(o.Root)
	}
}
