//go:build full

package udsf

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

var must = require.NoError

// calmFleet is shared by the tests that harm no voter. Each has a storage of its own.
var calmFleet func() *rig.Fleet

func TestMain(m *testing.M) {
	os.Exit(rigtest.EachCount(func() int {
		stop := func() {}
		defer func() { stop() }()
		calmFleet = sync.OnceValue(func() (f *rig.Fleet) {
			f, stop = rigtest.ForExamples(rig.Options{Groups: 2})
			return f
		})
		defer reportConformance(os.Stdout)
		return m.Run()
	}))
}

func await(t testing.TB, what string, condition func() bool) {
	t.Helper()
	require.Eventually(t, 3*time.Minute, what, condition)
}

// A gateway is a process of `muster udsf`, and a client of it.
type gateway struct {
	t                               testing.TB
	args                            []string
	binary, storage, root, web, log string
	cmd                             *exec.Cmd
	client                          *http.Client
}

func onlyHTTP2() *http.Protocols {
	p := new(http.Protocols)
	p.SetHTTP2(true)
	p.SetUnencryptedHTTP2(true)
	return p
}

func newGateway(t testing.TB, f *rig.Fleet, flags ...string) *gateway {
	g := gatewayOf(t, rigtest.Binary(t), f, flags...)
	g.start()
	return g
}

// gatewayOf returns one that has yet to start.
func gatewayOf(t testing.TB, binary string, f *rig.Fleet, flags ...string) *gateway {
	port := rigtest.Ports(t, 2)
	listen := fmt.Sprint("127.0.0.1:", port)
	g := &gateway{t: t, binary: binary, storage: storageOf(t), root: "http://" + listen, web: fmt.Sprint("127.0.0.1:", port+1)}
	g.log = filepath.Join(rigtest.Dir(t), "udsf.log")
	g.args = append([]string{"udsf", "--dir", f.Config.Dir, "--listen", listen, "--http", g.web, "--storage", g.storage, "--timeout", "80s"}, flags...)
	g.client = &http.Client{Transport: &http.Transport{Protocols: onlyHTTP2()}}
	t.Cleanup(func() {
		if log := g.logged(); t.Failed() || strings.Contains(log, "panic") || strings.Contains(log, "DATA RACE") || rig.Leak(log) != nil {
			t.Errorf("the gateway's log:\n%.4000s", log)
		}
	})
	return g
}

func calm(t *testing.T, flags ...string) *gateway {
	t.Parallel()
	freeConsumersAfter(t)
	return newGateway(t, calmFleet(), flags...)
}

func storageOf(t testing.TB) string {
	return fmt.Sprintf("lab/%.48s", strings.ReplaceAll(t.Name(), "/", "."))
}

// freeConsumersAfter removes those of the test's storage once its gateways have ended, since the calm fleet has room for only 64.
func freeConsumersAfter(t *testing.T) {
	fleet, prefix := rigtest.Dial(t, client.Options{Addrs: calmFleet().Config.Voters[0]}), "udsf:"+storageOf(t)+"/"
	t.Cleanup(func() { // a few failures would leave room enough
		ctx := context.Background()
		settings, _ := client.JSON[struct{ Feed string }](fleet).Get(ctx, prefix+"settings")
		_ = fleet.UnsubscribeEvents(ctx, prefix+"changes/"+settings.Value.Feed)
		_ = fleet.UnsubscribeEvents(ctx, prefix+"due")
	})
}

