// Package openbugs shows the open bugs that take whole fleets on several hosts. Each has a script in testdata, which
// exits 1 if its bug shows, 0 if the product is right, and 2 if it cannot set up. With --control it leaves the trigger out.
// One that is a race, or needs a quiet machine, says so in a line that begins "# May not show: ", and may then exit 0.
//
// The scripts need root and the packages of .ci/install. Each takes minutes, and some need seven cores or 12 GB of memory,
// so run them with -tags openbugs -parallel 1 -timeout 2h. Whoever fixes a bug replaces its script with a test in Go.
package openbugs
