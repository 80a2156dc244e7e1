//go:build full

package udsf

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	stored "example.com/muster/internal/serve/udsf/record"
)

func TestInstantsAreReadAsJSONStrings(t *testing.T) {
	g, c := calm(t), newCallback(t)
	for id, step := range map[string]struct {
		instant string
		status  int
	}{"escaped": {`"2099-01-01T00:00:00\u002B01:00"`, 201}, "bad": {`"2099-01-01T00:00:00+24:00"`, 400}} {
		g.must(step.status, "PUT records/"+id, mixed(`{"ttl":`+step.instant+`}`))
		g.must(step.status, "PUT timers/"+id, document(`{"expires":%s}`, step.instant))
		g.must(step.status, "PUT subs-to-notify/"+id, subscriber(c, `,"expiry":`+step.instant))
	}
}

func TestOnlySetsOfStringsAreStoredAsTags(t *testing.T) {
	g := calm(t)
	for _, tags := range []string{`{"dnn":["ims",null]}`, `{"dnn":["ims","ims"]}`} {
		g.must(400, "PUT records/1", mixed(`{"tags":`+tags+`}`))
		g.must(400, "PUT timers/1", document(`{"expires":"2100-01-01T00:00:00Z","metaTags":%s}`, tags))
	}
	is(t, g.must(201, "PUT records/1", mixed(`{"tags":null}`), "Lax", "null for none"), "meta={}")
}

func TestAWriteWhoseTimePassesDuringItsBodyIsNotMade(t *testing.T) {
	g := calm(t)
	body, sender := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), "PUT", g.uri("records/1"), body)
	must(t, err)
	request.Header = mixed("{}").Header
	request.Header.Set("3gpp-Sbi-Max-Rsp-Time", "500")
	status := make(chan any)
	go func() {
		reply, err := g.client.Do(request)
		if err != nil {
			status <- err
			return
		}
		reply.Body.Close()
		status <- reply.StatusCode
	}()
	await(t, "the headers have come", func() bool { return strings.Contains(g.metrics(), "requests_in_progress 1") })
	time.Sleep(500 * time.Millisecond)
	_, err = io.WriteString(sender, mixed("{}").body)
	must(t, err, sender.Close())
	is(t, <-status, "504")
	g.must(404, "GET records/1", nothing)
}

func TestARefusedKeyIsNotLogged(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	f.Boot()
	password := filepath.Join(t.TempDir(), "password")
	must(t, os.WriteFile(password, []byte(f.MustRun("user", "add", "udsf", "--role", "write", "--prefix", "udsf:")), 0o600))
	g := newGateway(t, f, "--user", "udsf", "--user-password-file", password)
	f.MustRun("user", "set", "udsf", "--prefix", "other:")
	await(t, "the refusal is logged", func() bool {
		_, _ = g.try(t.Context(), "GET records/imsi-310150", nothing)
		return strings.Contains(g.logged(), "a request has failed")
	})
	says(t, g.logged(), "NOPERM")
	is(t, strings.Contains(g.logged(), "imsi-310150"), "false")
}

func TestARepeatedValueThatAnEarlierReleaseStoredBlocksNoOtherPatch(t *testing.T) {
	g := calmStage(t)
	for path, text := range map[string]string{
		"records/1": `{"ttl":"2099-01-01T00:00:00Z","tags":{"slice":["a","a"]}}`,
		"timers/1":  `{"expires":"2099-01-01T00:00:00Z","metaTags":{"slice":["a","a"]}}`,
	} {
		value, err := stored.New(stored.Stamp{Nonce: 1, Modified: time.Now()}, []byte(text)).Encode()
		must(t, err)
		_, _, err = behind(t).Put(t.Context(), g.key(path), value)
		must(t, err)
	}
	renew := func(path string) string {
		return `{"op":"replace","path":"` + path + `","value":"2100-01-01T00:00:00Z"}`
	}
	g.must(204, "PATCH records/1/meta", patch(renew("/ttl")))
	g.must(204, "PATCH timers/1", patch(renew("/expires")))
	g.must(204, "PATCH records/1", mixed(`[{"op":"add","path":"/meta/tags/dnn","value":["b"]}]`))
	says(t, g.must(200, "PATCH records/1/meta", patch(`{"op":"add","path":"/tags/dnn/-","value":"b"}`)), "all different")
	says(t, g.must(200, "PATCH timers/1", patch(`{"op":"add","path":"/metaTags/slice/-","value":"a"}`)), "all different")
}
