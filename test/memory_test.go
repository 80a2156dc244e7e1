//go:build full

package test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/writeid"
)

func TestVotersStayWithinTheMemoryFormula(t *testing.T) {
	settings := fleet.Settings{MaxStoreMiB: 32}
	strainMemory(t, rig.Options{Settings: settings}, settings.VoterMemoryMiB())
}

// The voters have the default max_store_mib, which needs thirty times this limit.
func TestVotersUnderACgroupLimitAnswerOOMAndLive(t *testing.T) {
	const limitMiB = 256
	strainMemory(t, rig.Options{Wrapper: inOwnCgroup(t, limitMiB)}, limitMiB)
}

// Followers must store whatever their leader accepts, and the leader used to go by its own limit alone.
func TestAFollowerWithLessMemoryThanItsLeaderIsNotKilled(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	wrapper := inOwnCgroup(t, 256)
	f := rigtest.New(t, rig.Options{})
	g := bootGroup(t, f)
	small := g.Followers(g.voters...)[0]
	f.Wrapper = wrapper
	g.restart(small)
	g.AwaitReady(g.voters...)
	g.Await("the leader knows the follower's limit", func() error { return rig.Says(fmt.Sprint(g.info("maxmemory")>>20, " MiB"), "32 MiB") })
	value := strings.Repeat("v", 100_000)
	if sent := g.pipeline(3000, func(i int) []any { return []any{"SET", i, value} }); sent == 3000 {
		t.Error("the group took 300 MB, and answered no OOM")
	}
	g.AwaitReady(g.voters...)
}

func TestAVoterWithLessMemoryThanItsStoreSaysSoAndIsNotKilled(t *testing.T) {
	startWithTooLittleMemory(t, false)
}

func TestAVoterThatIsBehindAStoreTooLargeForItSaysSoAndIsNotKilled(t *testing.T) {
	startWithTooLittleMemory(t, true)
}

func startWithTooLittleMemory(t *testing.T, isBehind bool) {
	skipUnderRace(t)
	t.Parallel()
	wrapper := inOwnCgroup(t, 256)
	f := rigtest.New(t, rig.Options{})
	g := bootGroup(t, f)
	var old *rig.Process
	killFollower := func() {
		old = g.Followers(g.voters...)[0]
		old.Kill()
	}
	if isBehind {
		killFollower()
	}
	value := strings.Repeat("v", 100_000)
	g.pipeline(3400, func(i int) []any { return []any{"SET", i, value} })
	if !isBehind {
		killFollower()
	}
	f.Wrapper = wrapper
	small := g.start(old.Place)
	if code := small.AwaitExit(); code != 1 || !strings.Contains(small.Log(), "does not fit this voter's memory limit of 256 MiB") {
		t.Fatalf("it ended with %d, and logged:\n%s", code, small.LogTail())
	}
	f.Wrapper = nil
	g.start(old.Place)
	g.expectWhole()
}

func TestAVoterRefusesToStartUnderLessThanTheLeastMemoryLimit(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	wrapper := inOwnCgroup(t, 255)
	f := rigtest.New(t, rig.Options{})
	g := bootGroup(t, f)
	old := g.Followers(g.voters...)[0]
	old.Kill()
	f.Wrapper = wrapper
	small := g.start(old.Place)
	if code := small.AwaitExit(); code != 1 || !strings.Contains(small.Log(), "at least 256 MiB") {
		t.Fatalf("it ended with %d, and logged:\n%s", code, small.LogTail())
	}
	f.Wrapper = nil
	g.start(old.Place)
	g.expectWhole()
}

func skipUnderRace(t *testing.T) {
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector multiplies memory")
	}
}

// strainMemory fills a group in every way that takes memory, and checks each voter's peak
// after each. The rig fails the test if a voter is killed.
func strainMemory(t *testing.T, o rig.Options, limitMiB int64) {
	skipUnderRace(t)
	t.Parallel()
	g := bootGroup(t, rigtest.New(t, o))
	for _, stage := range []struct {
		name string
		run  func(*group)
	}{
		{"fragmentation", fragment}, {"large values and clients that do not read", hoardReplies},
		{"catching up", catchUpWhenFull}, {"events", expireEverything}, {"remembered replies", fillWithReplies},
		{"a restart", func(g *group) { g.restart(g.voters...) }},
	} {
		stage.run(g)
		g.AwaitReady(g.voters...)
		var peaks []int64
		for _, p := range g.voters {
			peaks = append(peaks, p.MemoryKiB("VmHWM")>>10)
		}
		if t.Logf("after %s the peaks are %v MiB", stage.name, peaks); slices.Max(peaks) > limitMiB {
			t.Fatalf("that is over %d MiB", limitMiB)
		}
	}
	g.verify()
}