func (g *gateway) spawn() {
	log, err := os.OpenFile(g.log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(g.t, err)
	defer log.Close()
	g.cmd = exec.Command(g.binary, g.args...)
	g.cmd.Stderr = log
	rigtest.Spawn(g.t, g.cmd)
}

func (g *gateway) hasFailed() bool { return strings.HasPrefix(g.logged(), "muster:") }

func (g *gateway) start() {
	g.spawn()
	await(g.t, "the gateway listens", func() bool {
		if g.hasFailed() {
			g.t.FailNow()
		}
		return g.metrics() != ""
	})
}

func (g *gateway) kill() {
	must(g.t, g.cmd.Process.Kill())
	_ = g.cmd.Wait()
}

func (g *gateway) logged() string { return string(require.File(g.t, g.log)) }

// lost adds up the notices that the log reports as lost, for reasons that match a pattern.
func (g *gateway) lost(reason string) (total int) {
	for _, match := range regexp.MustCompile(`notices were lost.* reason=`+reason+` count=(\d+)`).FindAllStringSubmatch(g.logged(), -1) {
		n, _ := strconv.Atoi(match[1])
		total += n
	}
	return total
}

func (g *gateway) metrics() string {
	reply, err := http.Get("http://" + g.web + "/metrics")
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	return string(text)
}

func (g *gateway) uri(path string) string {
	if strings.HasPrefix(path, "/") {
		return g.root + path
	} else if strings.HasPrefix(path, "timers") {
		return g.root + "/nudsf-timer/v1/" + g.storage + "/" + path
	}
	return g.root + "/nudsf-dr/v1/" + g.storage + "/" + path
}

// A message is a request's content, a reply or a notice.
type message struct {
	status int
	http.Header
	body string
	at   time.Time
}

var nothing message

func content(contentType, body string) message {
	return message{Header: http.Header{"Content-Type": {contentType}}, body: body}
}

func document(format string, args ...any) message {
	return content("application/json", fmt.Sprintf(format, args...))
}

func patch(items ...string) message {
	return content("application/json-patch+json", "["+strings.Join(items, ",")+"]")
}

// mixed returns a body with some JSON, and then blocks that are written ID=DATA.
func mixed(first string, blocks ...string) message {
	head := "Content-Id: meta\r\nContent-Type: application/json"
	if strings.HasPrefix(first, "[") {
		head = "Content-Id: patch\r\nContent-Type: application/json-patch+json"
	}
	body := "--b\r\n" + head + "\r\n\r\n" + first
	for _, block := range blocks {
		id, data, _ := strings.Cut(block, "=")
		body += "\r\n--b\r\nContent-Id: " + id + "\r\nContent-Type: text/plain\r\nContent-Transfer-Encoding: binary\r\n\r\n" + data
	}
	return content("multipart/mixed; boundary=b", body+"\r\n--b--\r\n")
}

func (m message) etag() string { return m.Get("Etag") }

// parts returns those of a multipart body, or nil.
func (m message) parts() (parts []message) {
	_, parameters, _ := mime.ParseMediaType(m.Get("Content-Type"))
	for reader := multipart.NewReader(strings.NewReader(m.body), parameters["boundary"]); ; {
		part, err := reader.NextRawPart()
		if err != nil {
			return parts
		}
		data, _ := io.ReadAll(part)
		parts = append(parts, message{Header: http.Header(part.Header), body: string(data)})
	}
}

// String returns the body, with each part of a multipart one as ID=DATA.
func (m message) String() string {
	var parts []string
	for _, part := range m.parts() {
		parts = append(parts, part.Get("Content-Id")+"="+part.body)
	}
	if parts == nil {
		return m.body
	}
	return strings.Join(parts, " ")
}

// try is once, but repeats a call that was shed, as any may be on a crowded machine.
func (g *gateway) try(ctx context.Context, call string, m message, headers ...string) (message, error) {
	for ; ; time.Sleep(50 * time.Millisecond) {
		if got, err := g.once(ctx, call, m, headers...); got.status != 503 || !strings.Contains(got.body, "NF_CONGESTION") {
			return got, err
		}
	}
}

// once makes a call like "GET records/1". The headers are names and values in turn.
func (g *gateway) once(ctx context.Context, call string, m message, headers ...string) (message, error) {
	method, path, _ := strings.Cut(call, " ")
	request, err := http.NewRequestWithContext(ctx, method, g.uri(path), bytes.NewReader([]byte(m.body)))
	if err != nil {
		return nothing, err
	}
	if m.Header != nil {
		request.Header = m.Clone()
	}
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	reply, err := g.client.Do(request)
	if err != nil {
		return nothing, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err != nil {
		return nothing, err
	}
	got := message{status: reply.StatusCode, Header: reply.Header, body: string(body)}
	checkExchange(g.t, request, m, got)
	return got, nil
}

// must makes a call that must get a status.
func (g *gateway) must(status int, call string, m message, headers ...string) message {
	g.t.Helper()
	began := time.Now()
	got, err := g.try(g.t.Context(), call, m, headers...)
	// The gateway repeats a write after half a second of silence. A refusal of the repeat leaves the first attempt in doubt.
	if got.status == 504 && status/100 == 4 && time.Since(began) >= time.Second/2 {
		got, err = g.try(g.t.Context(), call, m, headers...)
	}
	if err != nil || got.status != status {
		g.t.Fatalf("%.200s %q %.200q gets %d %.300s and %v, not %d", call, headers, m.body, got.status, got, err, status)
	}
	return got
}

func (g *gateway) get(path string) message {
	g.t.Helper()
	return g.must(200, "GET "+path, nothing)
}

func is(t testing.TB, got any, want string) {
	t.Helper()
	if fmt.Sprint(got) != want {
		t.Fatalf("got  %.500v\nwant %.500s", fmt.Sprint(got), want)
	}
}

func says(t testing.TB, got any, wanted ...string) {
	t.Helper()
	must(t, rig.Says(fmt.Sprint(got), wanted...))
}

func where(filter string) string { return "?filter=" + url.QueryEscape(filter) }

func compare(tag, op, value string) string {
	return fmt.Sprintf(`{"op":%q,"tag":%q,"value":%q}`, op, tag, value)
}

func combine(cond string, units ...string) string {
	return fmt.Sprintf(`{"cond":%q,"units":[%s]}`, cond, strings.Join(units, ","))
}

// found returns the IDs of the records in a search's reply.
func (m message) found() (ids []string) {
	var result struct{ References []string }
	_ = json.Unmarshal([]byte(m.body), &result)
	for _, uri := range result.References {
		ids = append(ids, path.Base(uri))
	}
	return ids
}

// soon makes a call that has an instant in the near future, which it returns. If the call was too slow for that, it tries a later one.
func (g *gateway) soon(call string, body func(instant string) message) time.Time {
	g.t.Helper()
	for lead := 300 * time.Millisecond; ; lead *= 2 {
		at := time.Now().Add(lead)
		got, err := g.try(g.t.Context(), call, body(at.Format(time.RFC3339Nano)))
		if got.status == 201 || got.status == 204 {
			return at
		} else if !strings.Contains(got.body, "in the past") || time.Now().Before(at) {
			g.t.Fatalf("%s gets %d %s and %v", call, got.status, got, err)
		}
	}
}

// A callback keeps the notices that it has accepted.
type callback struct {
	t   testing.TB
	uri string
	// status is what it answers, and 0 makes it hang.
	status, attempts atomic.Int64
	mu               sync.Mutex
	notices          []message
}

func newCallback(t testing.TB) *callback {
	c := &callback{t: t}
	c.status.Store(204)
	c.uri = serve(t, func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		status := int(c.status.Load())
		c.attempts.Add(1)
		if err != nil || status == 0 {
			<-r.Context().Done()
			panic(http.ErrAbortHandler)
		}
		if status == 204 {
			notice := message{Header: r.Header, body: string(body), at: time.Now()}
			checkNotice(t, notice)
			c.mu.Lock()
			c.notices = append(c.notices, notice)
			c.mu.Unlock()
		}
		w.WriteHeader(status)
	})
	return c
}

func serve(t testing.TB, handler http.HandlerFunc) (uri string) {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = onlyHTTP2()
	server.Start()
	t.Cleanup(func() { server.Config.Close() })
	return server.URL
}

// heard returns the notices so far, without repeats.
func (c *callback) heard() (notices []message) {
	c.mu.Lock()
	all := c.notices
	c.mu.Unlock()
	seen := map[string]bool{}
	for _, n := range all {
		if key := n.Get("Muster-Serial") + n.String(); !seen[key] {
			seen[key], notices = true, append(notices, n)
		}
	}
	return notices
}

func (c *callback) await(count int) []message {
	c.t.Helper()
	await(c.t, fmt.Sprint(count, " notices"), func() bool { return len(c.heard()) >= count })
	return c.heard()
}
