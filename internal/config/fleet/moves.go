package fleet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

const movesFile = "moves.json"

// Moves is the folder's copy of the record of moves. It is a cache, which commands merge with what the groups
// hold (see [keyspace.Evidence.Merge]). Only the holder of the folder's [Config.Lock] may change it.
//
// An order is recorded before it is sent, so the copy can vouch for a move whose groups have both lost it.
type Moves struct {
	keyspace.Ledger
	// Goal is the group count of a resize that has begun and not ended, or zero.
	Goal int `json:"goal,omitzero"`
}

// Moves reads the record. A fleet that has never ordered a move has an empty one.
func (c *Config) Moves() (*Moves, error) {
	m := &Moves{Ledger: keyspace.Ledger{Finished: keyspace.Even(cmp.Or(c.FirstGroups, c.Groups))}}
	text, err := os.ReadFile(c.path(movesFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	default:
		m = new(Moves)
		if err := errors.Join(json.Unmarshal(text, m), m.Check()); err != nil {
			return nil, fmt.Errorf("%s is damaged: delete it, and it will be rebuilt from the fleet: %w", c.path(movesFile), err)
		}
		if first := m.Finished.FirstGroups(); first != c.FirstGroups {
			return nil, fmt.Errorf("%s is of a fleet that began with %d groups, and %s of one that began with %d: restore the latest of both",
				c.path(movesFile), first, configFile, c.FirstGroups)
		}
	}
	// After a total loss no group knows the map, so the bundle has the one of the last resize.
	var published Moves
	text, err = c.published(movesFile)
	if err != nil {
		return nil, err
	}
	if json.Unmarshal(text, &published) == nil && published.Check() == nil {
		ordered := m.Ordered()
		if moved := published.Finished.Moved(); ordered.IsBehind(moved...) {
			m.Finished = m.Finished.With(moved...)
			m.Unfinished = slices.DeleteFunc(m.Unfinished, func(move keyspace.Move) bool { return m.HasFinished(&move) })
		}
	}
	m.Finished = m.Finished.WithGroups(c.Groups)
	return m, nil
}

// RecordMoves durably replaces the record.
func (c *Config) RecordMoves(m *Moves) error {
	return writeFiles(c.Dir, file{movesFile, append(binfmt.JSON(m), '\n'), public})
}

// ForOrders returns what an order to form or recover a group must carry. It is nil if the
// fleet is as it was made, so that voters from before moves can read such an order.
func (c *Config) ForOrders(l *keyspace.Ledger) *keyspace.Ledger {
	if !c.resized && len(l.Ordered().Moved()) == 0 {
		return nil
	}
	return l
}

// Keyspace returns the owners after the finished moves, for tools that want keys in
// a given group. If this copy of the folder cannot tell, it returns those of epoch 0.
func (c *Config) Keyspace() keyspace.Map {
	if m, err := c.Moves(); err == nil {
		return m.Finished
	}
	return keyspace.Even(c.FirstGroups).WithGroups(c.Groups)
}