// fragment fills the store with one size after another, and keeps one key in each slab.
func fragment(g *group) {
	var kept []string
	for _, size := range []int{0, 1100, 1200, 1300, 1400, 1500, 1600, 1700, 1800, 1900, 2000, 33_000} {
		keys := g.fill(fmt.Sprint(size, ":"), size)
		for chunk := range slices.Chunk(keys, min((128<<10)/(size+50), 1000)) {
			kept, chunk[0] = append(kept, chunk[0]), "absent"
		}
		g.remove(keys)
	}
	g.remove(kept)
}

func hoardReplies(g *group) {
	keys := g.fill("large:", 1<<20)
	var clients sync.WaitGroup
	for range 40 {
		conn, err := net.Dial("tcp", g.Leader(g.voters...).Addr())
		g.must(err)
		clients.Go(func() {
			defer conn.Close()
			conn.Write([]byte(strings.Repeat("GET "+keys[0]+"\r\n", 200)))
			time.Sleep(2 * time.Second)
		})
	}
	clients.Wait()
	g.remove(keys)
}

// catchUpWhenFull rewrites a nearly full store while two voters at a time need its snapshot.
func catchUpWhenFull(g *group) {
	keys := g.fill("full:", 1000)
	// The last pipeline was partly refused, and may have gone past the limit. Leave the store a twentieth short of that.
	var stored int64
	g.WithLeader(g.voters, func(leader *rig.Process) (err error) {
		stored, err = direct(g.t, leader).DBSize(g.t.Context()).Result()
		return err
	})
	used, limit := g.info("used_memory"), g.info("maxmemory")
	kept := min(len(keys), int(stored)*min(used, limit)/used*19/20)
	g.remove(keys[kept:])
	keys = keys[:kept]
	rewrite := func() {
		rest := keys
		g.Await("every key has been rewritten", func() error { // OOM is in order while memory is short
			sent, refused := g.pipelineRefusals(len(rest), func(i int) []any { return []any{"SET", rest[i], rigtest.Noise(1000)} })
			var again []string
			for _, i := range refused {
				again = append(again, rest[i])
			}
			if rest = append(again, rest[sent:]...); len(rest) > 0 {
				return fmt.Errorf("OOM with %d left", len(rest))
			}
			return nil
		})
	}
	for range 2 {
		laggards := g.Followers(g.voters...)[:2]
		rig.Pause(laggards...)
		rewrite()
		rewrite()
		time.Sleep(3 * time.Second) // until the leader stops keeping its log for them
		rewrite()
		rig.Resume(laggards...)
		rewrite()
		rewrite()
		g.AwaitReady(g.voters...)
		g.must(rig.Says(laggards[0].Log(), "installed a snapshot"))
	}
	g.remove(keys)
}

func expireEverything(g *group) {
	g.do("EXPIRED.SUBSCRIBE", "0", "billing")
	keys := g.fill("expiring:", 1000)
	g.pipeline(len(keys), func(i int) []any { return []any{"PEXPIRE", keys[i*7919%len(keys)], 500} })
	time.Sleep(time.Second)
	g.do("EXPIRED.UNSUBSCRIBE", "0", "billing")
	g.remove(keys)
}

func fillWithReplies(g *group) {
	const tooMany = 2_000_000
	if g.pipeline(tooMany, func(i int) []any {
		return []any{"SESSION.DELETE", "absent", 1, "ID", writeid.Dated(time.Now(), strconv.Itoa(i))}
	}) == tooMany {
		g.t.Fatal("no write got OOM")
	}
}

// fill sets keys until the group answers OOM, and returns them.
func (g *group) fill(prefix string, size int) (keys []string) {
	tooMany := (100 << 20) / (size + 64)
	n := g.pipeline(tooMany, func(i int) []any { return []any{"SET", prefix + strconv.Itoa(i), rigtest.Noise(size)} })
	if n == tooMany {
		g.t.Fatalf("%d values of %d bytes got no OOM", n, size)
	}
	for i := range n {
		keys = append(keys, prefix+strconv.Itoa(i))
	}
	return keys
}

