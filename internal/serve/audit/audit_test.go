package audit

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/bubble"
)

func TestAFloodIsCountedAndHidesNoOtherKind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var text strings.Builder
		log := New(slog.New(slog.NewTextHandler(&text, nil)))
		for i := range 1000 {
			log.Add(Event{Kind: LoginFailed, From: fmt.Sprint("first:", i)})
			log.Add(Event{Kind: LoginFailed, From: fmt.Sprint("host", i, ":1")})
		}
		log.Add(Event{Kind: Order, Who: "operator", What: "replace"})
		time.Sleep(2 * period)
		log.Add(Event{Kind: LoginFailed, From: "first:1"})
		for want, times := range map[string]int{"\n": maxLines + 3, "from=first ": 2, "what=replace": 1, "repeats=999 others=801": 1} {
			if got := strings.Count(text.String(), want); got != times {
				t.Errorf("%q is there %d times", want, got)
			}
		}
	})
}
