// Package admin is how the operator's commands see a running fleet. It asks the voters over HTTP, puts their answers
// together, and delivers signed orders. The packages beside it build each command's procedure on that.
//
// A voter checks every order against its own evidence, so a stale view can only get an order refused.
//
//	asking voters    client.go, signed.go, errors.go, wait.go
//	looking          look.go finds a group's processes, and group.go puts their answers together
//	orders           order.go
//	hash slots       hearing.go asks each group what it holds, and ownership.go merges the answers
//	wording          words.go, problem.go, printer.go
package admin
