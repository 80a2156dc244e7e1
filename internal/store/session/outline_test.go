package session

import (
	"bytes"
	"slices"
	"testing"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/compress"
)

// expandPlainly decodes each op of a checked outline, patches its value, and encodes it again.
func expandPlainly(s *Store, outline []byte) (writes []byte, isVoid bool) {
	for d := newDecoder(outline); d.More(); {
		var op Op
		isDiffed := d.cutDiffMark()
		d.op(&op)
		if isDiffed {
			diff, e := newDecoder(op.Value), lookUp(&s.sessions, op.Key)
			version, fits := diff.Number()^op.Fence, false
			op.Value, fits = compress.AppendPatched(nil, e.value, diff.Rest())
			if !e.found || e.version != version || !fits {
				return nil, true
			}
		}
		writes = appendOp(writes, &op)
	}
	return writes, false
}

// Expanding copies the bytes around each diff, from places that the check has noted.
func FuzzExpandingAgreesWithDecodingEachOp(f *testing.F) {
	value := randomBytes(1, 300)
	s, c := compressibleStore(setOp("a", value), setOp("b", value[:70])), &Compressor{Eager: true}
	update := Op{Kind: Update, Key: []byte("a"), Fence: 1, ID: []byte("id"), IfOwner: []byte("me"), Value: slices.Concat(value[:200], []byte("new"))}
	c.makeOutline(s, encodeOps(setOp("c", []byte("x")), update, setOp("b", value[:140]), Op{Kind: Touch}), &Proposal{Round: 1, Settled: true})
	f.Add(c.outline)
	f.Fuzz(func(t *testing.T, outline []byte) {
		text := new(compress.Encoder).Append(nil, outline, nil)
		o, err := DecodeEntry(binfmt.AppendBytes([]byte{compressedMark}, text))
		if err != nil {
			return
		}
		got, isVoid := s.expand(new(expander), o)
		got, _ = expandPlainly(s, got) // which only encodes it again, since a number has several encodings
		if want, wantVoid := expandPlainly(s, outline); !bytes.Equal(got, want) || isVoid != wantVoid {
			t.Fatalf("got %q, void %v; want %q, void %v", got, isVoid, want, wantVoid)
		}
	})
}
