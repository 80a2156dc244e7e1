package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/bubble"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/bounded"
	"example.com/muster/internal/store/keyspace"
)

func replyOf(text []byte) *http.Response {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(text))}
}

// arrivalsOfAResize come in so many orders, from a group with 16 eras.
func arrivalsOfAResize(orders int) (all keyspace.Arrivals) {
	for i := range orders {
		a := keyspace.Arrival{HashSlots: []keyspace.Range{{First: i, Last: i}}}
		for era := range uint64(16) {
			a.Before = append(a.Before, keyspace.Span{Era: 1<<40 + era, Founding: [8]byte{200, 201, 202, 203}, Last: uint64(i), LastTerm: 1<<40 + era})
		}
		all = append(all, a)
	}
	return all
}

func TestTheLogOfAGroupThatAGrowHasFilledIsRead(t *testing.T) {
	sent, read := voter.Logged{Arrivals: arrivalsOfAResize(4096)}, new(voter.Logged)
	text := binfmt.JSON(sent)
	if err := ReadReply("voter", replyOf(text), read); err != nil || len(text) <= longestReply || !reflect.DeepEqual(read.Arrivals, sent.Arrivals) {
		t.Errorf("of %d bytes, %d arrivals are read: %v", len(text), len(read.Arrivals), err)
	}
}

func TestAReplyThatIsTooLongIsCalledSo(t *testing.T) {
	for _, out := range []any{new([]byte), new(json.RawMessage)} {
		if err := ReadReply("voter", replyOf(binfmt.JSON(strings.Repeat("x", longestReply))), out); !errors.Is(err, bounded.ErrTooLong) {
			t.Errorf("as %T it gives %v", out, err)
		}
	}
}

func TestADescentInTheBodyLeavesThePiecesUnread(t *testing.T) {
	sent := keyspace.Descent{Arrivals: arrivalsOfAResize(3)}
	text := binfmt.JSON(sent)
	cut, body := adminapi.Cut{DescentBytes: int64(len(text))}, bytes.NewBuffer(append(text, "pieces"...))
	if err := readDescent(&cut, body); err != nil || !reflect.DeepEqual(cut.Descent, sent) || body.String() != "pieces" {
		t.Errorf("it gives %v, and leaves %q: %v", cut.Descent, body, err)
	}
}

func TestTheTimeInWhichAStepGetsOnDoesNotCountAsFailing(t *testing.T) {
	for breaks, succeeds := range map[int]bool{6: true, 1000: false} {
		bubble.Test(t, func(t *testing.T) {
			err := Retry(context.Background(), 30*time.Second, 0, func(attempt int) error {
				if attempt == breaks {
					return nil
				}
				time.Sleep(time.Minute)
				return ProgressError{errors.New("its sender has restarted")}
			})
			if (err == nil) != succeeds {
				t.Errorf("after %d breaks it gives %v", breaks, err)
			}
		})
	}
}
