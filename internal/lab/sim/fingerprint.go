package sim

import (
	"encoding/binary"
	"fmt"
	"hash"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
)

// A fingerprint hashes all that the voters can be seen to do: every message's
// bytes and addressees, every system call and the bytes written, and every
// answer to a client, each with its process and its time. It leaves out logs,
// the reasons given for refusals, and the names of Go types, so a change that
// only renames or moves code leaves it as it was. tools/traces prints it.
type fingerprint struct {
	hash.Hash // nil if nobody wants it
	scratch   []byte
}

// record adds an act of the process to the fingerprint.
func (p *Process) record(act string, parts ...[]byte) {
	f := &p.world.fingerprint
	if f.Hash == nil || p.dead {
		return
	}
	b := binary.AppendVarint(f.scratch[:0], int64(p.world.now))
	b = append(binary.AppendVarint(b, int64(p.name)), act...)
	for _, part := range parts {
		b = append(binary.AppendVarint(b, int64(len(part))), part...)
	}
	f.Write(b)
	f.scratch = b
}

func (p *Process) recordMessage(e message.Envelope) {
	if p.world.fingerprint.Hash == nil {
		return
	}
	parts := [][]byte{message.Append(nil, e.Message)}
	for _, to := range append([]roster.Process{e.To}, e.ToAll...) {
		parts = append(parts, to.Boot[:], []byte(to.Addr), []byte(to.Bound))
	}
	p.record("send", parts...)
}

func (p *Process) recordReply(r *Reply) {
	switch {
	case p.world.fingerprint.Hash == nil:
	case r.Refusal != nil:
		p.record("refuse", fmt.Appendf(nil, "%d", r.Refusal.Kind), []byte(r.Refusal.Leader))
	default:
		numbers := fmt.Appendf(nil, "%d %d %d %d %d %d %d", r.Status, r.Version, r.Fence, r.TTL, r.N, r.Cursor, len(r.Page))
		p.record("answer", numbers, r.Key, r.Value, r.Owner)
	}
}
