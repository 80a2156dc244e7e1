package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"example.com/muster/internal/config/fleet"
)

// A step is a change of the files outside a Kubernetes cluster, which must be checked from inside it first.
// Its code carries the word of the operator's pod to that folder, which reaches no voter. It guards against a slip, and is no secret.
//
// A code says when it was made. The folder takes it only if it has taken none that is as late, so no code works twice.
type step string

// codeLife limits the harm of a code that was never used, since the fleet may have changed after its check.
const codeLife = time.Hour

// retiring needs the groups to be empty.
func retiring(f, next *fleet.Config) step {
	return step(fmt.Sprintln(f.Name, "retire", f.Groups, next.Groups))
}

// usingWitnesses needs all the witnesses to serve.
func usingWitnesses(f *fleet.Config) step {
	return step(fmt.Sprintln(f.Name, "witnesses", len(f.WitnessVoters)))
}

// widening needs every witness to be whole.
func widening(f *fleet.Config) step { return step(fmt.Sprintln(f.Name, "widen")) }

// code returns the one for a check that has passed at some time.
func (s step) code(at time.Time) string {
	return fmt.Sprintf("%.4x%s", sha256.Sum256(fmt.Append(nil, s, at.UnixMilli())), strconv.FormatInt(at.UnixMilli(), 36))
}

// take returns why a code is no good for this step. Otherwise it uses the code up, unless this is a dry run.
func (s step) take(f *fleet.Config, code string, dryRun bool) error {
	const digestDigits = 8
	millis, _ := strconv.ParseInt(strings.ToLower(code[min(digestDigits, len(code)):]), 36, 64) // the comparison finds any error
	made := time.UnixMilli(millis)
	last, err := f.LastConfirmed()
	switch {
	case err != nil:
		return err
	case code == "":
		return errors.New("no code shows that")
	case code != s.code(made):
		return errors.New("that code is not for this step")
	case !made.After(last):
		return errors.New("that code is from before the last step")
	case time.Since(made) > codeLife:
		return errors.New("that code is over an hour old")
	case dryRun:
		return nil
	}
	return f.RecordConfirmed(made)
}
