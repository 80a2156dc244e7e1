package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

func (w *world) get(addr, path, user string) (*http.Response, string) {
	return w.getBy(w.web, addr, path, user)
}

func (w *world) getBy(web *http.Client, addr, path, user string) (*http.Response, string) {
	ip, port, _ := strings.Cut(addr, ":")
	n, _ := strconv.Atoi(port)
	scheme := map[bool]string{true: "http", false: "https"}[path == "/readyz" || w.plain]
	request, _ := http.NewRequest("GET", fmt.Sprintf("%s://%s:%d%s", scheme, ip, n+2, path), nil)
	if user != "" {
		request.SetBasicAuth(user, w.password(user))
	}
	response, err := web.Do(request)
	if err != nil {
		return nil, ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response, string(body)
}

func ready(addr string) bool { return probe(w.web, addr).Ready }

// firstWitness is the group that /readyz gives for witness 0.
const firstWitness = 16384

// probe asks /readyz, and records the answer.
func probe(web *http.Client, addr string) Probe {
	q := Probe{From: now(), Host: addr}
	response, _ := w.getBy(web, addr, "/readyz", "")
	if response == nil {
		return q
	}
	h := response.Header
	q.To, q.Ready, q.Boot = now(), response.StatusCode == 200, h.Get("Muster-Boot")
	fmt.Sscan(h.Get("Muster-Group")+" "+h.Get("Muster-Slot")+" "+h.Get("Muster-Era")+" "+h.Get("Muster-Generation"), &q.Group, &q.Slot, &q.Era, &q.Generation)
	add(&rec.Probes, q)
	return q
}

func allReady(list []string) bool {
	return !slices.ContainsFunc(list, func(a string) bool { return !ready(a) })
}

type status struct {
	State, Role, Reason string
	// Grounds say why a leader has not given the process its slot.
	Grounds    string
	Self       struct{ Boot string }
	Unrepaired []json.RawMessage
}

func statusOf(addr string) (s status) {
	from := now()
	_, body := w.get(addr, "/v1/status", "monitor")
	json.Unmarshal([]byte(body), &s)
	if s.State == "refused" {
		add(&rec.Refusals, Refusal{from, now(), s.Self.Boot})
	}
	return s
}

func describe(list []string) (text string) {
	for _, addr := range list {
		text += fmt.Sprintf("\n        %s: %v", addr, statusOf(addr))
	}
	return text
}

func anyIn(state string, vs ...*voter) func() bool {
	return func() bool {
		return slices.ContainsFunc(vs, func(v *voter) bool { return statusOf(v.addr).State == state })
	}
}

// settle requires that all these voters become ready, with no operator.
func settle(promises []int, vs ...*voter) bool { return settleWithin(patience, promises, vs...) }

func settleWithin(seconds float64, promises []int, vs ...*voter) bool {
	ok, why := await(seconds, func() bool { return allReady(addrs(vs)) }), ""
	if !ok {
		why = describe(addrs(vs))
	}
	return expect(promises, ok, "after %.0f s, not all were ready:%s", seconds, why)
}

// ban records that these processes must give no result and not be ready, until it is lifted.
func ban(promises []int, why string, vs ...*voter) (lift func()) {
	from, list := now(), addrs(vs)
	return func() {
		for _, addr := range list {
			add(&rec.Bans, Ban{From: from, To: now(), Host: addr, Group: vs[0].group, Why: why, Promises: promises})
		}
	}
}

// banGroup is ban for wherever a group's voters may be, and for the clients that do not say who answered them.
func banGroup(promises []int, why string, v []*voter) (lift func()) {
	var everywhere []*voter
	for _, x := range v[0].peers() {
		for _, addr := range distinct(append(x.places(), x.addr)) {
			everywhere = append(everywhere, &voter{group: x.group, addr: addr})
		}
	}
	from, liftHosts := now(), ban(promises, why, everywhere...)
	return func() {
		if liftHosts(); !v[0].witness && !rec.Moving {
			add(&rec.Bans, Ban{From: from, To: now(), Group: v[0].group, Why: why, Promises: promises})
		}
	}
}

func expectState(promises []int, state, why string, vs ...*voter) bool {
	return expectStateWithin(patience, promises, state, why, vs...)
}

func expectStateWithin(seconds float64, promises []int, state, why string, vs ...*voter) bool {
	reached, others := await(seconds, anyIn(state, vs...)), ""
	if !reached {
		others = describe(addrs(vs))
	}
	return expect(promises, reached, "nobody said %s, though %s:%s", state, why, others)
}
