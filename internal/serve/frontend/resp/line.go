package resp

import (
	"encoding/binary"
	"math/bits"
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
		return binary.LittleEndian.AppendUint64(appendPositive(buf, n/1e8), splitDigits(n%1e8)|ascii)
	}
	digits := splitDigits(n)
	leadingZeros := bits.TrailingZeros64(digits) / 8
	buf = binary.LittleEndian.AppendUint64(buf, (digits|ascii)>>(8*leadingZeros))
	return buf[:len(buf)-leadingZeros]
}

// splitDigits returns the eight digits of a number below 1e8, one in each byte and the first in the lowest.
// Each step halves all its parts at once. In these ranges, x*10486>>20 is x/100 and x*103>>10 is x/10.
func splitDigits(n uint64) uint64 {
	fours := n/10000 | n%10000<<32
	hundreds := fours * 10486 >> 20 & 0x0000007f0000007f
	twos := hundreds | (fours-100*hundreds)<<16
	tens := twos * 103 >> 10 & 0x000f000f000f000f
	return tens | (twos-10*tens)<<8
}
