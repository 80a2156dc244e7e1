//go:build full

package udsf

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func TestOffLoopbackItIsClosedByDefault(t *testing.T) {
	t.Parallel()
	for want, flags := range map[string][]string{"--no-tls": {"--no-auth"}, "--no-auth": {"--no-tls"}} {
		out, _ := calmFleet().Run("udsf", append(flags, "--listen", ":0", "--storage", "a/b")...)
		says(t, out, "or else "+want)
	}
}

const issuer = "5f1c6a52-3f0e-4d0b-9c53-7f6f1a2b3c4d"

// credentials returns a gateway's flags for TLS, callers' certificates and tokens, and what a caller then needs.
func credentials(t testing.TB) (flags []string, config *tls.Config, bearer func(scope string) []string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(24 * time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(t, err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	must(t, err)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...)
	file := filepath.Join(t.TempDir(), "all.pem")
	pair, err := tls.X509KeyPair(text, text)
	must(t, err, os.WriteFile(file, text, 0o600))

	flags = []string{"--tls-cert", file, "--tls-key", file, "--client-ca", file, "--token-key", file, "--token-issuer", issuer}
	bearer = func(scope string) []string {
		token, err := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{"scope": scope, "iss": issuer, "sub": "smf-1", "aud": "UDSF", "exp": template.NotAfter.Unix()}).SignedString(key)
		must(t, err)
		return []string{"Authorization", "Bearer " + token}
	}
	config = &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(text)
	return flags, config, bearer
}

func TestCertificatesAndTokens(t *testing.T) {
	flags, config, bearer := credentials(t)
	g := calm(t, flags...)
	g.client.Transport = &http.Transport{Protocols: onlyHTTP2(), TLSClientConfig: &tls.Config{RootCAs: config.RootCAs}}
	for _, g.root = range []string{g.root, strings.Replace(g.root, "http", "https", 1)} {
		if got, err := g.try(t.Context(), "PUT records/1", mixed("{}"), bearer("nudsf-dr")...); err == nil {
			t.Fatalf("with no certificate, %s answers %d", g.root, got.status)
		}
	}
	g.client.Transport = &http.Transport{Protocols: onlyHTTP2(), TLSClientConfig: config}
	says(t, g.must(401, "PUT records/1", mixed("{}")).Get("WWW-Authenticate"), "Bearer")
	g.must(401, "PUT records/1", mixed("{}"), "Authorization", "Bearer x")
	g.must(403, "PUT records/1", mixed("{}"), bearer("nudsf-timer")...)
	g.must(403, "PUT records/1", mixed("{}"), bearer("nudsf-dr nudsf-dr:record:read")...)
	says(t, g.must(403, "PUT records/1", mixed(`{"callbackReference":"`+newCallback(t).uri+`"}`), bearer("nudsf-dr")...), "--callback-network")
	is(t, g.must(201, "PUT records/1", mixed("{}"), bearer("nudsf-dr")...).Get("Location"), g.uri("records/1"))
	g.must(200, "GET records/1", nothing, bearer("nudsf-dr nudsf-dr:record:read")...)

	stranger := config.Clone()
	_, other, _ := credentials(t)
	stranger.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &other.Certificates[0], nil }
	g.useTLS(stranger)
	g.awaitStatus("another authority's certificate is refused", 0)
	for _, line := range []string{`event=login-failed who="" from=127.0.0.1 what=token`, "event=refused who=smf-1 ", "what=certificate"} {
		await(t, "the log has "+line, func() bool { return strings.Contains(g.logged(), line) })
	}
}

func TestGetPreviousNeedsTheScopeToRead(t *testing.T) {
	flags, config, bearer := credentials(t)
	g := calm(t, flags...)
	g.useTLS(config)
	const writes = "nudsf-dr nudsf-dr:record:create nudsf-dr:record:modify nudsf-dr:block:modify"
	g.must(201, "PUT records/1", mixed("{}", "a=secret"), bearer(writes)...)
	g.must(403, "PUT records/1?get-previous=true", mixed("{}"), append(bearer(writes), "If-None-Match", "*")...)
	g.must(403, "DELETE records/1/blocks/a?get-previous=true", nothing, bearer(writes)...)
	g.must(403, "DELETE records/1?get-previous=true", nothing, bearer(writes)...)
	says(t, g.must(200, "DELETE records/1?get-previous=true", nothing, bearer(writes+" nudsf-dr:record:read")...), "secret")
}

func TestCallersShareStoragesOnlyIfThatIsAskedFor(t *testing.T) {
	t.Parallel()
	flags := []string{"--storage", "core/amf,core/smf", "--token-key", "missing.pem", "--token-issuer", issuer}
	out, _ := calmFleet().Run("udsf", flags...)
	says(t, out, "or else give --share-storages")
	out, _ = calmFleet().Run("udsf", append(flags, "--share-storages")...)
	says(t, out, "missing.pem")
}

