//go:build full

package udsf

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
)

func TestEveryOpenPortRefusesForeignNamesAndLongHeaders(t *testing.T) {
	g := calm(t)
	g.must(201, "PUT records/1", mixed("{}"))
	voter := fleet.HTTPAddr(calmFleet().Config.Voters[0][0])
	for _, uri := range []string{g.uri("records/1"), "http://" + g.web + "/metrics", "http://" + voter + "/v1/status"} {
		status := func(host string, padding int) int {
			request, err := http.NewRequestWithContext(t.Context(), "GET", uri, nil)
			must(t, err)
			request.Host, request.Close = host, true
			request.Header.Set("Padding", strings.Repeat("x", padding))
			reply, err := http.DefaultClient.Do(request)
			if err != nil {
				return 0
			}
			reply.Body.Close()
			return reply.StatusCode
		}
		if own, foreign, long := status("localhost", 0), status("page.example", 0), status("localhost", 100<<10); own != 200 || foreign != 403 || long == 200 {
			t.Errorf("%s answers %d as localhost, %d under a foreign name, and %d to long headers", uri, own, foreign, long)
		}
	}
}

func TestARefusedTokenNeverReachesTheGate(t *testing.T) {
	flags, config, bearer := credentials(t)
	g := calm(t, append(flags, "--max-requests", "1")...)
	g.useTLS(config)
	go func() {
		for t.Context().Err() == nil { // again, if the gateway loses patience
			unfinished, _ := io.Pipe()
			slow, _ := http.NewRequestWithContext(t.Context(), "PUT", g.uri("records/1"), unfinished)
			slow.Header.Set("Authorization", bearer("nudsf-dr")[1])
			if reply, err := g.client.Do(slow); err == nil {
				reply.Body.Close()
			}
		}
	}()
	await(t, "the gate is full", func() bool { return strings.Contains(g.metrics(), "in_progress 1\n") })
	for want, token := range map[int][]string{401: {"Authorization", "Bearer x"}, 403: bearer("nudsf-timer")} {
		got, err := g.once(t.Context(), "GET records/1", nothing, token...)
		must(t, err)
		if got.status != want {
			t.Errorf("the status is %d, not %d", got.status, want)
		}
	}
}
