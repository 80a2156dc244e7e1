// Package openbug marks a test as expected to fail, because it shows a bug that is still open.
//
// Such a test is named TestOpenBug..., and docs/known-issues.md cites it. It sets its case up as any
// other test does, so a failure there is a real one. Only the bug's own symptom is passed to this package.
// With MUSTER_OPEN_BUGS=fail the symptom fails the test, which is how to see it:
//
//	MUSTER_OPEN_BUGS=fail go test -tags full -run '^TestOpenBug' ./...
package openbug

import (
	"fmt"
	"os"
)

// T is a test.
type T interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Shows reports the symptom of a bug that appears in every run. The test fails once the symptom is
// gone, so that whoever fixes the bug turns it into a regression test and deletes the known issue.
func Shows(t T, seen bool, symptom string, args ...any) {
	t.Helper()
	if !seen {
		t.Errorf("an open bug no longer shows: %s\nIf it is fixed, make this a regression test, and delete its entry in docs/known-issues.md.",
			fmt.Sprintf(symptom, args...))
		return
	}
	MayShow(t, seen, symptom, args...)
}

// MayShow reports the symptom of a bug that depends on a race. The test passes whether or not it was seen.
func MayShow(t T, seen bool, symptom string, args ...any) {
	t.Helper()
	symptom = fmt.Sprintf(symptom, args...)
	switch {
	case !seen:
		t.Logf("an open bug did not show in this run: %s", symptom)
	// The variable shows each open bug as a failure. It is off so that CI passes while bugs are open.
	// Turn it on to see them, or while you fix one.
	case os.Getenv("MUSTER_OPEN_BUGS") == "fail":
		t.Errorf("open bug: %s", symptom)
	default:
		t.Logf("expected failure: %s", symptom)
	}
}
