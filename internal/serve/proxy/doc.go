// Package proxy is one address that looks like one Redis server, for programs that do not speak Redis Cluster.
//
// It passes commands to the fleet through the Go client, which finds leaders and repeats a write under
// one ID until its outcome is known. The proxy holds nothing that matters, and keeps six rules.
//
//  1. Each command that it has received is applied once, even if the program then hangs up.
//  2. One connection's commands take effect in the order sent, and all replies come in that order. If it is
//     unordered, only those on one hash slot do. A listing always waits for all before it, and holds up all after it.
//     A command also comes after the writes of every connection that had hung up when it arrived.
//  3. An error reply means that the command was not applied. If the proxy cannot be sure of that, it
//     closes the connection in place of the reply, and starts nothing more from it.
//  4. A listing covers every group, even while hash slots move.
//  5. Its memory is bounded, whatever programs send or leave unread.
//  6. A read waits until it is answered, unless it was pipelined with a write.
//
// To follow a command, read conn.go (from the socket), order.go and sequence.go (when it may start), forward.go
// (to the fleet, and which errors are true) and outbox.go (back to the socket). memory.go has the bounds.
// departures.go has the queue in which others wait once a program has hung up, and reach.go says where.
// bequests.go and tours.go say when a command may pass a fence, and inflow.go and farend.go uncover a hang-up that is stuck behind unread input.
// resends.go refuses a write that such a program's library may have sent again.
// lone.go is the short way for a command that is all its connection has, and gets.go for a pipeline of GETs.
// split.go has the commands on several hash slots, and snapshot.go reads those at one instant.
// aliases.go, owners.go, pools.go and consumers.go have the commands whose steps the Go client takes.
// losses.go keeps their replies from resting on a lost session.
// reads.go and pipeline.go say how long a read waits.
package proxy
