package voter

import (
	"example.com/muster/internal/protocol/datadir"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/tuning/timers"
)

// A role is a *claimant, a *promiser or a *member. Each owns the state of that
// role, which is dropped when the role changes.
type role interface {
	// work does whatever is due.
	work()
	// receive takes a message from a process, and ignores those that are for other roles.
	receive(from roster.Process, body message.Body)
	// receiveFromIncarnation takes a message that has a Sender.
	receiveFromIncarnation(message.Message)
	// witnessReplied takes a reply from witness w, and ignores it unless it has a number that this role awaits.
	witnessReplied(w int, reply witness.Reply)
	// leaderHint returns the process that is most likely to be leading.
	leaderHint() (roster.Process, bool)
	// setAlarm asks for the turns that it needs.
	setAlarm(*timers.Alarm)
	// check verifies the invariants that are stated beside the role's fields.
	check() error
}

// shared is the parts of a Voter that outlive roles, and that it lends to each.
type shared struct {
	voter       transitions
	dir         *datadir.Dir
	reports     *reports
	coordinator *coordinator
	queue       *queue
}

// transitions is all that a role may ask of its Voter. Each call ends the
// calling role before it returns. They are implemented in transitions.go.
type transitions interface {
	becomeClaimant() *claimant
	becomeMember(start) *member
	diskFailed(error)
	latchFork(*message.Fork)
	abstains() bool
}

// A start is what a new incarnation begins from.
type start struct {
	me      roster.Incarnation
	replica *replica.Replica
	// base, if set, is a state of an earlier era, which may spare an empty replica most of its snapshot.
	base *replica.Replica
	// term is the highest in the data directory, which may be a promise to a roll call.
	term uint64
	// found is where the best log in the data directory ends.
	found storage.EntryID
	// damaged means that one of the older subdirectories is damaged.
	damaged bool
}

func (v *Voter) claimant() *claimant { c, _ := v.role.(*claimant); return c }
func (v *Voter) promiser() *promiser { p, _ := v.role.(*promiser); return p }
func (v *Voter) member() *member     { m, _ := v.role.(*member); return m }

func (v *Voter) leader() *leader {
	if m := v.member(); m != nil {
		return m.leader
	}
	return nil
}
