package session

import "encoding/binary"

func appendBytes(buf, b []byte) []byte {
	if len(b) == 0 { // as most of an op's fields are, and copying nothing still costs a call
		return append(buf, 0)
	}
	return append(binary.AppendUvarint(buf, uint64(len(b))), b...)
}

func appendUints(buf []byte, values ...uint64) []byte {
	for _, v := range values {
		buf = binary.AppendUvarint(buf, v)
	}
	return buf
}

// A decoder reads fields without copying them. Once one is cut short, bad is
// set and all later ones are zero, so a caller checks once, at the end.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) fail() { d.rest, d.bad = nil, true }

func (d *decoder) more() bool { return len(d.rest) > 0 }

func (d *decoder) uint() uint64 {
	if len(d.rest) > 0 && d.rest[0] < 0x80 { // as nearly all are
		v := d.rest[0]
		d.rest = d.rest[1:]
		return uint64(v)
	}
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.fail()
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

// uints fills values as a call of uint for each would, in half the instructions.
func (d *decoder) uints(values []uint64) {
	rest, at := d.rest, 0
	for i := range values {
		if at < len(rest) && rest[at] < 0x80 {
			values[i], at = uint64(rest[at]), at+1
			continue
		}
		v, n := binary.Uvarint(rest[at:])
		if n <= 0 {
			d.fail()
			clear(values[i:])
			return
		}
		values[i], at = v, at+n
	}
	d.rest = rest[at:]
}

func (d *decoder) fixed64() uint64 {
	if len(d.rest) < 8 {
		d.fail()
		return 0
	}
	v := binary.LittleEndian.Uint64(d.rest)
	d.rest = d.rest[8:]
	return v
}

func (d *decoder) bytes() []byte {
	if rest := d.rest; len(rest) > 0 && rest[0] < 0x80 { // as in all but long values
		if end := 1 + int(rest[0]); end < len(rest) {
			d.rest = rest[end:]
			return rest[1:end:end]
		}
	}
	n := d.uint()
	if n > uint64(len(d.rest)) {
		d.fail()
		return nil
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}
