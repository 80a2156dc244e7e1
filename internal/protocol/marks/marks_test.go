package marks

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"slices"
	"testing"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
)

var key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func newHolder() *Holder {
	return NewHolder("fleet", func(group int) ed25519.PublicKey {
		if group > 1 {
			return nil
		}
		return key.Public().(ed25519.PublicKey)
	})
}

// then returns the history after an automatic roll call, whose founding has this term and ID.
func (h log) then(era uint64, id byte) log {
	f := roster.Founding{Era: era, Index: h.End.Index + 1, LastTerm: h.End.Term, ID: roster.FoundingID{id}}
	return log{Foundings: slices.Concat(h.Foundings, []roster.Founding{f})}.at(era, f.Index)
}

func (h log) at(term, index uint64) log {
	h.End = storage.EntryID{Term: term, Index: index}
	return h
}

type log History

func (h log) Position() Position { return History(h).Position() }

func (h log) mark() Mark { return Mark{History: History(h)}.Sign("fleet", key) }

var formed = log{}.then(10, 1)

func offer(h *Holder, m Mark) (uncovered []Mark, replied bool) {
	reply, _ := h.Answer(Message{Group: m.Group, Mark: &m})
	for _, part := range reply {
		if part.Mark != nil {
			uncovered = append(uncovered, *part.Mark)
		}
	}
	return uncovered, len(reply) > 0
}

func TestAHolderKeepsOnlyMarksThatNoOtherCoversAndAtMostFour(t *testing.T) {
	h, backup := newHolder(), formed.at(11, 50)
	for _, index := range []uint64{60, 100, 80} {
		offer(h, formed.at(11, index).mark())
	}
	if held := h.Marks(0); len(held) != 1 || held[0].End.Index != 100 {
		t.Fatalf("an honest group's marks left %v", held)
	}
	for id := range byte(6) {
		evidence, _ := offer(h, backup.then(15, 2+id).at(16, 900).mark())
		if len(evidence) == 0 || evidence[0].End.Index != 100 {
			t.Fatalf("rollback %d was told of %v", id, evidence)
		}
	}
	if len(h.Marks(0)) != MaxSet {
		t.Fatalf("it holds %d marks", len(h.Marks(0)))
	}
	if evidence, _ := offer(h, log{}.then(99, 9).at(100, 2).mark()); len(evidence) > 0 || len(h.Marks(0)) != 1 {
		t.Fatalf("after a recovery it holds %v", h.Marks(0))
	}
}

func TestAHolderIgnoresMarksThatDoNotVerify(t *testing.T) {
	h, history := newHolder(), formed.at(11, 50)
	altered, moved := history.mark(), history.mark()
	altered.End.Index++
	moved.Group = 1
	for name, m := range map[string]Mark{
		"altered": altered, "another group's": moved, "another fleet's": Mark{History: History(history)}.Sign("other", key),
		"an unknown group's": Mark{Group: 2, History: History(history)}.Sign("fleet", key),
	} {
		if _, replied := offer(h, m); replied || len(h.Save()) > 0 {
			t.Errorf("it took a mark that is %s", name)
		}
	}
}

func TestAHolderLoadsWhateverIsIntact(t *testing.T) {
	h := newHolder()
	offer(h, formed.at(11, 50).mark())
	first := len(h.Save())
	offer(h, Mark{Group: 1, History: History(formed.at(11, 70))}.Sign("fleet", key))
	saved := h.Save()
	for cut := range len(saved) + 1 {
		again := newHolder()
		again.Load(slices.Concat(saved[:cut], bytes.Repeat([]byte{1}, 200)))
		if len(again.Marks(0)) != min(cut/first, 1) || len(again.Marks(1)) != cut/len(saved) {
			t.Fatalf("cut at %d of %d, it loaded %v and %v", cut, len(saved), again.Marks(0), again.Marks(1))
		}
	}
}

func TestAPollNeedsEveryPartOfAReply(t *testing.T) {
	p, holder := NewPoll(7), Place{Group: 1}
	p.Receive(Message{Holder: holder, Nonce: 6, Parts: 1})
	for _, part := range []int{1, 1, 2, 0} {
		if p.Answered(holder) {
			t.Fatalf("answered before part %d", part)
		}
		p.Receive(Message{Holder: holder, Nonce: 7, Parts: 3, Part: part})
	}
	if !p.Answered(holder) {
		t.Fatal("not answered by all three parts")
	}
}

func TestTheLongestMessageFitsOneDatagram(t *testing.T) {
	const large = 1<<49 - 1 // more than the milliseconds of ten thousand years
	m := Mark{Group: maxGroup, History: History(log{}.at(large, large)), Time: large, Sessions: large}
	m.Foundings = slices.Repeat([]roster.Founding{{Era: large, Index: large, LastTerm: large}}, roster.MaxFoundings)
	if size := len(Message{Group: maxGroup, Nonce: math.MaxUint64, Mark: &m}.Append(nil)); size > 1300 {
		t.Errorf("it takes %d bytes", size)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Message{Parts: 2, Part: 1, Nonce: 9, Mark: new(formed.then(15, 2).mark())}.Append(nil))
	f.Add(formed.Position().Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := ParseMessage(data); err == nil {
			newHolder().Answer(m)
			if again, err := ParseMessage(m.Append(nil)); err != nil || !bytes.Equal(again.Append(nil), m.Append(nil)) {
				t.Errorf("%x does not survive the wire: %v", data, err)
			}
		}
		if p, ok := history.ParsePosition(string(data)); ok != (string(p.Append(nil)) == string(data)) {
			t.Errorf("%q is read as %v", data, p)
		}
		newHolder().Load(data)
	})
}
