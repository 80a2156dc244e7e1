package voter

import (
	"bytes"
	"errors"
	"slices"

	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/tuning/directory"
)

// salvaged is the pieces that operators have sent so far. They are only in memory, until this process is next a member.
// Commands that send the same pieces share them, so a repeat of a recover neither undoes the first nor takes more memory.
type salvaged struct {
	pieces  [][]byte
	senders []salvager
}

// A salvager is a command. It has sent exactly the first so many of the pieces.
type salvager struct {
	name string
	sent int
}

func (s *salvaged) sentBy(name string) int {
	for _, c := range s.senders {
		if c.name == name {
			return c.sent
		}
	}
	return 0
}

// add takes a command's next piece. If it differs from the one in its place, every command that sent that is forgotten.
func (s *salvaged) add(name string, index int, piece []byte) error {
	switch sent := s.sentBy(name); {
	case index > sent:
		return errors.New("it has restarted, or another command has sent it other sessions")
	case index < sent:
		return nil
	case index == len(s.pieces):
		s.pieces = append(s.pieces, piece)
	case !bytes.Equal(piece, s.pieces[index]):
		s.pieces = append(slices.Clone(s.pieces[:index]), piece) // a founding may hold the old list
		s.senders = slices.DeleteFunc(s.senders, func(c salvager) bool { return c.sent > index })
	}
	others := slices.DeleteFunc(s.senders, func(c salvager) bool { return c.name == name })
	s.senders = directory.AppendBounded(others, salvager{name, index + 1})
	return nil
}

// piecesFor returns those that an order, which may be nil, has its founder load.
func (s *salvaged) piecesFor(o *orders.Order) ([][]byte, error) {
	want := o.Salvages()
	if want == nil {
		return nil, nil
	}
	sent := s.sentBy(want.Name)
	if sent == 0 || want.Pieces != sent {
		return nil, errors.New("this process lacks the salvaged sessions that the order names")
	}
	return s.pieces[:sent:sent], nil
}
