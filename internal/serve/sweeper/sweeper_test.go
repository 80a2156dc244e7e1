package sweeper

import "testing"

func TestAReplyOfAnyShapeIsSurvived(t *testing.T) {
	for _, reply := range [][]any{{}, {"0"}, {"0", []any{"x"}}, {int64(0), []any{[]any{"alias"}}}} {
		if _, _, err := parsePage(reply); err == nil {
			t.Errorf("%v was taken for a page", reply)
		}
	}
	batch, cursor, err := parsePage([]any{"7", []any{[]any{"alias", "key", "token"}}})
	if err != nil || cursor != "7" || batch[0] != (reservation{alias: "alias", key: "key", token: "token"}) {
		t.Errorf("got %v, %q, %v", batch, cursor, err)
	}
}
