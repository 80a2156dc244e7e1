// Package sites takes a zone, or one host, out of service and back: `muster site status`, `drain`, `lose` and `return`.
//
// A [Layout] says where each slot's processes should run, and what they are doing. The decisions are pure functions
// of it: cost.go, standins.go and steps.go, and for one of two zones takeover.go. operator.go carries them out, with the orders of `replace` and `recover`,
// and with a [Platform], which starts and stops processes.
//
// Nothing here can give a vote. Nothing is remembered but what the platform has, so any command may be killed and run again.
package sites
