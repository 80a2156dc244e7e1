package proxy

import (
	"context"
	"slices"

	"example.com/muster/internal/serve/replies"
)

// One Redis server reads all the keys of an MGET or an EXISTS at one instant. Here each hash slot is read by itself, so on an
// ordered connection they are read again and again, with their versions, as in gets.go. Keys that have the same versions
// in two passes had them at the instant between. And if only one hash slot changes in three passes, the others had
// their versions when the second pass read it. A key that is absent, or is no string, has no version, and so takes three.

// mostSnapshots bounds the passes of one command.
const mostSnapshots = 64

var keepChanging = failure("ERR the keys keep changing, so they cannot be read at one instant: give them one {hash tag}, or send CLIENT UNORDERED")

// The versions of keys that have none.
const absent, notAString = 0, -1

// readSnapshot performs a split read as if at one instant.
func (c *conn) readSnapshot(ctx context.Context, cmd *command, keys [][]byte, turns map[int]*turn) ([]byte, error) {
	var first, second map[int]*part
	releaseSecond := func() {}
	defer func() { releaseSecond() }()
	for range mostSnapshots {
		third := split(keys)
		release := c.sendParts(ctx, cmd, third, turns, c.readVersions)
		reply, err := c.joinParts(cmd, third, len(keys))
		switch {
		case err != nil || reply == nil || isError(reply), second != nil && changed(second, third) == 0 && haveVersions(third):
			release()
			return reply, err
		case first != nil && changed(first, second, third) <= 1:
			release()
			return c.joinParts(cmd, second, len(keys))
		}
		releaseSecond()
		for _, p := range second {
			p.reply = nil
		}
		first, second, releaseSecond = second, third, release
	}
	return keepChanging, nil
}

// changed counts the hash slots whose versions are not the same in all of some passes.
func changed(first map[int]*part, others ...map[int]*part) (count int) {
	for hashSlot, p := range first {
		if slices.ContainsFunc(others, func(other map[int]*part) bool { return !slices.Equal(other[hashSlot].versions, p.versions) }) {
			count++
		}
	}
	return count
}

func haveVersions(pass map[int]*part) bool {
	for _, p := range pass {
		if slices.Min(p.versions) <= absent {
			return false
		}
	}
	return true
}

// readVersions returns a part's reply to the command, and sets its versions.
func (c *conn) readVersions(ctx context.Context, cmd *command, p *part) ([]byte, error) {
	reads := make([][][]byte, len(p.keys))
	for i, key := range p.keys {
		reads[i] = [][]byte{sessionGet, key}
	}
	reply, err := c.sendRead(ctx, func() ([]byte, error) {
		if len(reads) > 1 {
			return c.server.cfg.Fleet.ReadTogether(ctx, reads)
		}
		reply, err := c.server.cfg.Fleet.Read(ctx, reads[0])
		return array(reply), err
	})
	if err != nil || isError(reply) {
		return reply, err
	}
	var values [][]byte
	var present int64
	for found := range replies.Elements(reply) {
		value, version := null, int64(notAString)
		if !isError(found) {
			value, version = valueAndVersion(found)
		} else if firstWord(found) != "WRONGTYPE" {
			return found, nil
		}
		values, p.versions = append(values, value), append(p.versions, version)
		if version != absent {
			present++
		}
	}
	if cmd.Name == "EXISTS" {
		return integer(present), nil
	}
	return array(values...), nil
}

// valueAndVersion takes a reply to SESSION.GET, and returns the reply to a GET.
func valueAndVersion(reply []byte) (value []byte, version int64) {
	fields := elements(reply)
	if len(fields) < 2 {
		return null, absent
	}
	_, version, _ = replies.Header(fields[1])
	return fields[0], version
}
