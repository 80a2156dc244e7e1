package proxy

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/muster/client"
	"example.com/muster/internal/serve/replies"
	"example.com/muster/internal/store/keyspace"
)

// An MGET, EXISTS, DEL or UNLINK over several hash slots is split into one command for each.

// A part is the keys of a command that have one hash slot.
type part struct {
	keys      [][]byte
	positions []int // of those among all the command's
	reply     []byte
	err       error
	versions  []int64 // snapshot.go
	stamps    []int64 // the same
}

var tooManyValues = failure("ERR the values take more than 16 MiB: ask for fewer keys")

func split(keys [][]byte) (byHashSlot map[int]*part) {
	parts := map[int]*part{}
	for position, key := range keys {
		hashSlot := keyspace.HashSlot(key)
		if parts[hashSlot] == nil {
			parts[hashSlot] = &part{}
		}
		p := parts[hashSlot]
		p.keys, p.positions = append(p.keys, key), append(p.positions, position)
	}
	return parts
}

// sendApart sends each part once.
func (c *conn) sendApart(ctx context.Context, cmd *command, words [][]byte, turns map[int]*turn) ([]byte, error) {
	parts := split(words[1:])
	defer c.sendParts(ctx, cmd, parts, turns, func(ctx context.Context, cmd *command, p *part) ([]byte, error) {
		if cmd.writes() {
			var done func()
			ctx, done = c.afterDeparted(ctx)
			defer done()
		}
		return c.send(ctx, cmd, append(words[:1:1], p.keys...))
	})()
	return c.joinParts(cmd, parts, len(words)-1)
}

// sendParts sends them all at once, each in its turn. Their replies count as the connection's until release is called.
func (c *conn) sendParts(ctx context.Context, cmd *command, parts map[int]*part, turns map[int]*turn,
	send func(context.Context, *command, *part) ([]byte, error)) (release func()) {
	var sending sync.WaitGroup
	var received, kept atomic.Int64
	for hashSlot, p := range parts {
		sending.Go(func() {
			turns[hashSlot].await()
			if !c.maySend() {
				p.err = errAbandoned
				return
			}
			p.reply, p.err = send(ctx, cmd, p)
			if p.err == nil { // after a failure, conclude decides whether the connection goes on
				turns[hashSlot].end()
			}
			size := int64(len(p.reply))
			if !cmd.writes() && (received.Add(size) > maxValues || c.broken()) {
				p.reply, size = tooManyValues, 0
			}
			kept.Add(size)
			c.out.hold(size)
		})
	}
	sending.Wait()
	return func() { c.out.hold(-kept.Load()) }
}

func (c *conn) joinParts(cmd *command, parts map[int]*part, keys int) ([]byte, error) {
	reply, err := join(cmd, parts, keys)
	if err == nil && !cmd.writes() && c.broken() {
		return nil, nil // some values may have been dropped
	}
	return reply, err
}

// join makes one reply of the parts' counts, or of their values.
func join(cmd *command, parts map[int]*part, keys int) ([]byte, error) {
	var count int64
	var refusal []byte
	var errs []error
	values := make([][]byte, keys)
	for _, p := range parts {
		switch {
		case p.err != nil:
			errs = append(errs, p.err)
		case isError(p.reply):
			refusal = p.reply
		case p.reply[0] == ':':
			_, n, _ := replies.Header(p.reply)
			count += n
		default:
			for i, value := range elements(p.reply) {
				values[p.positions[i]] = value
			}
		}
	}
	switch err := gravest(errs); {
	case cmd.writes() && count > 0 && (err != nil || refusal != nil):
		return nil, errors.Join(errHalfDone, err)
	case err != nil || refusal != nil:
		return refusal, err
	case values[0] == nil:
		return integer(count), nil
	}
	return array(values...), nil
}

// gravest chooses the error that conclude must act on.
func gravest(errs []error) error {
	for _, kind := range [...]error{client.ErrLost, client.ErrUnknown, errReplyLost, errAbandoned} {
		if i := slices.IndexFunc(errs, func(err error) bool { return errors.Is(err, kind) }); i >= 0 {
			return errs[i]
		}
	}
	if len(errs) == 0 {
		return nil
	}
	return errs[0]
}
