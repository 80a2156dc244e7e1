// Package test checks Muster from outside, as real processes with real sockets
// and disks, through the built program and stock clients.
//
// No test here asserts how fast anything is. Each waits for a condition, with
// patience enough for a busy machine. When one fails it names the directory in
// which the voters' logs and data are kept.
package test
