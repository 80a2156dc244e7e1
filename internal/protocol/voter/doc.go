// Package voter is Muster's protocol: what one process does to get a slot,
// keep it and give it up, and how it serves requests while it leads.
//
// A restart on one's own disk and a start on a copy of it look the same from
// inside, so a disk never carries a vote. Every process starts as a claimant,
// under a boot key that exists only in its memory, and votes only after a
// quorum has seated it under a Raft id that has never been used. The disk
// serves for a fast catch-up, and as evidence in a roll call.
//
// A [Voter] has exactly one of three roles, and each role owns its state:
//
//	              admitted by the leader
//	claimant ────────────────────────────────▶ member (runs a Raft node)
//	  ▲  ▲ │ ◀──────────────────────────────── │   ▲
//	  │  │ │   retired, rejected, disk failed  │   │
//	  │  │ │                                   │   │ founding
//	  │  │ └──────── Prepare ──▶ promiser ◀────┘   │ installed
//	  │  └────────── no founding ──┘ └─────────────┘
//	start
//
// Each arrow into claimant makes a new boot key.
//
// # Layers
//
// Calls point down this list. The one way up is the transitions interface,
// through which a role asks to be replaced.
//
//	Voter                        inputs, and changes of role
//	claimant, promiser, member   the roles
//	leader                       a member's state for one term as leader
//	logWriter, rounds, ...       a member's other parts
//	answers, notes, receipts     what waits for a witness, and what is sent to one
//	node                         one Raft id, its replica and its contacts
//	coordinator                  surveys and roll calls, which outlive a role
//	env                          the timers, randomness, the log, outgoing messages
//
// Every part embeds env. Its tell sends to a process, as a node's sendTo does to an incarnation; known is the
// processes that have been heard of; and again asks for another Work at once. The fields clock, outage, claims,
// election, beat and waits belong to package timers, whose answers can only cost time.
// docs/architecture.md gives a reading order.
//
// # Driving a Voter
//
// A Voter opens no socket, starts no goroutine, and is told the time. One
// goroutine hands it whatever has happened, calls [Voter.Work], and carries
// out the [Effects]. The log is written by a [Job] that the caller runs where
// it likes. Rare steps that nothing may overtake, such as writing a seal or a
// promise, call the disk directly and block.
package voter
