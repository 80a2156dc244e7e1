package voter

import (
	"crypto/ed25519"
	"time"

	"example.com/muster/internal/marks"
)

// Holders are voters of other groups that remember how far this one had come (see
// package marks). This file is what a leader and a survey have in common in asking them.

// genuine reports whether a mark was signed with this group's present key.
func (e *env) genuine(m marks.Mark) bool {
	key := e.cfg.GroupKey
	return key != nil && m.Group == e.cfg.Group && m.Verify(e.cfg.Fleet, key.Public().(ed25519.PublicKey))
}

// withGenuine adds to a set those of some marks that are genuine.
func (e *env) withGenuine(set marks.Set, heard ...marks.Mark) marks.Set {
	for _, m := range heard {
		if !set.Covers(m) && e.genuine(m) {
			set = set.With(m)
		}
	}
	return set
}

// A poll is a query that is repeated until every holder has answered it.
type poll struct {
	*env
	*marks.Poll
	holders []marks.Place
	offer   *marks.Mark // nil in a survey's
	next    time.Duration
}

func newPoll(e *env, nonce uint64, offer *marks.Mark) *poll {
	p := &poll{env: e, Poll: marks.NewPoll(nonce), offer: offer, next: e.now}
	if e.cfg.Holders != nil {
		p.holders = e.cfg.Holders()
	}
	return p
}

// silent returns the holders that have not answered.
func (p *poll) silent() (silent []marks.Place) {
	for _, holder := range p.holders {
		if !p.Answered(holder) {
			silent = append(silent, holder)
		}
	}
	return silent
}

// ask sends the query to the holders that have not answered.
func (p *poll) ask() {
	for _, holder := range p.silent() {
		p.out.Ask = append(p.out.Ask, marks.Message{Group: p.cfg.Group, Holder: holder, Nonce: p.Nonce, Mark: p.offer})
	}
}

// askEvery repeats the query at a pace, for as long as any holder is silent.
func (p *poll) askEvery(period time.Duration) {
	if len(p.silent()) > 0 && p.due(p.next) {
		p.next = p.now + period
		p.ask()
	}
}
