package courier

import (
	"errors"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// A Batch is some consecutive pieces of a shipment, on their way to the target.
type Batch struct {
	Move     keyspace.Move `json:"move"`
	Shipment []byte        `json:"shipment"`
	// First is the number of the first piece here, and Of is how many the shipment has.
	First  int      `json:"first"`
	Of     int      `json:"of"`
	Pieces [][]byte `json:"-"`
	// Era is the target's, from its last receipt. Builds below feature level 6 give none.
	Era uint64 `json:"era,omitzero"`
	// Level is the source's feature level, to which the target rises, so that the hash slots go on taking the same writes. Release 7 gives none.
	Level int `json:"feature_level,omitzero"`
}

// A Receipt says how far a move has come in the group that gave it.
type Receipt struct {
	Stage keyspace.Stage `json:"stage"`
	// Staged is how many of the shipment's pieces the target has.
	Staged int `json:"staged,omitzero"`
	// Unsettled means that not all of the target's records show the stage yet.
	Unsettled bool   `json:"unmarked,omitzero"`
	Era       uint64 `json:"era,omitzero"`
}

// From returns the receipt as a voter gives it, which has just performed the op.
func (r Receipt) From(v *voter.Voter) Receipt {
	r.Unsettled, r.Era = (r.Stage == keyspace.Awaited || r.Stage == keyspace.Installed) && !v.HasSettled(), v.Position().Era
	return r
}

// Op checks a batch, and returns the op with which the target stages it.
func (b *Batch) Op() (*session.Op, error) {
	if err := b.Move.Check(); err != nil {
		return nil, err
	}
	if b.Of < 1 || b.First < 0 || b.First > b.Of-len(b.Pieces) {
		return nil, errors.New("the pieces are numbered wrongly")
	}
	for _, piece := range b.Pieces {
		if err := session.CheckPiece(&b.Move, piece); err != nil {
			return nil, err
		}
	}
	return session.StageOp(&b.Move, b.Shipment, b.First, b.Of, b.Pieces), nil
}

// Admit returns the batch's op as a voter of the target is to submit it now. It only announces the move, whatever pieces it has,
// unless this era has heard of that and has asked for them: a recover since then may have taken the move out of the records.
func (b *Batch) Admit(op *session.Op, v *voter.Voter) *session.Op {
	if v.Sessions().Awaits(op) && (b.Era == 0 || b.Era == v.Position().Era) {
		return op
	}
	announcement := *op
	announcement.Keys = nil
	return &announcement
}

// Request returns a request for one op of a move. It calls done once, with a receipt or a refusal.
// Whoever gives the receipt to the source must first call [Receipt.From].
func Request(op *session.Op, done func(Receipt, *voter.Refusal)) *voter.Request {
	request := voter.NewRequest(op, func(res *session.Result, refusal *voter.Refusal) {
		done(Receipt{Stage: res.Stage, Staged: int(res.N)}, refusal)
	})
	request.ForRestore = op.Kind == session.Stage || op.Kind == session.Drop || op.Kind == session.Amend // a restore lets frozen moves finish
	request.BringsParcel = op.Kind == session.Stage
	return request
}
