// Package voter is Muster's protocol: what one process does to get a slot,
// keep it and give it up, and how it serves requests while it leads.
//
// A restart on one's own disk and a start on a copy of it look the same from
// inside, so a disk never carries a vote. Every process starts as a claimant,
// under a boot key that exists only in its memory, and votes only after a
// quorum has seated it under a Raft id that has never been used. The disk
// serves for a fast catch-up, and as evidence in a roll call.
//
//	              admitted, retire, seat
//	claimant ────────────────────────────────▶ member (runs a Raft node)
//	  ▲  ▲ │ ◀──────────────────────────────── │   ▲
//	  │  │ │   retired, fenced, disk trouble   │   │
//	  │  │ │                                   │   │ founding
//	  │  │ └──────── promise ──▶ promised ◀────┘   │ installed
//	  │  └────────── no founding ──┘ └─────────────┘
//	start
//
// Each arrow into claimant makes a new boot key.
//
// # Reading order
//
// The clone-proofing protocol is in gate.go, claim.go and handoff.go (one slot
// changes hands), then survey.go, evidence.go and rollcall.go (a majority is
// gone), with holding.go for what a data directory tells. The rest drives
// etcd's Raft: node.go, election.go, rounds.go, journal.go and transfer.go.
// None of pace.go and dispatch.go bears on safety: they make rounds cheap.
//
// # Driving a Voter
//
// A Voter opens no socket, starts no goroutine and reads no clock. One
// goroutine hands it whatever has happened, calls [Voter.Work], and carries
// out the [Effects]. The log is written by a [Job] that the caller runs where
// it likes. Rare steps that nothing may overtake, such as writing a seal or a
// promise, call the [Disk] directly.
package voter
