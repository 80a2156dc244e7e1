package replica

import (
	"encoding/json"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
)

// foundingType marks an entry that holds a loggedFounding. Raft never sees one, since a node starts after
// its era's founding, and CheckEntries refuses it in an append and in a witness's tail.
const foundingType = pb.EntryConfChangeV2

// A loggedFounding is all that the founding of an automatic roll call changes. Any other is stored and sent as a snapshot.
type loggedFounding struct {
	Roster  roster.Roster  `json:"roster"`
	TailKey roster.TailKey `json:"tail_key,omitzero"`
	Counter uint64         `json:"counter"`
}

// LogFounding adds the founding that was just made to the Trail.
// Call it only if that has changed nothing of the sessions but their counter and their level.
func (r *Replica) LogFounding() {
	f := r.Roster.Founding()
	r.Trail.Extend(storage.EntryID{Term: f.LastTerm, Index: f.Index - 1}, &pb.Entry{
		Term: &f.Era, Index: &f.Index, Type: foundingType.Enum(),
		Data: binfmt.JSON(loggedFounding{r.Roster, r.TailKey, r.Sessions.Counter()}),
	})
}

func foundingIn(e *pb.Entry) (l loggedFounding, err error) {
	if err := json.Unmarshal(e.GetData(), &l); err != nil {
		return l, err
	}
	if f := l.Roster.Founding(); f.Era != l.Roster.Era || f.Era != e.GetTerm() || f.Index != e.GetIndex() || l.Counter>>63 != 0 {
		return l, errors.New("it is not the founding of its era")
	}
	return l, l.Roster.Check()
}

// applyFounding applies an entry that has passed decodeStored. A replica that only follows the roster has no sessions.
func (r *Replica) applyFounding(e *pb.Entry) {
	l, _ := foundingIn(e)
	r.Roster, r.TailKey = l.Roster, l.TailKey
	if r.Sessions != nil {
		r.Sessions.SetEntry(e.GetIndex())
		r.Sessions.RaiseCounter(l.Counter)
		r.Sessions.RaiseLevel(l.Roster.Level)
	}
}

func checkFounding(e *pb.Entry) error {
	l, err := foundingIn(e)
	if err == nil && l.Roster.Level > session.NewestLevel {
		return errors.New("a founding has a feature level that this build lacks: upgrade this voter")
	}
	return err
}