func TestATokensIssuerIsAlwaysChecked(t *testing.T) {
	flags, _, bearer := credentials(t)
	out, _ := calmFleet().Run("udsf", "--storage", "a/b", "--token-key", "missing.pem")
	says(t, out, "give --token-issuer")
	calm(t, "--token-key", flags[1], "--token-issuer", "another").must(401, "GET records/1", nothing, bearer("nudsf-dr")...)
}

func TestOverloadShedsByPriority(t *testing.T) {
	g := calm(t, "--max-requests", "2")
	says(t, g.must(404, "GET records/1", nothing).Get("3gpp-Sbi-Lci"), "Load-Metric: ", "NF-Instance: ")
	body, unfinished := io.Pipe()
	defer unfinished.Close()
	slow, err := http.NewRequestWithContext(t.Context(), "PUT", g.uri("records/1"), body)
	must(t, err)
	go func() {
		for t.Context().Err() == nil { // again, if the gateway loses patience
			if reply, err := g.client.Do(slow); err == nil {
				reply.Body.Close()
			}
			slow.Body, _ = io.Pipe()
		}
	}()
	await(t, "the lowest priority is shed", func() bool {
		got, _ := g.once(t.Context(), "GET records/1", nothing, "3gpp-Sbi-Message-Priority", "31")
		return got.status == 503 && strings.Contains(got.body, "NF_CONGESTION") && strings.Contains(got.Get("3gpp-Sbi-Oci"), "Overload-Reduction-Metric: ")
	})
	await(t, "only the slow request is in progress", func() bool { return strings.Contains(g.metrics(), "in_progress 1\n") })
	urgent, err := g.once(t.Context(), "GET /nudsf-dr/v1/lab/other/records/1", nothing, "3gpp-Sbi-Message-Priority", "0")
	must(t, err)
	says(t, urgent, "STORAGE_NOT_FOUND")
}

func TestARequestPastItsDeadlineIsNotPerformed(t *testing.T) {
	g := calm(t)
	says(t, g.must(504, "PUT records/1", mixed("{}"), "3gpp-Sbi-Sender-Timestamp", "Sun, 04 Aug 2019 08:49:37.845 GMT", "3gpp-Sbi-Max-Rsp-Time", "99999"), "TIMED_OUT_REQUEST")
	g.must(400, "PUT records/1", mixed("{}"), "3gpp-Sbi-Message-Priority", "32")
	g.must(201, "PUT records/1", mixed("{}"), "3gpp-Sbi-Max-Rsp-Time", "99999")
}

func TestItStaysRegisteredWithAnNRF(t *testing.T) {
	var mu sync.Mutex
	var profile string
	var heartbeats atomic.Int64
	nrf := serve(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		mu.Lock()
		defer mu.Unlock()
		switch {
		case r.URL.Path == "/oauth2/token":
			fmt.Fprint(w, `{"access_token":"granted"}`)
		case r.URL.Path != "/nnrf-nfm/v1/nf-instances/"+amf:
			w.WriteHeader(400)
		case r.Method == "PUT":
			profile = string(body)
			fmt.Fprint(w, `{"heartBeatTimer":1}`)
		case r.Header.Get("Authorization") != "Bearer granted":
			w.WriteHeader(401)
		case profile == "":
			w.WriteHeader(404)
		case r.Method == "DELETE":
			profile = ""
		default:
			heartbeats.Add(1)
		}
	})
	registered := func(forget bool) (was string) {
		mu.Lock()
		defer mu.Unlock()
		if was = profile; forget {
			profile = ""
		}
		return was
	}
	g := calm(t, "--nrf", nrf, "--instance", amf)
	await(t, "a heartbeat", func() bool { return heartbeats.Load() > 0 })
	first := registered(true)
	says(t, first, `"nfType":"UDSF"`, `"nudsf-timer"`, `"storageIdRanges":{"lab":[{"pattern":"^`+t.Name())
	checkProfile(t, first)
	await(t, "it registers again", func() bool {
		return registered(false) != "" && strings.Contains(g.metrics(), "muster_udsf_registered 1")
	})
	must(t, g.cmd.Process.Signal(syscall.SIGTERM), g.cmd.Wait())
	await(t, "it has deregistered", func() bool { return registered(false) == "" })
}

func TestAReplicaThatStopsLeavesItsInstanceRegistered(t *testing.T) {
	nrf := serve(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == "DELETE" {
			t.Error("it has deregistered the other replicas")
		}
	})
	g := calm(t, "--nrf", nrf, "--instance", amf, "--replicated")
	await(t, "it registers", func() bool { return strings.Contains(g.metrics(), "muster_udsf_registered 1") })
	must(t, g.cmd.Process.Signal(syscall.SIGTERM), g.cmd.Wait())
}
