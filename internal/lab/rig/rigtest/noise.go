package rigtest

import (
	"crypto/rand"
)

// Noise returns a new value that no compression shortens, for a test that needs bulk on disks or links.
func Noise(size int) string {
	value := make([]byte, size)
	rand.Read(value)
	return string(value)
}
