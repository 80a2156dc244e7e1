package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A record of Nudsf is a register, whose value is in a tag and in a block. Its key here is its ID, which has this prefix.
const recordPrefix = "ue-"

var (
	gateways  = []string{"127.0.0.1:8080", "127.0.0.1:8081"}
	toGateway = &http.Client{Timeout: 8 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}} // so it repeats nothing by itself
	anyValue  = regexp.MustCompile(secretValue + `[0-9a-z]+`)
)

// udsf has clients fight for records through two gateways, while voters and gateways fail.
func udsf(seconds float64) {
	w.form()
	lightLoad(0.2)
	running := []*process{startGateway(0), startGateway(1)}
	var ids sync.Map
	for range 4 {
		l := &lane{next: func() string {
			id := fmt.Sprint(recordPrefix, serials.Add(1))
			ids.Store(id, true)
			return id
		}}
		for range 3 {
			every(0.04, func() { useRecord(l) })
		}
	}
	inflict(append(slices.Clone(plainFaults), fault{"lose the leader's replies, then kill a gateway", func(v []*voter) {
		for i := range running {
			heal := w.filter(dropping(ips(leading(v)[:1]), clientIPs))
			sleep(w.between(0.1, 0.5))
			running[i].signal(syscall.SIGKILL)
			<-running[i].ended
			heal()
			running[i] = startGateway(i)
		}
	}}), seconds/2, p(4, 11, 34))
	finish()
	for id := range ids.Range {
		expect(p(34), await(patience, func() bool {
			o, _ := readRecord(&lane{}, id.(string), "final")
			return o.settled()
		}), "the record %s could not be read at the end", id)
	}
}

func startGateway(i int) *process {
	gateway := w.spawn(clientIP, "udsf", "udsf", "--dir", w.folder, "--listen", gateways[i], "--storage", "core/amf")
	await(patience, func() bool { return open(gateways[i], nil) != nil })
	return gateway
}

// askGateway gives 504 for a lost connection too, since that promises the same.
func askGateway(method, id, body string, header http.Header) (status int, etag, content string) {
	request, err := http.NewRequest(method, "http://"+gateways[rand.N(2)]+"/nudsf-dr/v1/core/amf/records/"+id, strings.NewReader(body))
	must(err)
	request.Header = header
	if response, err := toGateway.Do(request); err == nil {
		defer response.Body.Close()
		if whole, err := io.ReadAll(response.Body); err == nil {
			return response.StatusCode, response.Header.Get("ETag"), string(whole)
		}
	}
	return http.StatusGatewayTimeout, "", ""
}

func readRecord(l *lane, id, via string) (o Op, etag string) {
	o = Op{Model: "register", Key: id, Verb: "get", Via: via, From: now(), Sent: now()}
	status, etag, content := askGateway("GET", id, "", http.Header{})
	switch values := anyValue.FindAllString(content, -1); {
	case status == http.StatusNotFound:
		o.absorb(nil)
	case status == http.StatusOK && expect(p(157), len(values) == 2 && values[0] == values[1], "the tag and the block of %s were %v", id, values):
		o.absorb(values[0])
	default:
		o.absorb(unsent)
	}
	l.done(o)
	return o, etag
}

// useRecord reads a record, and then replaces it, with or without If-Match, or deletes it. It repeats a write that is in doubt.
func useRecord(l *lane) {
	id, _, _ := l.take()
	seen, etag := readRecord(l, id, "udsf")
	o := Op{Model: "register", Key: id, Verb: "set", Via: "udsf", Value: fresh(), From: now(), Sent: now()}
	header := http.Header{"Content-Type": {"multipart/mixed; boundary=b"}, "3gpp-Sbi-Request-Info": {"idempotency-key=" + newID()}}
	method, body := "PUT", fmt.Sprintf("--b\r\nContent-Type: application/json\r\n\r\n"+`{"tags":{"supi":[%q],"value":[%q]}}`+
		"\r\n--b\r\nContent-Id: state\r\n\r\n%[2]s\r\n--b--\r\n", id, o.Value)
	if rand.N(6) == 0 {
		method, body, o.Value = "DELETE", "", ""
	}
	if seen.GotValue != "" && rand.N(2) == 0 {
		o.Verb, o.Expect = "swap", seen.GotValue
		header.Set("If-Match", etag)
	}
	for again := true; again; again = o.Outcome == "unknown" && now() < o.From+resend {
		o.Attempts++
		switch status, _, content := askGateway(method, id, body, header); {
		case status/100 == 2:
			o.absorb(nil)
		case status == http.StatusGatewayTimeout:
			o.absorb(unheard)
		case status != http.StatusPreconditionFailed && status != http.StatusNotFound:
			expect(p(157), status >= 500 || status == http.StatusConflict || status == http.StatusTooManyRequests, "%v got %d %s", &o, status, content)
			o.absorb(unsent)
			sleep(0.02)
		case o.Outcome == "unknown": // an error speaks only of its own attempt
			l.done(o)
			return
		case o.Verb == "swap":
			o.absorb(failure("CONFLICT"))
		default:
			expect(p(157), method == "DELETE" && status == http.StatusNotFound, "%v got %d %s", &o, status, content)
			o.Verb = "get" // it found nothing to delete
			o.absorb(nil)
		}
	}
	l.done(o)
}
