//go:build full

package udsf

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
)

// trustFile returns a file that trusts the first of two sets of credentials' flags, and a way to make that the second.
func trustFile(t *testing.T, first, second []string) (path string, replace func()) {
	path = filepath.Join(t.TempDir(), "trusted.pem")
	must(t, os.WriteFile(path, require.File(t, first[1]), 0o600))
	return path, func() { must(t, os.WriteFile(path, require.File(t, second[1]), 0o600)) }
}

func (g *gateway) useTLS(config *tls.Config) {
	g.root = strings.Replace(g.root, "http:", "https:", 1)
	g.client.Transport = &http.Transport{Protocols: onlyHTTP2(), TLSClientConfig: config}
}

// awaitStatus reads a record that does not exist. The status 0 stands for no reply.
func (g *gateway) awaitStatus(what string, want int, headers ...string) {
	g.t.Helper()
	await(g.t, what, func() bool {
		got, _ := g.once(g.t.Context(), "GET records/1", nothing, headers...)
		return got.status == want
	})
}

func TestAWithdrawnTokenKeyOpensNothing(t *testing.T) {
	first, _, withdrawn := credentials(t)
	second, _, renewed := credentials(t)
	keys, replace := trustFile(t, first, second)
	g, known := calm(t, "--token-key", keys, "--token-issuer", issuer), withdrawn("nudsf-dr")
	g.must(404, "GET records/1", nothing, known...)
	replace()
	g.awaitStatus("the new key works", 404, renewed("nudsf-dr")...)
	g.must(401, "GET records/1", nothing, known...)
	must(t, os.Truncate(keys, 0))
	g.awaitStatus("an empty file trusts nobody", 503, renewed("nudsf-dr")...)
}

func TestAWithdrawnAuthorityLosesItsOpenConnections(t *testing.T) {
	first, withdrawn, _ := credentials(t)
	second, renewed, _ := credentials(t)
	authority, replace := trustFile(t, first, second)
	g := calm(t, "--tls-cert", first[1], "--tls-key", first[1], "--client-ca", authority)
	g.useTLS(withdrawn)
	g.must(404, "GET records/1", nothing)
	replace()
	g.awaitStatus("the old certificate is shut out", 0)
	renewed.RootCAs = withdrawn.RootCAs
	g.useTLS(renewed)
	g.must(404, "GET records/1", nothing)
}

func TestANewAuthorityOfServersNeedsNoRestart(t *testing.T) {
	first, _, _ := credentials(t)
	second, config, _ := credentials(t)
	nrf := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	nrf.TLS, nrf.EnableHTTP2 = config, true
	nrf.StartTLS()
	t.Cleanup(nrf.Close)
	authority, replace := trustFile(t, first, second)
	g := calm(t, "--nrf", nrf.URL, "--server-ca", authority)
	await(t, "the NRF is refused", func() bool { return strings.Contains(g.logged(), "failed to verify certificate") })
	replace()
	await(t, "it registers", func() bool { return strings.Contains(g.metrics(), "muster_udsf_registered 1") })
}
