package proxy

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
)

// rounded is String(Number(cursor)) in JavaScript.
func rounded(t *testing.T, cursor string) string {
	number, err := strconv.ParseFloat(cursor, 64)
	require.NoError(t, err)
	return strconv.FormatFloat(number, 'f', -1, 64)
}

func TestAScanGoesOnFromACursorThatJavaScriptHasHeld(t *testing.T) {
	for _, c := range []struct {
		groups, row int
		exact       bool
	}{{3, 9, true}, {16, 1<<rowBits - 1, true}, {400, 2_000_000, true}, {400, 1<<rowBits - 1, false}} {
		play(t, Config{}, func(s *stage) {
			s.setAnchors(strings.Split(strings.Repeat("a", c.groups), "")...)
			p, next := s.connect(), fmt.Sprint(77<<rowBits|c.row)
			p.send("SCAN 0")
			s.answer("SESSION.SCAN a 0", pageOf(next))
			cursor := strings.Fields(p.next())[2]
			p.send("SCAN " + rounded(t, cursor))
			if !c.exact {
				p.expect("-ERR invalid cursor...")
				p.send("SCAN " + cursor)
			}
			s.expectCalls("SESSION.SCAN a " + next)
		})
	}
}
