package memory

import (
	"fmt"
	"os"
	"strings"
)

// Available returns how many more bytes this machine could give to programs, or zero if that is unknown.
func Available() int64 {
	text, _ := os.ReadFile("/proc/meminfo")
	_, rest, _ := strings.Cut(string(text), "MemAvailable:")
	var kib int64
	_, _ = fmt.Sscan(rest, &kib)
	return kib << 10
}
