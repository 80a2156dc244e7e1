// Package admin is the operator's side of a fleet. It looks at the voters over HTTP, says what is
// wrong and what to do, and takes the steps of every command that changes a running fleet.
//
// A voter checks every order against its own evidence, so a stale view can only get an order refused.
// But what a recover, a restore or a move is to do is decided here, and shown to the operator first.
//
//	asking voters    client.go, signed.go, errors.go, await.go
//	looking          look.go finds a group's processes, and group.go puts their answers together
//	muster status    report.go, from diagnose.go (each group) and checks.go (the fleet); text.go prints it
//	orders           order.go, and then form.go, replace.go and recover.go
//	hash slots       hearing.go and record.go, and then moveplan.go, mover.go, transfer.go, resize.go
//	hosts            relocate.go, leaving.go, restart.go, and bundle.go for their files
//	backups          backup.go, restoreplan.go, restore.go
package admin
