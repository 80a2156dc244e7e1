package main

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"example.com/muster/internal/lab/rig"
)

// checkpointCounts has the last two readings of how many checkpoints each data voter has finished.
// They are taken with the meters, so they are of the start and the end of what was last timed.
type checkpointCounts struct{ before, after map[string]int }

func (c *checkpointCounts) read(voters []*rig.Process) {
	c.before, c.after = c.after, map[string]int{}
	for _, p := range voters {
		c.after[p.Name] = finishedCheckpoints(p.Data)
	}
}

// finishedCheckpoints goes by the number in the snapshot's name, since a voter's own counter includes one that is under way.
func finishedCheckpoints(data string) (n int) {
	paths, _ := filepath.Glob(filepath.Join(data, "*", "*-*.snapshot"))
	for _, path := range paths {
		var number int
		_, digits, _ := strings.Cut(filepath.Base(path), "-")
		_, _ = fmt.Sscanf(digits, "%d", &number) // another file counts for none
		n = max(n, number)
	}
	return n
}

func (c *checkpointCounts) String() string {
	finished := map[string]int{}
	for name, before := range c.before {
		finished[name] = max(c.after[name]-before, 0) // a restart begins the numbers again
	}
	counts := slices.Sorted(maps.Values(finished))
	if len(counts) == 0 {
		return "not counted"
	}
	return fmt.Sprintf("least %d, most %d, of %d data voters", counts[0], counts[len(counts)-1], len(counts))
}
