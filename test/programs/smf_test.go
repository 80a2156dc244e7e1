//go:build full

package programs

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/rig/rigtest"
)

func TestTheSMFInCLosesNothing(t *testing.T) {
	losesNothing(t, func(s *site) program {
		return newSMF(s, rigtest.CompileWithHiredis(s, "../../examples/proxy/smf.c"))
	})
}

func TestTheSMFInPythonLosesNothing(t *testing.T) {
	losesNothing(t, func(s *site) program {
		const python = "/usr/bin/python3"
		if err := exec.Command(python, "-c", "import redis").Run(); err != nil {
			rigtest.Skip(s, fmt.Errorf("%w: install python3-redis", err))
		}
		script, err := filepath.Abs("../../examples/proxy/smf.py")
		must(s, err)
		return newSMF(s, python, script)
	})
}

// An smf is one of the programs in examples/proxy. It is run once for each batch.
type smf struct {
	*site
	command []string
	store   *redis.Client
	// holders has the key that was found with each alias.
	holders map[any]any
}

func newSMF(s *site, command ...string) program { return &smf{s, command, s.database(), map[any]any{}} }

func (*smf) start() *daemon { return &daemon{kill: func() {}} }

func (f *smf) serve(b batch) error {
	return f.run(slices.Concat([]string{"env", "DATABASE=1", "PASSWORD=" + f.Password}, f.command,
		[]string{"127.0.0.1", strconv.Itoa(f.Port), strconv.Itoa(b.first), strconv.Itoa(b.count)})...)
}

// verify expects a third of the sessions to have been modified once, a third to be newcomers', and the rest to be gone.
func (f *smf) verify(b batch) error {
	for n := range b.count {
		key, heir := fmt.Sprintf("pdu:%d:%d", b.first, n), fmt.Sprint(b.first, "-b")
		want := [][]any{{key, "established, modified", heir, 2}, {key + ":new", "established", heir, 2}, nil}[n%3]
		found, err := f.store.Do(f.Context(), "SESSION.LOOKUP", fmt.Sprintf("seid:%d:%d", b.first, n)).Slice()
		var got []any
		if err == nil {
			aliases := found[7].([]any)
			got = []any{found[0], found[1], found[3], len(aliases)}
			for _, alias := range aliases {
				if other := f.holders[alias]; other != nil {
					return fmt.Errorf("%s and %s both have %s", other, found[0], alias)
				}
				f.holders[alias] = found[0]
			}
		}
		if err != nil && err != redis.Nil || !slices.Equal(got, want) {
			return fmt.Errorf("the SEID of %s leads to %v, not %v: %v", key, got, want, err)
		}
	}
	return nil
}
