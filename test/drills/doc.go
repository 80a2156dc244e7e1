// Package drills runs every drill briefly. It is apart from the other tests of real
// processes because go test allows a package ten minutes, and on two cores both would not fit.
package drills
