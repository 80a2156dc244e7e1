package resp

import (
	"encoding/binary"
	"math/bits"

	"example.com/muster/internal/store/binfmt"
)

// The description of a session has a dozen numbers. Writing them with strconv took longer than copying its value.

// appendLine appends a line such as "$12\r\n". It may overwrite a few bytes of the capacity beyond that.
func appendLine(buf []byte, kind byte, n int64) []byte {
	switch {
	case uint64(n) < 10: // as most counts are
		return append(buf, kind, '0'+byte(n), '\r', '\n')
	case uint64(n) < 100: // and the lengths of most names
		return append(buf, kind, '0'+byte(n)/10, '0'+byte(n)%10, '\r', '\n')
	case n < 0:
		buf, n = append(buf, kind, '-'), -n
	default:
		buf = append(buf, kind)
	}
	return append(appendPositive(buf, uint64(n)), '\r', '\n')
}

func appendBulk[Text []byte | string](buf []byte, text Text) []byte {
	return append(append(appendLine(buf, '$', int64(len(text))), text...), '\r', '\n')
}

// appendPositive writes a number in decimal, eight digits at a time.
func appendPositive(buf []byte, n uint64) []byte {
	const ascii = '0' * 0x0101010101010101
	if n >= 1e8 {
		return binary.LittleEndian.AppendUint64(appendPositive(buf, n/1e8), binfmt.SplitDigits(n%1e8)|ascii)
	}
	digits := binfmt.SplitDigits(n)
	leadingZeros := bits.TrailingZeros64(digits) / 8
	buf = binary.LittleEndian.AppendUint64(buf, (digits|ascii)>>(8*leadingZeros))
	return buf[:len(buf)-leadingZeros]
}
