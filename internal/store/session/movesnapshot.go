package session

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// In a snapshot, one item has the moves in JSON, and the parcels' pieces follow it as items of their own.
type savedMoves struct {
	Group    int            `json:"group"`
	Map      keyspace.Map   `json:"map"`
	Parcels  []savedParcel  `json:"parcels,omitempty"`
	Deed     *keyspace.Deed `json:"deed,omitempty"`
	Setbacks uint64         `json:"setbacks,omitzero"`
	Bar      keyspace.Bar   `json:"bar,omitzero"`
}

type savedParcel struct {
	Move     keyspace.Move `json:"move"`
	Since    time.Duration `json:"since"`
	Phase    phase         `json:"phase"`
	Row      row           `json:"row,omitzero"`
	Shipment []byte        `json:"shipment,omitempty"`
	Era      uint64        `json:"era,omitzero"`
}

// A savedPiece belongs to the parcel at that position in savedMoves.
type savedPiece struct {
	parcel int
	bytes  []byte
}

func (ms *moves) save() (text []byte, pieces []savedPiece) {
	saved := savedMoves{Group: ms.ownership.Group, Map: ms.ownership.Map, Deed: ms.deed, Bar: ms.bar, Setbacks: ms.tenures.setbacks}
	for i, p := range slices.Concat(ms.outgoing, ms.incoming) {
		saved.Parcels = append(saved.Parcels, savedParcel{p.move, p.since, p.phase, p.row, []byte(p.shipment), p.era})
		for _, piece := range p.pieces {
			pieces = append(pieces, savedPiece{i, piece})
		}
	}
	return binfmt.JSON(saved), pieces
}

var errMalformedMoves = errors.New("the moves are malformed")

func (l *Loader) moves(text []byte) error {
	var saved savedMoves
	if json.Unmarshal(text, &saved) != nil || saved.Map.FirstGroups() == 0 || !isGroup(saved.Group) || checkDeeds(saved.Deed) != nil {
		return errMalformedMoves
	}
	ms := &l.store.moves
	for _, sp := range saved.Parcels {
		p := &parcel{move: sp.Move, since: sp.Since, phase: sp.Phase, row: sp.Row, era: sp.Era, shipment: string(sp.Shipment)}
		switch {
		case p.move.Check() != nil || checkDeeds(p.move.Deed) != nil || p.phase > unpacking:
			return errMalformedMoves
		case p.phase < staging:
			ms.outgoing = append(ms.outgoing, p)
		default:
			ms.incoming = append(ms.incoming, p)
		}
		l.parcels = append(l.parcels, p)
	}
	ms.deed, ms.bar, ms.tenures.setbacks = saved.Deed, saved.Bar, saved.Setbacks
	ms.publish(saved.Group, saved.Map)
	return nil
}

func (l *Loader) piece(of uint64, piece []byte) error {
	if of >= uint64(len(l.parcels)) {
		return errors.New("the piece belongs to no parcel")
	}
	p := l.parcels[of]
	p.pieces, p.bytes = append(p.pieces, slices.Clone(piece)), p.bytes+int64(len(piece))
	return CheckPiece(&p.move, piece)
}
