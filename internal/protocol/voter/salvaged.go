package voter

import (
	"errors"

	"example.com/muster/internal/protocol/orders"
)

// salvaged is the pieces that an operator has sent so far under one name. They are only in memory, until this process is next a member.
type salvaged struct {
	name   string
	pieces [][]byte
}

// piecesFor returns those that an order, which may be nil, has its founder load.
func (s *salvaged) piecesFor(o *orders.Order) ([][]byte, error) {
	switch want := o.Salvages(); {
	case want == nil:
		return nil, nil
	case want.Name != s.name || want.Pieces != len(s.pieces):
		return nil, errors.New("this process lacks the salvaged sessions that the order names")
	}
	return s.pieces, nil
}
