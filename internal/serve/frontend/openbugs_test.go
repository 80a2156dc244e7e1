package frontend

import (
	"strings"
	"testing"

	"example.com/muster/internal/lab/openbug"
)

func TestOpenBugALookupMissesAValueThatWasGivenAsATag(t *testing.T) {
	f := newTenancy(t, false)
	w := dial(f.service)
	token := f.expect(w, "LOOKUP.RESERVE 7 imsi first", `^"`)
	f.expect(w, "SESSION.CREATE first smf v LOOKUP imsi 7 "+token, `^\[`)
	f.expect(w, "SESSION.CREATE second smf v TAG imsi 7", `^\[`)
	got := f.expect(w, "LOOKUP.KEYS 7 imsi", "first")
	openbug.Shows(t, !strings.Contains(got, "second"), "the lookup gives only %s", got)
}
