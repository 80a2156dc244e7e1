package sbi

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"example.com/muster/internal/lab/require"
)

func statusOf(err error) int {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p.Status
	}
	return 0
}

func TestWhichCallbacksAreAccepted(t *testing.T) {
	networks := Networks{netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("::/0")}
	for uri, want := range map[string]int{
		"http://192.0.2.1/a": 0, "https://[2001:db8::1]:8/": 0, "http://[::ffff:192.0.2.1]": 0, "http://amf.example": 0,
		"http://198.51.100.1": 403, "http://[::ffff:198.51.100.1]": 403, "http://[::]": 403, "http://[fe80::1%25eth0]": 403,
		"ftp://192.0.2.1": 400, "http://192.0.2.1@amf.example": 400, "http://:80": 400, "/a": 400,
	} {
		if err := networks.Check(uri); statusOf(err) != want {
			t.Errorf("%s gets %v, not %d", uri, err, want)
		}
	}
}

func TestNeitherANameNorARedirectLeadsACallbackElsewhere(t *testing.T) {
	listen := func(host string, handler http.HandlerFunc) string {
		listener, err := net.Listen("tcp", host+":0")
		require.NoError(t, err)
		server := &http.Server{Handler: handler, Protocols: new(http.Protocols)}
		server.Protocols.SetUnencryptedHTTP2(true)
		go server.Serve(listener)
		t.Cleanup(func() { server.Close() })
		return "http://" + listener.Addr().String()
	}
	var reached atomic.Bool
	outside := listen("127.0.0.1", func(http.ResponseWriter, *http.Request) { reached.Store(true) })
	inside := listen("127.0.0.2", func(w http.ResponseWriter, r *http.Request) {
		if to := r.URL.Query().Get("to"); to != "" {
			http.Redirect(w, r, to, http.StatusTemporaryRedirect)
		}
	})
	caller := NewCaller(Networks{netip.MustParsePrefix("127.0.0.2/32")}, nil)
	require.NoError(t, caller.Post(t.Context(), inside+"?to="+inside, http.Header{}, []byte("{}")))
	for _, uri := range []string{outside, inside + "?to=" + outside, strings.Replace(outside, "127.0.0.1", "localhost", 1)} {
		if err := caller.Post(t.Context(), uri, http.Header{}, nil); !errors.Is(err, ErrRefused) || reached.Load() {
			t.Errorf("%s gives %v", uri, err)
		}
	}
}

func TestTokens(t *testing.T) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	other, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	public, _ := x509.MarshalPKIXPublicKey(key.Public())
	text := pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: public})
	tokens, err := NewTokens(text, "nrf", "UDSF", "me")
	require.NoError(t, err)
	expect := func(want int, method jwt.SigningMethod, key any, edits jwt.MapClaims) string {
		t.Helper()
		all := jwt.MapClaims{"iss": "nrf", "aud": "UDSF", "scope": "nudsf-dr", "exp": time.Now().Add(time.Hour).Unix()}
		maps.Copy(all, edits)
		maps.DeleteFunc(all, func(_ string, value any) bool { return value == nil })
		token, err := jwt.NewWithClaims(method, all).SignedString(key)
		require.NoError(t, err)
		for range 2 {
			if err := tokens.Check("Bearer "+token, "nudsf-dr:record:read"); statusOf(err) != want {
				t.Errorf("%s %v gets %v, not %d", method.Alg(), edits, err, want)
			}
		}
		return token
	}
	for want, all := range map[int][]jwt.MapClaims{
		0:   {nil, {"aud": []string{"other", "me"}}, {"scope": "nudsf-timer:timer:read nudsf-dr"}},
		401: {{"aud": "UDM"}, {"aud": ""}, {"aud": nil}, {"iss": "other"}, {"iss": nil}, {"exp": nil}},
		403: {{"scope": ""}, {"scope": "nudsf-drx"}, {"scope": "nudsf-dr:record:read"}, {"scope": "nudsf-dr nudsf-dr:block:read"}},
	} {
		for _, edits := range all {
			expect(want, jwt.SigningMethodES256, key, edits)
		}
	}
	expect(401, jwt.SigningMethodES256, other, nil)
	expect(401, jwt.SigningMethodHS256, text, nil)
	expect(401, jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, nil)
	expired := expect(401, jwt.SigningMethodES256, key, jwt.MapClaims{"exp": 1})
	tokens.known[expired] = &claims{jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(time.Unix(1, 0))}, "nudsf-dr"}
	if err := tokens.Check("Bearer "+expired, "nudsf-dr:record:read"); statusOf(err) != 401 {
		t.Errorf("a token that was once good gets %v", err)
	}

	tokens, err = NewTokens(text, "nrf", "UDSF", "")
	require.NoError(t, err)
	for audience, want := range map[any]int{nil: 0, "": 0, "UDSF": 0, "UDM": 401} {
		expect(want, jwt.SigningMethodES256, key, jwt.MapClaims{"aud": audience})
	}
}

func TestTheOverloadHeaderRisesAndEnds(t *testing.T) {
	g := &Gate{Instance: "me", MaxRequests: 10}
	m, now := meter{gate: g}, time.Unix(0, 0)
	expect := func(want string) {
		t.Helper()
		now = now.Add(4 * time.Second)
		m.measure(now, 0)
		h := http.Header{}
		g.Describe(h)
		if got := h.Get("3gpp-Sbi-Oci"); !strings.Contains(got, want) || want == "" && got != "" {
			t.Fatalf("the header is %q, not %q", got, want)
		}
	}
	expect("")
	for range 6 {
		if !g.Enter(LowestPriority) {
			g.Shed()
		}
	}
	expect(`Timestamp: "Thu, 01 Jan 1970 00:00:08 GMT"; Period-of-Validity: 5s; Overload-Reduction-Metric: 16%; NF-Instance: me`)
	expect(" 6%")
	expect(" 0%")
	expect("")
	if g.Load() != 50 || !g.Enter(0) {
		t.Errorf("the load is %d", g.Load())
	}
}
