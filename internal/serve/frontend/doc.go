// Package frontend serves clients. It decides where each command belongs, when it
// may go to the voter, and what its client is told if it cannot. Package resp does
// the parsing and encoding.
//
// A connection is a state machine from bytes to bytes, with no goroutine or socket
// of its own. It runs on the voter's goroutine, or in a busy leader on a porter's (porter.go). The commands that arrive
// together form a burst, which is one request to the voter. A reply that needs no
// voter, such as a redirect or an error, waits inside the burst, so that replies
// keep the order of their commands. Nothing is allocated for an ordinary command
// that succeeds.
//
// A command passes through these files:
//
//	conn.go         reads it from the connection's input
//	dispatch.go     finds it in table.go, and checks the password and the arguments
//	permissions.go  refuses it if it is beyond its user's role or prefixes (login.go)
//	route.go        redirects it if its keys belong to another group
//	share.go        makes it wait (queue.go) if its connection or its user has used its share of the voter
//	shed.go         refuses it instead, if the client prefers that under overload (overload.go), lowest priority first (terms.go)
//	room.go         decides whether the store has room for it
//	burst.go        joins it to those that arrived beside it
//	exchange.go     gives those to the voter, and takes their results back
//	relay.go        gives it to the leader instead, if it is a read that a follower cannot redirect
//	pending.go      turns the results into a reply
//	moving.go       holds its reply back if its hash slot is between groups
//	order.go        keeps later commands from overtaking it if the voter refuses it
//
// maptrust.go says when the routing map is withheld, and deadlock.go ends a pipeline that is too long to keep.
// account.go says what users are charged for, and reclaim.go and limits.go bound what they can
// make a voter hold. The other files are commands that need a connection's state or the routing map.
package frontend
