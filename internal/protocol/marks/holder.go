package marks

import (
	"crypto/ed25519"
	"maps"
	"slices"

	"example.com/muster/internal/store/binfmt"
)

// A Holder keeps other groups' marks. It keeps any that verify, so it need not know
// which groups have chosen it. It has nothing to do with its own process's voter,
// and answers whether or not that one is seated.
type Holder struct {
	fleet string
	keyOf func(group int) ed25519.PublicKey
	sets  map[int]Set // by group; every mark has been verified
}

// NewHolder returns a holder with no marks. keyOf returns nil for a group that it does not know.
func NewHolder(fleet string, keyOf func(group int) ed25519.PublicKey) *Holder {
	return &Holder{fleet: fleet, keyOf: keyOf, sets: map[int]Set{}}
}

// Marks returns those that it holds for a group.
func (h *Holder) Marks(group int) Set { return h.sets[group] }

// Groups returns those of which it holds a mark, in order.
func (h *Holder) Groups() []int { return slices.Sorted(maps.Keys(h.sets)) }

// Answer keeps the mark that a query offers, and returns the reply, and whether there
// is anything new to save. It does not reply to a mark that it cannot verify, so that
// the leader does not count on it.
func (h *Holder) Answer(query Message) (reply []Message, changed bool) {
	before := h.sets[query.Group]
	news := before
	if offered := query.Mark; offered != nil {
		verified := h.keep(*offered)
		if !verified {
			return nil, false
		}
		news = before.NotCoveredBy(offered.History)
	}
	part := Message{Group: query.Group, Holder: query.Holder, Nonce: query.Nonce, Parts: max(len(news), 1)}
	for part.Part = range part.Parts {
		if len(news) > 0 {
			part.Mark = &news[part.Part]
		}
		reply = append(reply, part)
	}
	return reply, !before.Equal(h.sets[query.Group])
}

// keep adds a mark, and reports whether it is genuine. One that is covered already needs no check.
func (h *Holder) keep(m Mark) bool {
	if h.sets[m.Group].Covers(m) {
		return true
	}
	if !m.Verify(h.fleet, h.keyOf(m.Group)) {
		return false
	}
	h.sets[m.Group] = h.sets[m.Group].With(m)
	return true
}

// Save returns all the marks, one after another. They need no checksum, since each is signed.
func (h *Holder) Save() (saved []byte) {
	for _, group := range h.Groups() {
		for _, m := range h.sets[group] {
			saved = m.append(saved)
		}
	}
	return saved
}

// Load adds whatever is intact of an earlier Save, which may be followed by any bytes.
func (h *Holder) Load(saved []byte) {
	for r := binfmt.NewReader(saved); r.More(); {
		if m := readMark(&r); !r.Failed() {
			h.keep(m)
		}
	}
}
