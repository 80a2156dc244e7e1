// Package session is the replicated state machine: sessions with their
// versions, owners, fences and expiries, and the replies remembered for
// writes that carry an ID.
//
// It does no I/O and reads no clock. A Store's state depends only on the calls to
// SetEntry, Advance, Apply, RaiseLevel and those of a founding, so every voter that applies the same log holds the
// same state. Reads change nothing, even if they find a session that has expired. A
// Store loaded from a snapshot behaves exactly as the original does, and accepts its
// scan cursors.
//
// The files, in reading order:
//
//	op.go, batch.go             the operations, and how they are encoded in the log
//	kinds.go                    one table of what each kind of op is and does
//	check.go                    what an entry from a peer or a disk must pass
//	store.go, run.go            the store, and how ops are performed in turn
//	write.go, read.go           what they do; plain.go has Redis's own writes
//	collection.go, verbs.go     hashes and lists, each of which is one value
//	chores.go                   expiry, and the bounds on all work that no request waits for
//	replies.go, replyindex.go   remembered replies, which make a write exactly-once
//	replyid.go, once.go         the hash by which one is found, and what it keeps of a result
//	horizon.go                  the births of forgotten IDs, by which a late repeat is refused
//	held.go                     the births that wrong clocks have left in the future
//	alias.go                    secondary keys that are unique across groups
//	revocations.go              keeping one alias's revocation from refusing the tokens of others
//	claims.go                   finding those that seem to be unused
//	lookup.go                   aliases by which one group lists the sessions that have a tag's value
//	pool.go, poolvalues.go      pools, whose values are aliases; poolindex.go and numberset.go find a free one
//	put.go, tags.go             writes with no fence or of part of a session; tags with several values
//	find.go, candidates.go      searches, and which rows of tagindex.go they look at
//	localalias.go               reserving one in the write that adds it
//	inherit.go                  passing one between the sessions of a transaction
//	feed.go                     events, kept for their consumers
//	event.go, selective.go      the kinds of event, and consumers that choose among them
//	loss.go                     telling consumers of a restore or a recovery
//	timers.go, owners.go        timers, and fencing a whole owner; bequeathed.go keeps it from its heirs' sessions
//	rapid.go                    keeping timers that repeat rapidly from holding up the others
//	pacing.go                   keeping a take-over from outrunning its consumers
//	instants.go                 TTLs that end at a date, and the time that a session has left; census.go counts those past it
//	eventitems.go               all those in snapshots, parcels and backups
//	watch.go, atomic.go         transactions; counters.go has the counters in one
//	move.go, parcel.go          moving hash slots between groups; serves.go refuses the rest
//	tenure.go                   where each hash slot has been, by which a client's write is judged
//	view.go, loader.go          writing and loading snapshots; loadrecords.go shares that work among cores
//	replysegment.go             the part of a snapshot that later ones share
//	table.go, arena.go          where records are kept, outside Go's heap
//	keyindex.go, prefetch.go    how they are found, with few waits for memory
//	tablesnapshot.go            copy-on-write, while a snapshot is being read
//	compact.go, size.go         undoing fragmentation, and counting memory
//
// A Store belongs to one goroutine. A View may be read on any other.
package session
