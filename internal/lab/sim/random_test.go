package sim

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/internal/lab/tier"
)

var (
	seeds    = flag.String("seeds", "", "the `seeds` to run, as N or FROM-TO, instead of the fixed set")
	onlyKind = flag.String("kind", "", "the only `kind` of group, data or witness, for the scripts that choose none")
	// -large tries every script on the paths of a large group. It is off because some scripts wait for a copy that is then
	// never made. Turn it on after a change to restarts. See journal/large-restarts.md.
	allLarge = flag.Bool("large", false, "treat every log as a large one")
	// -narrate shows why a run failed. It is off because it prints far too much for a search. Turn it on to replay one
	// seed. See journal/simulator.md.
	trace = flag.Bool("narrate", false, "print all that happens; for one seed")
)

const (
	maxFailures = 5
	traceLines  = 60
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(1000) // worlds are small and short-lived
	os.Exit(m.Run())
}

func TestRandom(t *testing.T) {
	count := seedsByTier(10, 200)
	printIfVerbose(play(t, count, Random))
}

func TestRandomWithWitnesses(t *testing.T) {
	printIfVerbose(play(t, seedsWithWitnesses(), RandomWithWitnesses))
}

func TestRandomRivals(t *testing.T) { printIfVerbose(play(t, seedsWithWitnesses(), RandomRivals)) }

func seedsWithWitnesses() uint64 { return seedsByTier(5, 100) }

// seedsByTier chooses the length of a search. The quick tier must fit ten minutes on two cores, with all else.
func seedsByTier(quick, full uint64) uint64 {
	if tier.Quick() {
		return quick
	}
	return full
}

func printIfVerbose(tally Tally) {
	for _, what := range slices.Sorted(maps.Keys(tally)) {
		if testing.Verbose() {
			fmt.Printf("%14d  %s\n", tally[what], what)
		}
	}
}

// play runs a script on seeds from 1 to last, or those of the flag. If the script chooses no kind of group, that is
// with a lone witness. The full tier then plays a third of the seeds with a data group, which has three times the processes.
func play(t *testing.T, last uint64, script func(*World)) Tally {
	t.Helper()
	if *onlyKind == DataGroup.String() {
		return playAs(t, DataGroup, (last+2)/3, script)
	}
	total := playAs(t, LoneWitness, last, script)
	if total[leftItsKindOpen] > 0 && *onlyKind == "" && !tier.Quick() {
		for what, n := range playAs(t, DataGroup, (last+2)/3, script) {
			total[what] += n
		}
	}
	return total
}

// playAs uses all cores.
func playAs(t *testing.T, kind Kind, last uint64, script func(*World)) Tally {
	t.Helper()
	first := uint64(1)
	if n, _ := fmt.Sscanf(*seeds, "%d-%d", &first, &last); n == 1 {
		last = first
	}
	var (
		next, failures atomic.Uint64
		workers        sync.WaitGroup
		mu             sync.Mutex
		total          = Tally{}
	)
	next.Store(first - 1)
	enough := uint64(maxFailures)
	if flag.Lookup("test.failfast").Value.String() == "true" {
		enough = 1
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := next.Add(1); seed <= last && failures.Load() < enough; seed = next.Add(1) {
				options := Options{Seed: seed, Kind: kind, AllLarge: *allLarge}
				if *trace {
					options.Trace = os.Stdout
				}
				tally, err := Play(options, script)
				if err != nil {
					failures.Add(1)
					t.Errorf("seed %d: %v\n%s\nreplay: go test -tags full ./internal/lab/sim -run '^%s$' -seeds %d -kind %v -narrate",
						seed, err, endOfTrace(seed, kind, script), t.Name(), seed, kind)
				}
				mu.Lock()
				for what, n := range tally {
					total[what] += n
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	return total
}

func traceOf(seed uint64, kind Kind, script func(*World)) string {
	var b bytes.Buffer
	tally, err := Play(Options{Seed: seed, Kind: kind, AllLarge: *allLarge, Trace: &b}, script)
	return fmt.Sprint(b.String(), tally["run: steps"], " steps; failed: ", err != nil)
}

func endOfTrace(seed uint64, kind Kind, script func(*World)) string {
	lines := strings.Split(traceOf(seed, kind, script), "\n")
	return "the trace ends:\n" + strings.Join(lines[max(0, len(lines)-traceLines):], "\n")
}

func TestADigestTellsRunsApartAndChangesNothing(t *testing.T) {
	run := func(seed uint64, timing time.Duration) (digest string, steps int) {
		sum := sha256.New()
		tally, _ := Play(Options{Seed: seed, Digest: sum}, func(w *World) {
			w.Timing.Heartbeat += timing
			Random(w)
		})
		return string(sum.Sum(nil)), tally["run: steps"]
	}
	for seed := range seedsByTier(1, 3) {
		digest, steps := run(seed, 0)
		if again, _ := run(seed, 0); again != digest {
			t.Errorf("seed %d gives two digests", seed)
		}
		if other, _ := run(seed, time.Nanosecond); other == digest {
			t.Errorf("seed %d has the same digest with a different heartbeat", seed)
		}
		if tally, _ := Play(Options{Seed: seed}, Random); tally["run: steps"] != steps {
			t.Errorf("seed %d runs differently when it is digested", seed)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range seedsByTier(2, 8) {
		traced := traceOf(seed, DataGroup, Random)
		if traceOf(seed, DataGroup, Random) != traced {
			t.Errorf("seed %d gives two traces", seed)
		}
		if tally, _ := Play(Options{Seed: seed}, Random); !strings.Contains(traced, fmt.Sprint("\n", tally["run: steps"], " steps")) {
			t.Errorf("seed %d runs differently when it is traced", seed)
		}
	}
}
