package compress

import "github.com/klauspost/compress"

// An Effort says how much time an Encoder spends to save bytes. See journal/fewer-bytes-in-entries.md.
type Effort int

// The efforts.
const (
	// Hasty makes no Huffman codes.
	Hasty Effort = iota
	// Thorough makes them wherever they save a sixteenth.
	Thorough
	// ForEntries is for short texts that four followers decode at once. It looks longer for
	// repeats, and makes codes only where they save a sixth of a block of LeastCoded bytes or more.
	ForEntries
)

// LeastCoded is the least that a disk writes. A table of codes also takes about as long as coding so many bytes.
const LeastCoded = 4 << 10

func (e Effort) mayCode(block []byte) bool {
	return e == Thorough && codesSave(block, 16) || e == ForEntries && len(block) >= LeastCoded && codesSave(block, 6)
}

// codesSave guesses from a sample whether codes would save one part in so many. The library finds out only by making them.
func codesSave(block []byte, parts int) bool {
	const length = 1 << 10
	sample := block[max(len(block)-length, 0)/2:][:min(len(block), length)]
	return compress.ShannonEntropyBits(sample) < 8*(len(sample)-len(sample)/parts)
}
