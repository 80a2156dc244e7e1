// Traces prints a digest of each seed's run in the simulator, to show that a
// change to the code is no change of behaviour.
//
//	go run ./tools/traces -seeds 1-10000                 one line for each seed
//	go run ./tools/traces -seeds 1-10000 -against HEAD   compares this tree with a commit
//
// A digest covers every message, system call, written byte and answer, with their
// times, but no log text or Go name. Seeds run in parallel, on GOMAXPROCS cores.
package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"

	"example.com/muster/internal/lab/sim"
)

func main() {
	seeds := flag.String("seeds", "1-200", "the `seeds` to run, as N or FROM-TO")
	against := flag.String("against", "", "a `commit` whose digests must be the same")
	flag.Parse()
	debug.SetGCPercent(1000) // worlds are small and short-lived
	if err := run(*seeds, *against); err != nil {
		fmt.Fprintln(os.Stderr, "traces:", err)
		os.Exit(1)
	}
}

func run(seeds, against string) error {
	var first, last uint64
	n, _ := fmt.Sscanf(seeds, "%d-%d", &first, &last)
	if n == 1 {
		last = first
	}
	if n == 0 || last < first {
		return fmt.Errorf("-seeds %q is neither N nor FROM-TO", seeds)
	}
	if against == "" {
		fmt.Println(strings.Join(digests(first, last), "\n"))
		return nil
	}
	theirs, err := digestsAt(against, seeds)
	if err != nil {
		return err
	}
	return compare(theirs, digests(first, last), against)
}

// digests returns a line for each seed: its number, its digest, and "ok" or the check that it fails.
func digests(first, last uint64) []string {
	lines := make([]string, last-first+1)
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < uint64(len(lines)); i = next.Add(1) - 1 {
				sum, outcome := sha256.New(), "ok"
				_, err := sim.Play(sim.Options{Seed: first + i, Digest: sum}, sim.Random)
				if v, failed := errors.AsType[*sim.Violation](err); failed {
					outcome = v.Check
				}
				lines[i] = fmt.Sprintf("%d %x %s", first+i, sum.Sum(nil)[:16], outcome)
			}
		})
	}
	workers.Wait()
	return lines
}

// digestsAt runs this program as it was at a commit.
func digestsAt(commit, seeds string) ([]string, error) {
	dir, err := os.MkdirTemp("", "traces")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	const script = `git archive -o "$1/tree.tar" "$2" && cd "$1" && tar xf tree.tar && go run -trimpath ./tools/traces -seeds "$3"`
	var out bytes.Buffer
	cmd := exec.Command("sh", "-c", script, "sh", dir, commit, seeds)
	cmd.Stdout, cmd.Stderr = &out, os.Stderr
	if err := cmd.Run(); err != nil {
		return nil, fmt.Errorf("running %s, which must have tools/traces: %w", commit, err)
	}
	return strings.Split(strings.TrimSpace(out.String()), "\n"), nil
}

func compare(theirs, ours []string, commit string) error {
	if len(theirs) != len(ours) {
		return fmt.Errorf("%s printed %d lines for %d seeds", commit, len(theirs), len(ours))
	}
	var differ []string
	failing := 0
	for i, line := range ours {
		if seed, _, _ := strings.Cut(line, " "); line != theirs[i] {
			differ = append(differ, seed)
		}
		if !strings.HasSuffix(line, " ok") {
			failing++
		}
	}
	if len(differ) > 0 {
		return fmt.Errorf("%d of %d seeds differ from %s, first %v; compare the output of `make replay SEED=%s` in both trees",
			len(differ), len(ours), commit, differ[:min(len(differ), 10)], differ[0])
	}
	fmt.Printf("all %d seeds run exactly as at %s; %d of them fail a check\n", len(ours), commit, failing)
	return nil
}
