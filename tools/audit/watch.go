package main

import (
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"
)

// watch asks every host, whatever runs there, for readiness and for a hot session. A request
// is thus always waiting for a paused voter that wakes, and for a clone that starts.
func (g *group) watch(watchers *crew) {
	for i, h := range g.hosts() {
		g.watchHost(watchers, h, i%slots)
	}
}

// watchHost goes by the slot that a process claims only in the hosted fleet, where the audit does not start them.
func (g *group) watchHost(watchers *crew, h *host, slot int) {
	rest := map[bool]time.Duration{false: 0, true: 100 * time.Millisecond}[g.Hosted]
	watchers.repeat(300*time.Millisecond+rest, g.refusalsAt(h))
	watchers.repeat(40*time.Millisecond+rest, func() {
		p := h.probe()
		h.ready.Store(p.ready)
		if p.to > 0 {
			if !g.Hosted {
				p.group, p.slot = g.number, slot
			}
			keep(g.history, &g.probes, p)
		}
	})
	if g.idle() || g.isWitness() {
		return
	}
	l := &link{group: g, to: h, pinned: true}
	watchers.repeat(25*time.Millisecond+rest, func() {
		o := op{key: uint16(g.number%groups*keysPerGroup + rand.N(hotKeys))}
		if g.absorb(&o, l.exchange(o.words())[0]) {
			g.record(o)
		}
	})
}

// refusalsAt returns a step which requires that a process that has said "refused" serves only once an operator has seated it.
func (g *group) refusalsAt(h *host) func() {
	var boot string
	var since time.Duration
	return func() {
		switch asked, s := now(), h.status(); {
		case s.State == "refused" && s.Self.Boot != boot:
			boot, since = s.Self.Boot, asked
		case s.State == "serving" && s.Self.Boot == boot:
			g.ledger.judge(noCopy, g.seatings.since(since), "%s said refused at %v, and served at %v with no operator", h, since, now())
			boot = ""
		}
	}
}

var web, webPrefix = &http.Client{Timeout: 1500 * time.Millisecond, Transport: &http.Transport{}}, "http://"

// probe asks /readyz. Without an answer, the probe's span has no end.
func (h *host) probe() probe {
	p := probe{host: h.number, span: span{from: now()}}
	response, err := web.Get(h.url() + "/readyz")
	if err != nil {
		return p
	}
	defer response.Body.Close()
	p.to, p.ready, p.boot = now(), response.StatusCode == http.StatusOK, response.Header.Get("Muster-Boot")
	p.group, _ = strconv.Atoi(response.Header.Get("Muster-Group"))
	if firstWitness := 16384; p.group >= firstWitness {
		p.group += maxGroups - firstWitness
	}
	p.slot, _ = strconv.Atoi(response.Header.Get("Muster-Slot"))
	p.era, _ = strconv.ParseUint(response.Header.Get("Muster-Era"), 10, 64)
	p.generation, _ = strconv.ParseUint(response.Header.Get("Muster-Generation"), 10, 64)
	_, _ = io.Copy(io.Discard, response.Body) // to keep the connection
	return p
}

type status struct {
	State, Role, Reason string
	// Grounds say why a leader has not given the process its slot.
	Grounds    string
	Self       struct{ Boot string }
	Records    []struct{ Noted bool }
	Unrepaired []json.RawMessage
}

// heldBack stands for the state of a process that a leader has turned down, and that may yet succeed the slot's voter.
const heldBack = "held back"

// is accepts "refused" for heldBack, since that is the word of 939c3e24. Such a process is then held to it.
func (s status) is(state string) bool {
	if state == heldBack {
		return s.State == "refused" || s.State == "waiting" && s.Grounds != ""
	}
	return s.State == state
}

// status returns zero if nothing answers.
func (h *host) status() (s status) {
	if response, err := web.Get(h.url() + "/v1/status"); err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&s)
	}
	return s
}
