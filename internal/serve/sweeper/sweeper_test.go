package sweeper

import (
	"fmt"
	"strings"
	"testing"

	"example.com/muster/internal/store/session"
)

func TestAReplyOfAnyShapeIsSurvived(t *testing.T) {
	for _, reply := range []any{nil, "0", []any{}, []any{"key"}, []any{"key", []any{"x"}}, []any{int64(0), "token"}} {
		if _, ok := parseReservation("alias", reply); ok {
			t.Errorf("%v was taken for a reservation", reply)
		}
	}
	if r, ok := parseReservation("alias", []any{"key", "token"}); !ok || r != (reservation{alias: "alias", key: "key", token: "token"}) {
		t.Errorf("got %v, %v", r, ok)
	}
	page := session.Claims{}.Append([]byte("k"), []byte("a")).Append([]byte("k"), []byte("b"))
	for verdicts, want := range map[string]string{"": "ab", "\x01": "b", "\x00\x01": "a", "\x01\x01\x00\x00": ""} {
		got := ""
		for _, r := range appendUnused(nil, page, verdicts) {
			got += r.alias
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
