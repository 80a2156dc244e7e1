package outbox

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"

	"example.com/muster/client"
	"example.com/muster/internal/serve/replies"
)

// bytesAtOnce is how much of a chain is parked, read or removed in one round of its group. The feed waits
// for parking, so with a round for each notice, one busy record would hold up all other callbacks.
const bytesAtOnce = 512 << 10

// fitting returns how many notices from the front of some go in one round. That is at least one.
func fitting[T any](some []T, sizeOf func(T) int) int {
	n := 1
	for size := sizeOf(some[0]); n < len(some) && size+sizeOf(some[n]) <= bytesAtOnce; n++ {
		size += sizeOf(some[n])
	}
	return n
}

func sizeOf(parked client.Info) int {
	size, _ := strconv.Atoi(parked.Tags[sizeTag])
	return size
}

// A parking is a notice that has its room, and is about to be stored.
type parking struct {
	*claim
	notice Notice
	value  []byte
}

func (p parking) command() [][]byte {
	words := [][]byte{[]byte("SESSION.PUT"), []byte(p.key), p.value}
	options := []string{
		"IFABSENT", "TTL", strconv.FormatInt(Retention.Milliseconds(), 10),
		"TAG", chainTag, p.notice.chain(), "TAG", hostTag, p.host, "TAG", sizeTag, strconv.Itoa(p.size),
	}
	if strand := p.notice.strand(); strand != "" {
		options = append(options, "TAG", strandTag, strand)
	}
	for _, option := range options {
		words = append(words, []byte(option))
	}
	return words
}

// store parks consecutive notices of a chain at one instant, so that no listing has one without those before it.
// The Go client's Transaction would not do: it fails as a whole if one exists, as when its event has come again.
func (o *Outbox) store(ctx context.Context, some []parking) error {
	var commands [][][]byte
	for _, p := range some {
		commands = append(commands, p.command())
	}
	results, err := o.transact(ctx, commands)
	for i, result := range results {
		o.room.end(some[i].claim, result[0] != '-')
		switch {
		case result[0] != '-':
			o.Count(Parked)
		case bytes.HasPrefix(result, []byte("-OOM")):
			o.Lost(Loss{Full, some[i].notice.host(), 1})
		case !bytes.HasPrefix(result, []byte("-EXISTS")):
			err = fmt.Errorf("a notice could not be parked: %s", bytes.TrimSpace(result[1:]))
		}
	}
	return err
}

// load reads some notices of a lane in one round. The value of one that has gone is nil.
func (o *Outbox) load(ctx context.Context, parked []client.Info) (values [][]byte, _ error) {
	words := [][]byte{[]byte("MGET")}
	for _, info := range parked {
		words = append(words, []byte(info.Key))
	}
	reply, err := Call(ctx, func() ([]byte, error) { return o.Fleet.Raw().Read(ctx, words) })
	if err != nil {
		return nil, err
	} else if reply[0] == '-' {
		return nil, fmt.Errorf("notices could not be read: %s", bytes.TrimSpace(reply[1:]))
	}
	for element := range replies.Elements(reply) {
		var value []byte
		if kind, size, header := replies.Header(element); kind == '$' && size >= 0 {
			value = element[header:][:size]
		}
		values = append(values, value)
	}
	return values, nil
}

// remove deletes some notices of a lane at one instant.
func (o *Outbox) remove(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	var commands [][][]byte
	for _, key := range keys {
		commands = append(commands, [][]byte{[]byte("SESSION.REMOVE"), []byte(key)})
	}
	results, err := o.transact(ctx, commands)
	for _, result := range results {
		if result[0] == '-' && !bytes.HasPrefix(result, []byte("-NOTFOUND")) {
			err = fmt.Errorf("a notice could not be removed: %s", bytes.TrimSpace(result[1:]))
		}
	}
	return err
}

// transact returns a reply for each command.
func (o *Outbox) transact(ctx context.Context, commands [][][]byte) ([][]byte, error) {
	reply, err := Call(ctx, func() ([]byte, error) { return o.Fleet.Raw().Transact(ctx, commands) })
	if err != nil {
		return nil, err
	} else if reply[0] == '-' {
		return slices.Repeat([][]byte{reply}, len(commands)), nil
	}
	return slices.Collect(replies.Elements(reply)), nil
}
