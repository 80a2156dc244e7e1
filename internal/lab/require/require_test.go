package require

import (
	"errors"
	"testing"
)

type ending struct {
	testing.TB
	calls string
}

func (*ending) Helper()        {}
func (e *ending) Fatal(...any) { e.calls += "failed " }
func (e *ending) Skip(...any)  { e.calls += "skipped " }

func TestAMissingKernelFeatureFailsATestWhereNoneMaySkip(t *testing.T) {
	for setting, want := range map[string]string{"": "skipped ", "1": "failed skipped "} {
		t.Setenv("MUSTER_NO_SKIP", setting)
		var e ending
		if Skip(&e, errors.New("no seccomp")); e.calls != want {
			t.Errorf("with MUSTER_NO_SKIP=%q the test %s", setting, e.calls)
		}
	}
}
