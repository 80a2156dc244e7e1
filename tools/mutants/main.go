// Mutants shows that the simulator's checks can fail. It breaks the protocol in
// one way at a time, and reports which check catches each breakage.
//
//	go run ./tools/mutants                      every mutant, against its named test
//	go run ./tools/mutants -seeds 2000 recheck   those whose names have "recheck", against random seeds too
//	go run ./tools/mutants -tests ^Test          those whose test is in the simulator
//
// A mutant is a few replacements in the source, given to the compiler as an
// overlay. No file changes, and nothing of it can reach a muster binary that is kept.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
)

// coresPerMutant is about what one compilation or one test uses.
const coresPerMutant = 2

// overlayName is the file beside a mutant's test program that lists its changed sources.
const overlayName = "overlay.json"

func main() {
	// -seeds shows which mutants the random runs catch too. It is off because it takes far longer. Set it after changing
	// the simulator's faults. See journal/simulator.md.
	seeds := flag.Int("seeds", 0, "also try up to this many random seeds on each mutant")
	tests := regexp.MustCompile("")
	flag.TextVar(tests, "tests", tests, "try only the mutants whose named test matches this `expression`")
	flag.Parse()
	chosen := slices.DeleteFunc(mutants, func(m mutant) bool {
		return !strings.Contains(m.name, flag.Arg(0)) || !tests.MatchString(m.test)
	})

	rows, errs := make([]string, len(chosen)), make([]error, len(chosen))
	places := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerMutant))
	var trials sync.WaitGroup
	for i, m := range chosen {
		places <- struct{}{}
		trials.Go(func() {
			defer func() { <-places }()
			if rows[i], errs[i] = m.try(*seeds); errs[i] != nil {
				errs[i] = fmt.Errorf("%s: %w", m.name, errs[i])
			}
			fmt.Fprintf(os.Stderr, "%d/%d %s: %s\n", i+1, len(chosen), m.name, rows[i])
		})
	}
	trials.Wait()

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nmutant\tcaught by\tcheck\trandom seeds")
	for i, m := range chosen {
		fmt.Fprintf(table, "%s\t%s\n", m.name, rows[i])
	}
	if err := errors.Join(append(errs, table.Flush())...); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// try returns the mutant's row of the table, and an error if it survives.
func (m mutant) try(seeds int) (row string, err error) {
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	pkg, test := "lab/sim", m.test
	if before, name, ok := strings.Cut(m.test, ".Test"); ok {
		pkg, test = before, "Test"+name
	}
	simulator, err := m.build(dir, pkg)
	if err != nil {
		return "does not build", err
	}
	_, check := firstFailure(simulator, test)
	if check == "" {
		row, err = "SURVIVED\t", fmt.Errorf("%s does not catch it", m.test)
	} else {
		row = m.test + "\t" + check
	}
	if seeds == 0 || pkg != "lab/sim" {
		return row + "\tnot tried", err
	}
	random := "TestRandom"
	switch isThis := func(other mutant) bool { return other.name == m.name }; {
	case slices.ContainsFunc(slices.Concat(moveMutants, ownerMutants), isThis):
		random = "TestRandomMoves"
	case slices.ContainsFunc(slices.Concat(receiptMutants, foundingMutants), isThis):
		random = "TestRandomWithWitnesses"
	}
	if seed, check := firstFailure(simulator, random, fmt.Sprint("-seeds=1-", seeds)); check != "" {
		return fmt.Sprintf("%s\tseed %d: %s", row, seed, check), err
	}
	return fmt.Sprintf("%s\tnone of %d", row, seeds), err
}

// build compiles a package's tests with the mutant's sources.
func (m mutant) build(dir, pkg string) (simulator string, err error) {
	sources, err := m.apply(".")
	if err != nil {
		return "", err
	}
	var overlay struct{ Replace map[string]string }
	overlay.Replace = map[string]string{}
	for file, text := range sources {
		overlay.Replace[file] = filepath.Join(dir, strings.ReplaceAll(file, "/", "-"))
		err = errors.Join(err, os.WriteFile(overlay.Replace[file], []byte(text), 0o600))
	}
	encoded, _ := json.Marshal(overlay) // strings always encode
	overlayFile, simulator := filepath.Join(dir, overlayName), filepath.Join(dir, "sim.test")
	if err := errors.Join(err, os.WriteFile(overlayFile, encoded, 0o600)); err != nil {
		return "", err
	}
	pkg = path.Join(module, "internal", pkg)
	if err := relink(simulator, pkg, overlayFile, slices.Collect(maps.Keys(sources))); err == nil {
		return simulator, nil
	}
	_, err = goTool("test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", overlayFile, "-o", simulator, pkg)
	return simulator, err
}

// apply returns the mutated text of each file, by its path from the repository's root.
func (m mutant) apply(root string) (map[string]string, error) {
	sources := map[string]string{}
	for _, e := range m.edits {
		file := filepath.Join("internal", e.file)
		if sources[file] == "" {
			text, err := os.ReadFile(filepath.Join(root, file))
			if err != nil {
				return nil, fmt.Errorf("%w; run this from the root of the repository", err)
			}
			sources[file] = string(text)
		}
		if n := strings.Count(sources[file], e.old); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once; bring tools/mutants/mutants.go up to date", file, e.old, n)
		}
		sources[file] = replaceInPlace(sources[file], e.old, e.new)
	}
	return sources, nil
}

// A simulated run names its seed and its check. Other tests name only a check.
var (
	violation   = regexp.MustCompile(`seed (\d+): \[([a-z-]+)\]`)
	failedCheck = regexp.MustCompile(`(?:_test|fakefleet).go:\d+: \[([a-z-]+)\]`)
)

// firstFailure runs one test, and returns the lowest seed that fails and the check that it fails.
// A test that times out catches nothing, and some take minutes to find that a mutant never elects a leader.
func firstFailure(simulator, test string, args ...string) (seed int, check string) {
	run := exec.Command(simulator, append(args, "-test.failfast", "-test.timeout=20m", "-test.run=^"+test+"$")...)
	run.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", 2*coresPerMutant), "TMPDIR="+filepath.Dir(simulator),
		// A test that starts real voters builds the program for them, and that must be the mutant too.
		"GOFLAGS=-overlay="+filepath.Join(filepath.Dir(simulator), overlayName))
	out, _ := run.Output() // a failure that names no check catches nothing
	for _, found := range violation.FindAllStringSubmatch(string(out), -1) {
		if n, _ := strconv.Atoi(found[1]); check == "" || n < seed {
			seed, check = n, found[2]
		}
	}
	if found := failedCheck.FindSubmatch(out); check == "" && found != nil {
		check = string(found[1])
	}
	return seed, check
}
