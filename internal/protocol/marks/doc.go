// Package marks lets a fleet notice that one of its groups has been rolled back.
//
// Five restored disks look like five restarts, so the evidence must be kept
// outside the group. Each leader signs a [Mark], which says how far its group has
// committed, and sends it to a few voters of other groups. Each of those is a
// [Holder]. Before a group restarts it asks its holders, and if its best log does
// not cover a mark, it waits for an operator. If too few of them answer, it waits for them.
//
//	history.go  what it means for a log to cover a position
//	mark.go     signed histories, and sets of them
//	message.go  what a voter and a holder say to each other
//	receipt.go  a holder's signed word that it has stored a mark
//	fixed.go    which holders must store a mark, and which must be heard
//	holder.go   the holder's side
//	marker.go   the leader's side, which sends them
//	urgent.go   the marks for which writes are waiting
//	check.go    a survey's side, which asks for them
//
// The package does no I/O and reads no clock.
package marks
