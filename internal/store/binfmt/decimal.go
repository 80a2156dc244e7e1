package binfmt

// SplitDigits returns the eight digits of a number below 1e8, one in each byte and the first in the lowest.
// Each step halves all its parts at once. In these ranges, x*10486>>20 is x/100 and x*103>>10 is x/10.
func SplitDigits(n uint64) uint64 {
	fours := n/10000 | n%10000<<32
	hundreds := fours * 10486 >> 20 & 0x0000007f0000007f
	twos := hundreds | (fours-100*hundreds)<<16
	tens := twos * 103 >> 10 & 0x000f000f000f000f
	return tens | (twos-10*tens)<<8
}
