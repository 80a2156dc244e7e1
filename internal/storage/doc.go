// Package storage keeps a voter's log, snapshots and notes on disk.
//
// A disk never carries a vote, so nothing here grants authority. The package has two duties:
// to give back everything that it confirmed, or else say that it cannot; and to let any number
// of processes share a directory, or hard links to its files, with no lock between them.
//
// # Layout
//
// A process writes only inside a subdirectory that it made itself ([Dir.Begin]):
//
//	data/
//	  5be0c7a1d29f3e48/             one incarnation's files
//	    note                        fleet, group and slot, and the caller's note
//	    0001-00000004.snapshot      the newest snapshot names the first segment that it needs
//	    0001-00000031.annex         a part of its state that never changes, which later ones share
//	    0001-00000005.closed.spare  needless, and kept to be written over
//	    0001-00000007.closed        a segment that has a successor
//	    0001-00000008.open          the segment that takes new records
//	  93aa04f6e1b87d25.new/         being made
//	  0c41d7e95f2ab360-*.gone/      being removed
//	  71f2e8b04a6c59d3-*.aside/     kept for an operator, and never read again
//
// The first number in a file's name is its series. Series 0 has no snapshot and records only
// terms. Each [Own.Reset] begins a new one, and the arrival of its snapshot makes it the log.
// Names that fit none of these patterns are ignored.
//
// # Rules
//
//   - A file or subdirectory gets its name by rename, once it is complete and synced. Whatever
//     has a name is therefore whole, or damaged.
//   - The open segment gains records, at its end or over bytes that mean nothing. No other byte
//     of a log ever changes. A file is reused only once it is out of every log (see spare.go).
//   - That a segment has a successor is said by its name, not its contents. The loss of the
//     newest segment shows, and yet a hard-linked copy stays a sound log when the original moves on.
//   - A record is written only after the one before it is synced. So a bad record with nothing
//     after it is a torn tail, and one with a record after it is damage.
//   - A sync to a deleted file succeeds, so every write ends by checking that the data path still
//     leads to the file written.
//
// Every call is synchronous. The package starts no goroutine and reads no clock, so that it
// runs unchanged in the simulator, on package memfs.
package storage
