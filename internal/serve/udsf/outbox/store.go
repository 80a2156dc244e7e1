package outbox

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"

	"example.com/muster/internal/serve/replies"
)

// bytesAtOnce is how much of a chain is parked in one round of its group. The feed waits
// meanwhile, so with a round for each notice, one busy record would hold up all other callbacks.
const bytesAtOnce = 512 << 10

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
	reply, err := call(ctx, func() ([]byte, error) { return o.Fleet.Raw().Transact(ctx, commands) })
	if err != nil {
		return err
	}
	results := slices.Repeat([][]byte{reply}, len(some))
	if reply[0] != '-' {
		results = slices.Collect(replies.Elements(reply))
	}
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
