package rigtest

import (
	"errors"
	"os/exec"
	"path/filepath"
	"testing"
)

// CompileWithHiredis returns the program that a file of C makes.
func CompileWithHiredis(t testing.TB, source string) string {
	cc := Need(t, "cc", "gcc")
	if exec.Command(cc, "-fsyntax-only", "-include", "hiredis/hiredis.h", "-xc", "/dev/null").Run() != nil {
		Skip(t, errors.New("hiredis is missing: install libhiredis-dev"))
	}
	program := filepath.Join(t.TempDir(), "program")
	Output(t, exec.Command(cc, "-Wall", "-Wextra", "-Werror", source, "-lhiredis", "-o", program))
	return program
}
