package openbug

import "testing"

type verdict struct{ failed bool }

func (*verdict) Helper()                 {}
func (*verdict) Logf(string, ...any)     {}
func (v *verdict) Errorf(string, ...any) { v.failed = true }

func TestOnlyAFixedBugOrARequestFailsATest(t *testing.T) {
	for _, c := range []struct {
		name, env   string
		report      func(T, bool, string, ...any)
		seen, fails bool
	}{
		{"a bug that shows", "", Shows, true, false},
		{"a bug that is gone", "", Shows, false, true},
		{"a race that is lost", "", MayShow, true, false},
		{"a race that is won", "", MayShow, false, false},
		{"a bug that shows, on request", "fail", Shows, true, true},
		{"a race that is won, on request", "fail", MayShow, false, false},
	} {
		t.Setenv("MUSTER_OPEN_BUGS", c.env)
		var v verdict
		c.report(&v, c.seen, "a write is lost")
		if v.failed != c.fails {
			t.Errorf("%s: the test failed: %v", c.name, v.failed)
		}
	}
}
