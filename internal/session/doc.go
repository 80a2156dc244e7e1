// Package session is the replicated state machine: sessions with their
// versions, owners, fences and expiries, and the replies remembered for
// writes that carry an ID.
//
// It does no I/O and reads no clock. What a Store does is a function of the
// calls to Advance, Apply and RaiseCounter, so every voter that applies one
// log holds the same state. Reads change nothing, not even a session that
// they find expired. A Store loaded from a snapshot cannot be told from the
// one that the snapshot was cut from: even scan cursors carry over.
//
// Read op.go for what can be asked, then store.go and write.go for the rules.
// replies.go makes writes exactly-once, alias.go keeps secondary keys unique
// across groups, and feed.go retains expired sessions for their consumers.
// watch.go and atomic.go are for transactions. view.go, annex.go and loader.go are snapshots.
// Underneath, table.go and arena.go keep the records where the collector need
// not look, cut.go shares them with snapshots in progress, compact.go undoes
// fragmentation, and size.go counts the memory that all of this takes.
//
// A Store belongs to one goroutine. A View may be read on any other.
package session