func (g *group) remove(keys []string) {
	if len(keys) > 0 {
		g.pipeline(len(keys), func(i int) []any { return []any{"DEL", keys[i]} })
	}
}

// pipeline sends up to n commands that are safe to repeat, a few MiB at a time, and
// returns how many it sent. It stops after the first pipeline in which one got OOM.
func (g *group) pipeline(n int, command func(i int) []any) (sent int) {
	sent, _ = g.pipelineRefusals(n, command)
	return sent
}

// pipelineRefusals is like pipeline, and also returns which commands got OOM.
func (g *group) pipelineRefusals(n int, command func(i int) []any) (sent int, refused []int) {
	leader := direct(g.t, g.Leader(g.running()...))
	atOnce := min(10_000, (4<<20)/len(fmt.Sprint(command(0)...)))
	for ; sent < n && len(refused) == 0; sent = min(sent+atOnce, n) {
		g.Await("a pipeline is answered", func() error {
			cmds, _ := leader.Pipelined(g.t.Context(), func(p redis.Pipeliner) error {
				for i := sent; i < min(sent+atOnce, n); i++ {
					p.Do(g.t.Context(), command(i)...)
				}
				return nil
			})
			refused = nil
			for i, cmd := range cmds {
				if err := cmd.Err(); redis.HasErrorPrefix(err, "OOM") {
					refused = append(refused, sent+i)
				} else if err != nil && !redis.HasErrorPrefix(err, "NOTFOUND") {
					leader = direct(g.t, g.Leader(g.running()...))
					return err
				}
			}
			return nil
		})
	}
	return sent, refused
}

// info returns a figure from the leader's INFO.
func (g *group) info(field string) int {
	text, err := direct(g.t, g.Leader(g.voters...)).Info(g.t.Context(), "memory").Result()
	g.must(err)
	n, err := strconv.Atoi(regexp.MustCompile(`(?m)^` + field + `:(\d*)`).FindStringSubmatch(text)[1])
	g.must(err)
	return n
}

// running returns the voters that are not paused.
func (g *group) running() []*rig.Process {
	return slices.DeleteFunc(slices.Clone(g.voters), (*rig.Process).Frozen)
}

// inOwnCgroup returns a wrapper that runs each voter under a memory limit, in a cgroup
// below the test's own. It skips the test where no such cgroup can be made.
func inOwnCgroup(t *testing.T, limitMiB int) []string {
	self, _ := os.ReadFile("/proc/self/cgroup")
	parent, limitFile := "", "memory.max"
	if v1 := regexp.MustCompile(`(?m)^\d+:memory:(.*)$`).FindSubmatch(self); v1 != nil {
		parent, limitFile = "/sys/fs/cgroup/memory"+string(v1[1]), "memory.limit_in_bytes"
	} else if v2 := regexp.MustCompile(`(?m)^0::(.*)$`).FindSubmatch(self); v2 != nil {
		parent = "/sys/fs/cgroup" + string(v2[1])
	} else {
		rigtest.Skip(t, errors.New("this machine has no cgroups"))
	}
	prefix := filepath.Join(parent, fmt.Sprint("muster-", os.Getpid(), "-", t.Name(), "-"))
	t.Cleanup(func() { // runs after the rig has killed the voters
		made, _ := filepath.Glob(prefix + "*")
		for _, dir := range made {
			os.Remove(dir)
		}
	})
	if err := os.Mkdir(prefix+"probe", 0o755); err != nil {
		rigtest.Skip(t, fmt.Errorf("cannot make a cgroup: %w", err))
	}
	if _, err := os.Stat(filepath.Join(prefix+"probe", limitFile)); err != nil {
		rigtest.Skip(t, fmt.Errorf("cannot limit a cgroup's memory: %w", err))
	}
	script := fmt.Sprintf(`g=%q$$; mkdir "$g" && echo %d > "$g/%s" && echo $$ > "$g/cgroup.procs" && exec "$@"`,
		prefix, limitMiB<<20, limitFile)
	return []string{"sh", "-c", script, "sh"}
}
