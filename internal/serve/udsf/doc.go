// Package udsf is `muster udsf`: a gateway that serves Nudsf (3GPP TS 29.598) from a fleet, through the Go client.
// It keeps nothing that matters in memory, so any gateway can take any request, and any may be killed.
//
// Each resource is one session, whose key begins with "udsf:REALM/STORAGE/":
//
//	records/ID, timers/ID, subs-to-notify/ID, meta-schemas/ID    in the form of package record
//	settings, settings/{TAG}                                     what all gateways must agree on, and its copies (settings.go)
//	traces/...                                                   what a request leaves for others to find, for some minutes
//	outbox/...                                                   notices that await another attempt (package outbox)
//
// A request passes through gateway.go to the operation that routes.go names. A write is one SESSION.PUT,
// or else a read and then a put that is conditional on the version read (write.go). So each is linearizable.
//
// No request sends a notice. The store makes an event in the same entry as the change or the timer's firing,
// and some gateway turns that into notices (feeds.go and notices.go). It acknowledges the event only once
// each has been delivered, stored in the outbox, or reported as lost.
package udsf
