// Package require has the assertions that the tests of many packages share. Each ends the test if it fails.
package require

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// T is a test, a benchmark or a property's run.
type T interface {
	Helper()
	Fatalf(format string, args ...any)
}

// NoError is so common that a package's tests give it a short name, as a rule "must".
func NoError(t T, errs ...error) {
	if err := errors.Join(errs...); err != nil {
		t.Helper()
		t.Fatalf("%v", err)
	}
}

// ErrorSays requires an error that has some text.
func ErrorSays(t T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("the error is %v, and should say %q", err, text)
	}
}

// Eventually requires a condition to come true within some time.
func Eventually(t T, patience time.Duration, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting: %s", what)
		}
	}
}

// Skip skips a test that lacks an outside program or a feature of the kernel. With MUSTER_NO_SKIP=1, as in CI, it fails the test.
func Skip(t testing.TB, why error) {
	t.Helper()
	// The variable keeps a missing program from hiding a test. It is off so that the tests pass without root or outside
	// programs. Turn it on where all of them are installed. See journal/bugs/tests-of-real-syncs-could-skip-in-ci.md.
	if os.Getenv("MUSTER_NO_SKIP") == "1" {
		t.Fatal(why)
	}
	t.Skip(why)
}

// File returns the content of a file, given the parts of its path.
func File(t T, path ...string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(path...))
	NoError(t, err)
	return content
}
