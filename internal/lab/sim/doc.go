// Package sim runs the production voter, sessions and storage on a fake clock,
// network and disk. A seed fixes a run completely.
//
// A [World] is one group. A script does things to it: [Random] at random, and
// the tests of this package by name. Whatever the script does, a referee that
// sees every process checks the five promises at each step, and [World.Settle]
// ends the faults and demands that the group recover. docs/evidence/simulator.md says
// how to run it and what it leaves out.
//
// # Reading order
//
//	agenda.go, thread.go       time, and code that blocks in it
//	process.go, network.go     what the server would be to a voter
//	control.go, operator.go    what a script does to processes
//	drive.go, directory.go     and to disks
//	clients.go, workload.go    the load; history.go judges what it saw
//	feed.go, aliases.go        the load on expiry events and secondary keys
//	referee.go, commits.go     the checks at every step, with readiness.go and acknowledged.go
//	soundness.go, settle.go    the limit of a witness's promises, and liveness
//	kind.go                    a data group, or a witness by itself
//	witnesses.go, receipts.go  the groups that keep records, and what is promised with them, where there is no such limit
//	adversary.go, faults.go    the adversary of a random run, with witnessadversary.go
//	fleet.go, fleet*.go        several groups, with hash slots moving between them
package sim
