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
// Start with voter.go and message.go. The clone-proofing protocol is then:
//
//	gate.go       who may speak to a Raft node
//	hearsay.go    and why one slot's word is never enough
//	note.go       what a process writes in its data directory
//	holding.go    and what it makes of all that it finds there
//
//	claim.go      one slot changes hands: a process asks for it,
//	ruling.go     the leader judges its storage,
//	contest.go    challenges the incumbent,
//	handoff.go    and commits admit, retire and seat
//
//	caller.go     a majority is gone: a process notices,
//	survey.go     asks who is there,
//	evidence.go   weighs the answers,
//	rollcall.go   and calls the roll;
//	promise.go    all five stop and report,
//	founding.go   and the best log begins an era
//
// Its edges are farewell.go (an orderly exit), salvage.go (a disk that fails),
// fork.go (two eras meet), probe.go (evidence of death), and plan.go and
// order.go (an operator decides). directory.go and redirect.go say where to
// find processes, for peers and for clients.
//
// The rest drives etcd's Raft: node.go, election.go, leader.go, rounds.go,
// apply.go, journal.go and transfer.go. Nothing in pace.go, dispatch.go,
// catchup.go, patience.go or succession.go bears on safety.
//
// # Driving a Voter
//
// A Voter opens no socket, starts no goroutine and reads no clock. One
// goroutine hands it whatever has happened, calls [Voter.Work], and carries
// out the [Effects]. The log is written by a [Job] that the caller runs where
// it likes. Rare steps that nothing may overtake, such as writing a seal or a
// promise, call the [Disk] directly.
package voter
