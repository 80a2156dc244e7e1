package sweeper

import (
	"fmt"
	"strings"
	"testing"

	"example.com/muster/internal/store/session"
)

func TestAReplyOfAnyShapeIsSurvived(t *testing.T) {
	for _, text := range []string{"$-1", "*-1", "*0", ":2", "-ERR no", "*1\r\n$1\r\nk", "*2\r\n:1\r\n$1\r\nt", "*2\r\n$1\r\nk\r\n*1\r\n:1", "*2\r\n$-1\r\n$-1"} {
		r := reply(text + "\r\n")
		_, _, isText := r.cutText()
		if _, _, isPair := r.pair(); isPair || isText {
			t.Errorf("%q was taken for a reservation, or a receipt", r)
		}
	}
	if key, token, ok := reply("*2\r\n$3\r\nkey\r\n$5\r\ntoken\r\n").pair(); !ok || string(key) != "key" || string(token) != "token" {
		t.Errorf("got %q, %q, %v", key, token, ok)
	}
	page := session.Claims{}.Append([]byte("k"), []byte("a")).Append([]byte("k"), []byte("b"))
	for verdicts, want := range map[string]string{"": "ab", "\x01": "b", "\x00\x01": "a", "\x01\x01\x00\x00": ""} {
		got := ""
		for _, r := range appendUnused(nil, page, []byte(verdicts)) {
			got += string(r.alias)
		}
		if got != want {
			t.Errorf("with the verdicts %q the unused are %q, want %q", verdicts, got, want)
		}
	}
}

func TestAGroupHasAVerdictForEveryReservationOfAShare(t *testing.T) {
	for _, length := range []int{1, session.MaxKey - 4} {
		var sh share
		for i := range 3 * session.MaxPage {
			sh.add(fmt.Append(nil, i, strings.Repeat("k", length)), []byte("alias"))
		}
		verdicts := 0
		for _, page := range sh.pages {
			verdicts += len(session.New().Carried(page))
			if len(page) > session.MaxClaims {
				t.Errorf("a page has %d bytes", len(page))
			}
		}
		if verdicts != 3*session.MaxPage || sh.count != verdicts {
			t.Errorf("it has %d verdicts for a share of %d", verdicts, sh.count)
		}
	}
}
