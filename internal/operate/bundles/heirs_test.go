package bundles

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
)

func TestAHostThatRunsOnlyAnHeirIsAskedToo(t *testing.T) {
	heir := httptest.NewTLSServer(http.NotFoundHandler())
	defer heir.Close()
	host, port, _ := fleet.SplitAddr(strings.TrimPrefix(heir.URL, "https://"))
	e := NewExchange(&fleet.Config{Dir: t.TempDir(), Heirs: map[string][]string{"g0": {fleet.JoinAddr(host, port-fleet.HTTPOffset)}}}, "")
	e.FindNewer(t.Context(), false)
	if answered, _ := e.Answered(); !answered {
		t.Error("it has not been asked")
	}
}
