package udsf

import (
	"net/http"
	"testing"
	"time"

	"example.com/muster/internal/serve/udsf/pace"
)

func TestOnlyAChangeToPartOfARecordCountsAsMuchAsTheLastWrites(t *testing.T) {
	p := new(pace.Group).Of("")
	p.Wrote(time.Now(), pace.Window)
	for _, c := range []struct {
		method, part string
		want         int
	}{
		{http.MethodPut, "", 0}, {http.MethodDelete, "", 0},
		{http.MethodPatch, "/meta", p.Usual()}, {http.MethodPut, "/blocks/{block}", p.Usual()}, {http.MethodDelete, "/blocks/{block}", p.Usual()},
	} {
		q := request{r: &http.Request{Method: c.method, Pattern: repository + "/records/{id}" + c.part}}
		if got := q.shareOfWindow(p); got != c.want {
			t.Errorf("%s %s counts as %d bytes", c.method, q.r.Pattern, got)
		}
	}
}
