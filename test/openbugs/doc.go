// Package openbugs shows the open bugs that take whole fleets on several hosts. Each has a script in testdata, which
// exits 1 if its bug shows, 0 if the product is right, and 2 if it cannot set up. With --control it leaves the trigger out.
//
// The scripts take minutes, and need root. Run them with -tags openbugs. Whoever fixes a bug replaces its script with a test in Go.
package openbugs
