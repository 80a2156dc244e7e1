package driver

import (
	"bytes"
	"strconv"

	"example.com/muster/internal/bench"
	"example.com/muster/internal/bench/ledger"
)

const ownerPrefix = "amf-"

// commands holds the beginning of each kind of request, up to the key.
var commands = [ledger.Kinds]string{
	ledger.Read:     "*2\r\n$11\r\nSESSION.GET\r\n",
	ledger.Create:   "*6\r\n$14\r\nSESSION.CREATE\r\n",
	ledger.Update:   "*6\r\n$14\r\nSESSION.UPDATE\r\n",
	ledger.Expire:   "*8\r\n$14\r\nSESSION.UPDATE\r\n",
	ledger.Handover: "*8\r\n$16\r\nSESSION.HANDOVER\r\n",
	ledger.Delete:   "*5\r\n$14\r\nSESSION.DELETE\r\n",
}

func appendRequest(buf []byte, r *bench.Request) []byte {
	buf = bulk(append(buf, commands[r.Kind]...), r.Name)
	switch r.Kind {
	case ledger.Read:
		return buf
	case ledger.Create:
		buf = bulk(number(buf, ownerPrefix, uint64(r.Owner), 10), r.Value)
	case ledger.Update:
		buf = bulk(number(buf, "", r.Fence, 10), r.Value)
	case ledger.Expire:
		buf = bulk(number(buf, "", r.Fence, 10), r.Value)
		buf = number(bulk(buf, "TTL"), "", uint64((r.TTL + 999_999).Milliseconds()), 10)
	case ledger.Handover:
		buf = number(number(buf, "", r.Fence, 10), ownerPrefix, uint64(r.Owner), 10)
		buf = bulk(bulk(buf, "VALUE"), r.Value)
	case ledger.Delete:
		buf = number(buf, "", r.Fence, 10)
	}
	return number(bulk(buf, "ID"), "", r.Stamp, 16)
}

func bulk[T string | []byte](buf []byte, s T) []byte {
	buf = strconv.AppendInt(append(buf, '$'), int64(len(s)), 10)
	return append(append(append(buf, "\r\n"...), s...), "\r\n"...)
}

func number(buf []byte, prefix string, n uint64, base int) []byte {
	var scratch [32]byte
	return bulk(buf, strconv.AppendUint(append(scratch[:0], prefix...), n, base))
}

// parseReply returns the first reply in buf and its length, which is 0 if it is not all there.
// The answer's Value points into buf.
func parseReply(buf []byte) (a ledger.Answer, length int) {
	p := parser{rest: buf}
	switch head := p.line(); string(head) {
	case "$-1", "*-1":
		a.Outcome = ledger.Absent
	case "*2":
		a = ledger.Answer{Outcome: ledger.Saved, Version: uint64(p.integer(':')), Fence: uint64(p.integer(':'))}
	case "*5":
		a = ledger.Answer{
			Outcome: ledger.Found, Value: p.bulk(), Version: uint64(p.integer(':')),
			Owner: parseOwner(p.bulk()), Fence: uint64(p.integer(':')), Expires: p.integer(':') >= 0,
		}
	default:
		var isError bool
		a.Value, isError = bytes.CutPrefix(head, []byte("-"))
		a.Outcome = errorOutcome(a.Value)
		p.check(isError)
	}
	switch {
	case p.garbled:
		return ledger.Answer{Outcome: ledger.Garbled}, len(buf)
	case p.short:
		return ledger.Answer{}, 0
	}
	return a, len(buf) - len(p.rest)
}

func errorOutcome(text []byte) ledger.Outcome {
	switch word, _, _ := bytes.Cut(text, []byte(" ")); string(word) {
	case "EXISTS":
		return ledger.Exists
	case "NOTFOUND":
		return ledger.NotFound
	case "FENCED":
		return ledger.Fenced
	case "CONFLICT":
		return ledger.Conflict
	case "MOVED":
		return ledger.Moved
	case "TRYAGAIN":
		return ledger.TryAgain
	case "CLUSTERDOWN":
		return ledger.Down
	case "UNKNOWN":
		return ledger.Unknown
	}
	return ledger.Rejected
}

// parseOwner returns ledger.Owners, which owns nothing, for a name that we never gave.
func parseOwner(name []byte) ledger.Owner {
	digits, ok := bytes.CutPrefix(name, []byte(ownerPrefix))
	n, err := strconv.Atoi(string(digits))
	if !ok || err != nil || n < 0 || n >= ledger.Owners {
		return ledger.Owners
	}
	return ledger.Owner(n)
}

// parser reads the parts of a reply. Once it has run short or met nonsense, all parts are zero.
type parser struct {
	rest           []byte
	short, garbled bool
}

func (p *parser) check(ok bool) {
	if !ok && !p.short {
		p.garbled, p.rest = true, nil
	}
}

func (p *parser) line() []byte {
	end := bytes.IndexByte(p.rest, '\n')
	if end < 0 {
		p.short, p.rest = true, nil
		return nil
	}
	line := p.rest[:max(end-1, 0)]
	p.rest = p.rest[end+1:]
	return line
}

func (p *parser) integer(marker byte) int64 {
	line := p.line()
	if len(line) == 0 {
		p.check(false)
		return 0
	}
	n, err := strconv.ParseInt(string(line[1:]), 10, 64)
	p.check(line[0] == marker && err == nil)
	return n
}

func (p *parser) bulk() []byte {
	n := p.integer('$')
	if p.check(0 <= n && n < maxRead/2+minRead); p.garbled || int64(len(p.rest)) < n+2 {
		p.short, p.rest = true, nil
		return nil
	}
	s := p.rest[:n]
	p.rest = p.rest[n+2:]
	return s
}
