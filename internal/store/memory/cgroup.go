package memory

import (
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// crowdedPercent of a cgroup's limit is more than a governor lets one voter take, so only several processes reach it.
	crowdedPercent = 85
	sampleEvery    = 100 * time.Millisecond
	// noLimit is below what version 1 of cgroups reports for none.
	noLimit = 1 << 60
)

// A cgroup watches a memory limit that this process may share, as the voters of one `muster up` do.
type cgroup struct {
	files fs.FS
	// stat is the file whose field has the memory that the kernel cannot take back.
	stat, field string
	limit       int64

	nextSample        time.Duration
	sampling, crowded atomic.Bool
}

// ownCgroup returns nil if this process's cgroup has no limit. Those further up do not count,
// since a node's other tenants are evicted when theirs is reached.
func ownCgroup(root fs.FS) *cgroup {
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(memberships)) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, name, _ := strings.Cut(line, ":")
		mount, limitFile, field := "sys/fs/cgroup", "memory.max", "anon"
		if slices.Contains(strings.Split(controllers, ","), "memory") {
			mount, limitFile, field = "sys/fs/cgroup/memory", "memory.limit_in_bytes", "total_rss"
		} else if controllers != "" {
			continue
		}
		dir := path.Join(mount, name)
		if _, err := fs.Stat(root, dir); err != nil {
			dir = mount // a container sees only its own
		}
		if limit := readFigure(root, path.Join(dir, limitFile), ""); limit > 0 && limit < noLimit {
			return &cgroup{files: root, stat: path.Join(dir, "memory.stat"), field: field + " ", limit: limit}
		}
	}
	return nil
}

// isCrowded goes by the last sample. It takes the next in the background, since the kernel may be slow to add it up.
func (c *cgroup) isCrowded(now time.Duration) bool {
	if c == nil {
		return false
	}
	if now >= c.nextSample && c.sampling.CompareAndSwap(false, true) {
		c.nextSample = now + sampleEvery
		go func() {
			defer c.sampling.Store(false)
			c.crowded.Store(readFigure(c.files, c.stat, c.field) >= c.limit/100*crowdedPercent)
		}()
	}
	return c.crowded.Load()
}

// readFigure returns the number that follows a label at the start of some line, or zero.
func readFigure(files fs.FS, name, label string) (figure int64) {
	text, _ := fs.ReadFile(files, name)
	_, rest, _ := strings.Cut("\n"+string(text), "\n"+label)
	_, _ = fmt.Sscan(rest, &figure)
	return figure
}
