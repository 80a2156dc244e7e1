package witness

import (
	"fmt"
	"math"
	"time"
)

// An Op says what a Request does. The values are in the log: never renumber them.
type Op uint8

// Each comment lists the fields of Request that the operation uses beside Group, then those of Reply that it fills.
// Any but Read also fills Owner, Base, End and Digest if the record exists, whatever the status.
const (
	// Read is a quorum read of all the group's records: -> Records Ticket Quiet LinkedQuiet, and see [Reply.FirstZone]
	Read Op = iota + 1
	// Note tells a record how far its owner's log has come, and OK is the receipt:
	// ID Base After Entries List Digest Holdings Ceilings
	Note
	// Take gives a record, if it is as it was read, to a later era: ID Version Owner From
	Take
	// Create makes a record that Base's founding owns: ID Ticket Base List Holdings Ceilings Proof
	Create
	// Close takes a record from its owner for good, and keeps the rest: ID Version Proof
	Close
	// Delete forgets a record that the list does not name as of Base, a committed entry: ID Base
	Delete
	// Bid raises the witness's ballot, which is one for all groups, to Ticket: Ticket Proof -> Ticket
	Bid
	// Pledge sets Reply.Pledged, if Ticket is still the ballot: Ticket Holdings Proof -> Ticket
	Pledge
)

var opNames = [...]string{Read: "read", Note: "note", Take: "take", Create: "create", Close: "close", Delete: "delete", Bid: "bid", Pledge: "pledge"}

func (op Op) String() string { return nameOf(opNames[:], op) }

func nameOf[T ~uint8](names []string, n T) string {
	if int(n) < len(names) {
		return names[n]
	}
	return fmt.Sprint(uint8(n))
}

// A Request is one operation on one data group's records. Any may arrive late, twice or never.
type Request struct {
	// Number is the sender's, and comes back in the reply.
	Number uint64
	Op     Op
	// Group is the data group. Whoever receives a request checks that its sender belongs to it.
	Group int
	ID    ID

	// Base is a committed entry of the sender's current term.
	Base Position
	// Entries are of that term, and follow the entry at index After, or Base if that is later.
	// So After is how far this record has acknowledged the term.
	After   uint64
	Entries [][]byte
	// List and Holdings are as of Base. A note may have their Digest in place of holdings that the record has acknowledged.
	List     List
	Digest   Digest
	Holdings *Holdings
	// Ceilings hold up to the last of Entries.
	Ceilings Ceilings

	// Version is the record's, and Ticket the reply's, from a Read.
	Version, Ticket uint64
	// Owner is the new era, and From the last founding of the log on which it is to be founded.
	Owner, From Founding

	// Pass is in any request but a Read, unless that has a Proof.
	Pass Pass
	// Proof is the operator's authority. It is either a signature
	// of [Request.SignedText] or the JSON of a signed order that founds an era of the group.
	Proof []byte
}

// NeedsOperator reports whether whoever receives the request must check its Proof. A [Table] does not.
func (q *Request) NeedsOperator() bool {
	return len(q.Proof) > 0 || q.Op == Close || q.Op == Bid || q.Op == Pledge || q.Op == Create && len(q.List.Without(q.ID)) == 0
}

// SignedText returns what an operator signs to authorize the request.
func (q *Request) SignedText() []byte {
	unsigned := *q
	unsigned.Number, unsigned.Proof = 0, nil
	return unsigned.Append([]byte("muster record: "))
}

// A Status is how a request ended. Any but OK and Unavailable means that this attempt had no effect.
type Status uint8

const (
	// Unavailable means that the witness could not answer. The request may yet take effect.
	Unavailable Status = iota
	// OK means that it took effect, now or in an earlier attempt.
	OK
	// Missing means that a quorum of the witness has no such record.
	Missing
	// Closed means that an operator has closed the record.
	Closed
	// NotOwner refuses a note of any era but the owner.
	NotOwner
	// Outranked refuses a note of a lower term than the owner has noted, a Take whose era is not
	// above the owner's and Base's term, a Delete from before the record's Base, and a Bid or Pledge that has been outbid.
	Outranked
	// Gap refuses a note that leaves out entries or holdings which the record lacks.
	Gap
	// Changed means that the Version or the Ticket is out of date: read again.
	Changed
	// Full means that the request would pass MaxTail or MaxRecords.
	Full
	// Forbidden means that the sender is of another group, or that its Pass or its Proof is wrong.
	Forbidden

	endOfStatuses
)

var statusNames = [endOfStatuses]string{
	"unavailable", "ok", "missing", "closed", "not the owner", "outranked", "gap", "changed", "full", "forbidden",
}

func (s Status) String() string { return nameOf(statusNames[:], s) }

// Never is the Quiet of a witness whose leader has given the group no receipt.
const Never time.Duration = math.MaxInt64

// A Reply answers a Request, and shares no memory that the table will change.
type Reply struct {
	// These three are the request's.
	Number uint64
	Op     Op
	ID     ID

	Status Status

	// These describe the record afterwards. End is the index of its tail's last entry, and Digest that of its holdings.
	Owner  Founding
	Base   Position
	End    uint64
	Digest Digest

	// Pass is the record's, after a Take that had a Proof.
	Pass Pass

	// Records are all that the group has here, oldest first.
	Records []Record
	// Pledged is nil unless an operator is about to found the group without a whole set of records.
	Pledged *Pledged
	// Ticket lets one Create through, unless another record of the group is created or deleted here first.
	// So a late copy of a Create cannot bring back a record that was deleted or lost. After a Bid or a Pledge it is the ballot.
	// After a note, see KeepsConsumers.
	Ticket uint64
	// Quiet is how long ago the witness's leader last gave the group a receipt. It is not replicated, and may only decide when.
	Quiet time.Duration
	// LinkedQuiet is the same for each slot, but counts only connections that are still open. Those of a process close when it is killed.
	LinkedQuiet []time.Duration
}

// FirstZone is for the reply to a Read. The witness is crossed if it has its majority in the second of two zones, and the first is in service.
// It then counts its voters in the first that answer its leader, and have stored each Take that Records shows.
// That travels in End, for which a Read has no use. It is sent plus one, so that zero means no such zone.
func (r *Reply) FirstZone() (voters uint64, crossed bool) { return r.End - 1, r.End != 0 }

// SetFirstZone sets it.
func (r *Reply) SetFirstZone(voters uint64) { r.End = voters + 1 }

// Refuse returns a reply that has only a status.
func (q *Request) Refuse(status Status) Reply {
	return Reply{Number: q.Number, Op: q.Op, ID: q.ID, Status: status}
}
