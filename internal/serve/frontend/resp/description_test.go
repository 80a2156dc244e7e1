package resp

import (
	"testing"

	"example.com/muster/internal/store/session"
)

func BenchmarkDescription(b *testing.B) {
	s := session.Session{Key: []byte("imsi-001018044392932"), Value: make([]byte, 1024), Owner: []byte("smf-12"), Version: 1234567, Fence: 123456, TTL: 3600e9}
	for _, name := range []string{"seid-1234567890", "ip-10.20.30.40", "teid-12345678"} {
		s.Labels = s.Labels.Append(session.Label{Kind: session.Alias, Name: []byte(name)})
	}
	var out []byte
	e := NewCodec().Encoder(&out, false)
	for b.Loop() {
		out = out[:0]
		e.description(&s, true)
	}
}
