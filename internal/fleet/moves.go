package fleet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"example.com/muster/internal/keyspace"
)

// movesFile is the only record of who owns each hash slot that outlives a group's disks.
const movesFile = "moves.json"

// Moves is the folder's record of moves. Only the holder of the folder's [Config.Lock] may change it.
//
// An order is recorded before it is sent, and as finished only once both groups have been
// seen to finish it. So no group is ever ahead of Finished with Unfinished applied.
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
			return nil, fmt.Errorf("%s is damaged: restore it from a backup of this folder: %w", c.path(movesFile), err)
		}
		if first := m.Finished.FirstGroups(); first != c.FirstGroups {
			return nil, fmt.Errorf("%s is of a fleet that began with %d groups, and %s of one that began with %d: restore the latest of both",
				c.path(movesFile), first, configFile, c.FirstGroups)
		}
	}
	m.Finished = m.Finished.WithGroups(c.Groups)
	return m, nil
}

// RecordMoves durably replaces the record.
func (c *Config) RecordMoves(m *Moves) error {
	text, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return writeFiles(c.Dir, file{movesFile, append(text, '\n'), public})
}

// Finish takes a move off the unfinished ones, and applies it to the map.
func (m *Moves) Finish(move *keyspace.Move) {
	m.Unfinished = slices.DeleteFunc(slices.Clone(m.Unfinished), func(other keyspace.Move) bool { return other.Equal(move) })
	m.Finished = m.Finished.With(move.HashSlots...)
}

// Ordered returns the map as it will be once every unfinished move has finished.
func (m *Moves) Ordered() keyspace.Map {
	ordered := m.Finished
	for _, move := range m.Unfinished {
		ordered = ordered.With(move.HashSlots...)
	}
	return ordered
}

// Ledger returns what an order to form or recover a group must carry. It is nil if the
// fleet is as it was made, so that voters from before moves can read such an order.
func (c *Config) Ledger() (*keyspace.Ledger, error) {
	m, err := c.Moves()
	if err != nil || !c.resized && len(m.Ordered().Moved()) == 0 {
		return nil, err
	}
	return &m.Ledger, nil
}

// Keyspace returns the owners after the finished moves, for tools that want keys in
// a given group. If this copy of the folder cannot tell, it returns those of epoch 0.
func (c *Config) Keyspace() keyspace.Map {
	if m, err := c.Moves(); err == nil {
		return m.Finished
	}
	return keyspace.Even(c.FirstGroups).WithGroups(c.Groups)
}
