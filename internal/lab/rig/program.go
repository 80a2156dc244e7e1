package rig

import (
	"context"
	"fmt"
	"os"
	"os/exec"
)

// A Program is the T of a script that is a program of its own, and not a test.
type Program struct {
	Ctx context.Context
	// Epilogue, if set, is printed after a failure.
	Epilogue string
}

// Helper, Context and Fatalf make a Program a T.
func (Program) Helper()                    {}
func (p Program) Context() context.Context { return p.Ctx }

// Fatalf ends the program, and so every voter that is not detached. The files stay.
func (p Program) Fatalf(format string, args ...any) {
	fmt.Fprintf(os.Stderr, format+"\n", args...)
	if p.Epilogue != "" {
		fmt.Fprintln(os.Stderr, p.Epilogue)
	}
	os.Exit(1)
}

// Must is Fatalf for an error, if there is one.
func (p Program) Must(err error) {
	if err != nil {
		p.Fatalf("%v", err)
	}
}

// Build compiles the muster program of the module that this one runs in.
func Build(path string, flags ...string) error {
	args := append(append([]string{"build", "-o", path}, flags...), "example.com/muster/cmd/muster")
	if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("building muster: %w\n%s", err, out)
	}
	return nil
}
