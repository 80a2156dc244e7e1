package proxy

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"example.com/muster/internal/serve/replies"
)

// One Redis server reads all the keys of an MGET or an EXISTS at one instant. Here each hash slot is read by itself, so on an
// ordered connection they are read again and again, with their versions, as in gets.go. Keys that have the same versions
// in two passes had them at the instant between. And if only one hash slot changes in three passes, the others had
// their versions when the second pass read it. A key that is absent, or is no string, has no version, so its hash slot counts as
// changing. If that makes two, the later passes also read stamps, which show that such a key has not been created in between.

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
	var stamps stamping
	for range mostSnapshots {
		third := split(keys)
		release := c.sendParts(ctx, cmd, third, turns, func(ctx context.Context, cmd *command, p *part) ([]byte, error) {
			return c.readVersions(ctx, cmd, p, &stamps)
		})
		reply, err := c.joinParts(cmd, third, len(keys))
		switch {
		case err != nil || reply == nil || isError(reply), second != nil && changing(second, third) == 0:
			release()
			return reply, err
		case first != nil && changing(first, second, third) <= 1:
			release()
			return c.joinParts(cmd, second, len(keys))
		}
		stamps.wanted = stamps.wanted || changing(third) > 1 || changing(second) > 0 && changing(second, third) > 1
		releaseSecond()
		for _, p := range second {
			p.reply = nil
		}
		first, second, releaseSecond = second, third, release
	}
	return keepChanging, nil
}

// changing counts the hash slots that some passes do not show to have stayed the same.
func changing(first map[int]*part, others ...map[int]*part) (count int) {
	for hashSlot, p := range first {
		differs := func(other map[int]*part) bool {
			return !slices.Equal(other[hashSlot].versions, p.versions) || p.lacksVersion() && !slices.Equal(other[hashSlot].stamps, p.stamps)
		}
		if p.lacksVersion() && p.stamps == nil || slices.ContainsFunc(others, differs) {
			count++
		}
	}
	return count
}

func (p *part) lacksVersion() bool { return slices.Min(p.versions) <= absent }

const unknownCommand = "ERR unknown command"

var sessionStamp = []byte("SESSION.STAMP")

// A stamping says whether one command's passes read stamps. Release 7 has none, and an upgrade must not stop these reads.
type stamping struct {
	wanted  bool
	unknown atomic.Bool
}

// readVersions returns a part's reply to the command, and sets its versions, and its stamps if it is asked to.
func (c *conn) readVersions(ctx context.Context, cmd *command, p *part, stamps *stamping) ([]byte, error) {
	stamped := stamps.wanted && !stamps.unknown.Load()
	if stamps.wanted && !stamped {
		p.stamps = []int64{-1}
	}
	var reads [][][]byte
	for _, key := range p.keys {
		reads = append(reads, [][]byte{sessionGet, key})
		if stamped {
			reads = append(reads, [][]byte{sessionStamp, key})
		}
	}
	reply, err := c.sendRead(ctx, func() ([]byte, error) {
		if len(reads) > 1 {
			return c.server.cfg.Fleet.ReadTogether(ctx, reads)
		}
		reply, err := c.server.cfg.Fleet.Read(ctx, reads[0])
		return array(reply), err
	})
	if stamped && (bytes.HasPrefix(reply, []byte("-"+unknownCommand)) || err != nil && strings.Contains(err.Error(), unknownCommand)) {
		stamps.unknown.Store(true)
		return c.readVersions(ctx, cmd, p, stamps)
	} else if err != nil || isError(reply) {
		return reply, err
	}
	var values [][]byte
	var present int64
	for found := range replies.Elements(reply) {
		if found[0] == ':' {
			_, stamp, _ := replies.Header(found)
			p.stamps = append(p.stamps, stamp)
			continue
		}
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
