package memory

import (
	"io/fs"
	"os"
)

// Available returns how many more bytes this process and those beside it could be given, or zero if that is unknown.
func Available() int64 { return availableIn(os.DirFS("/")) }

func availableIn(root fs.FS) int64 {
	free := readFigure(root, "proc/meminfo", "MemAvailable:") << 10
	if c := ownCgroup(root); c != nil && free > 0 {
		return min(free, max(c.limit-readFigure(root, c.stat, c.field), 1))
	}
	return free
}
