package memory

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"example.com/muster/internal/lab/bubble"
)

func TestMemoryIsShortWhileOtherProcessesFillTheCgroup(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	const v1, v2 = "rss 1\ntotal_cache 999\ntotal_rss %d\n", "anon %d\nfile 999\ninactive_anon 1\n"
	for name, c := range map[string]struct {
		self, dir, limitFile, limit, stat string
		limited                           bool
	}{
		"a unit":                   {"0::/muster.service\n", "muster.service/", "memory.max", "1000\n", v2, true},
		"a container of version 1": {"5:cpu:/a\n4:memory:/docker/a\n0::/\n", "memory/", "memory.limit_in_bytes", "1000\n", v1, true},
		"no limit":                 {"0::/\n", "", "memory.max", "max\n", v2, false},
	} {
		bubble.Test(t, func(t *testing.T) {
			stat, dir := &fstest.MapFile{}, "sys/fs/cgroup/"+c.dir
			g, now := NewGovernor(Budget{Total: 1 << 50}, slog.New(slog.DiscardHandler)), time.Duration(0)
			g.cgroup = ownCgroup(fstest.MapFS{
				"proc/self/cgroup": {Data: []byte(c.self)}, dir + c.limitFile: {Data: []byte(c.limit)}, dir + "memory.stat": stat,
			})
			for _, used := range []int{800, 900, 800} {
				stat.Data = fmt.Appendf(nil, c.stat, used)
				for range 2 * calmTurns {
					now += time.Second
					g.Check(now)
					synctest.Wait()
				}
				if g.Short() != (c.limited && used == 900) {
					t.Errorf("%s: with %d bytes in use, short is %v", name, used, g.Short())
				}
			}
		})
	}
}

func TestNoMoreMemoryIsAvailableThanTheCgroupHasLeft(t *testing.T) {
	for limit, want := range map[string]int64{"max": 4096, "9000": 4096, "1000": 200, "800": 1} {
		got := availableIn(fstest.MapFS{
			"proc/meminfo": {Data: []byte("MemAvailable: 4 kB\n")}, "proc/self/cgroup": {Data: []byte("0::/\n")},
			"sys/fs/cgroup/memory.max": {Data: []byte(limit)}, "sys/fs/cgroup/memory.stat": {Data: []byte("anon 800\n")},
		})
		if got != want {
			t.Errorf("under a limit of %s, %d bytes are available, want %d", limit, got, want)
		}
	}
}
