// Package moves plans and carries out moves of hash slots, and resizes.
//
//	plan.go, step.go       what to do next, given the witnesses' records. They do no I/O, so the simulator runs them too
//	run.go, transfer.go    doing it, at a pace that spares the clients
//	checks.go, consult.go  what is refused before anything is frozen
package moves
