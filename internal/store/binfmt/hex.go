package binfmt

import (
	"encoding/hex"
	"fmt"
)

// Unhex fills dst from text, which must have exactly two hex digits for each byte.
func Unhex(dst, text []byte) error {
	if len(text) != hex.EncodedLen(len(dst)) {
		return fmt.Errorf("want %d hex digits, got %d", hex.EncodedLen(len(dst)), len(text))
	}
	_, err := hex.Decode(dst, text)
	return err
}
