//go:build full

package spec

import (
	"embed"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/lab/rig/rigtest"
)

// Embedding the models lets the test cache notice when they change.
//
//go:embed *.pml
var models embed.FS

var (
	// -large checks millions more states. It is off because it takes about a quarter of an hour, and 2 GB a check. Turn it
	// on after changing the model. See journal/model.md.
	large = flag.Bool("large", false, "also check the large bounds; see README.md for time and memory")
	// -shortest gives the shortest traces. It is off because it did not finish three mutants in 40 s that the default
	// catches in seconds. Turn it on to read one counterexample. See journal/model.md.
	shortest = flag.Bool("shortest", false, "search breadth first, and print each mutant's counterexample")
)

// A check is a model and its bounds, written as the macros to define.
type check struct{ model, macros string }

var smallBounds = []check{
	{"handoff", "TERMS=2 ENTRIES=4"},
	{"handoff", "TERMS=2 ENTRIES=4 HANDOFFS=2 ADMITTED_EARLIER"},
	{"rollcall", "TERMS=2"},
	{"rollcall", "TERMS=3 UNSOUND=1"},
	{"rollcall", "TERMS=4 UNSOUND=0"},
	{"clocks", ""},
	{"horizon", ""},
}

var largeBounds = []check{
	{"handoff", "TERMS=3 ENTRIES=5"},
	{"handoff", "TERMS=2 ENTRIES=5 HANDOFFS=2 ADMITTED_EARLIER"},
	{"rollcall", "TERMS=3"},
	{"rollcall", "TERMS=4 UNSOUND=1"},
}

// A mutant is a check that must fail, and the property that it must break.
type mutant struct {
	name string
	check
	breaks string
}

// Each mutant breaks one rule, within bounds at which the design passes above.
// LOSS_ONLY turns off the other properties, which would otherwise fail first.
var mutants = []mutant{
	{"a copy resumes its Raft id", check{"handoff", "REUSED_ID LOSS_ONLY"}, "no_saved_write_is_lost"},
	{"retire and seat in one entry", check{"handoff", "ONE_ENTRY_SWAP"}, "a_quorum_is_current"},
	{"two vacant slots", check{"handoff", "TWO_VACANT HANDOFFS=2 ADMITTED_EARLIER"}, "a_quorum_is_current"},
	{"seat proposed before retire is applied", check{"handoff", "TWO_PENDING"}, "a_quorum_is_current"},
	{"entries stored without their commit index", check{"handoff", "COMMIT_NOT_STORED"}, "a_quorum_is_current"},
	{"a read without a round", check{"handoff", "READ_WITHOUT_ROUND"}, "no_stale_read"},

	{"a roll call of three slots", check{"rollcall", "ROLL=3 UNSOUND=1 LOSS_ONLY"}, "no_saved_write_is_lost"},
	{"a roll call of four slots", check{"rollcall", "ROLL=4 LOSS_ONLY"}, "no_saved_write_is_lost"},
	{"an heir promises", check{"rollcall", "HEIR_PROMISES LOSS_ONLY"}, "no_saved_write_is_lost"},
	{"no recheck", check{"rollcall", "NO_RECHECK TERMS=3 UNSOUND=1 LOSS_ONLY"}, "no_saved_write_is_lost"},
	{"the promised term is not inherited", check{"rollcall", "TERM_NOT_INHERITED TERMS=4 UNSOUND=0 LOSS_ONLY"}, "no_saved_write_is_lost"},
	{"the founder is not named", check{"rollcall", "FOUNDER_NOT_NAMED"}, "one_author_a_term"},
	{"any log may win", check{"rollcall", "ANY_LOG_WINS LOSS_ONLY"}, "no_saved_write_is_lost"},

	{"an outvoted clock counts once it is silent", check{"clocks", "NO_LIMIT"}, "never_early"},
	{"a silent clock counts beside three that answer", check{"clocks", "SILENT_COUNTS"}, "never_early"},
	{"a voter's own leap counts at once", check{"clocks", "OWN_LEAP_COUNTS"}, "never_early"},
	{"doubt goes by the median of those that answer", check{"clocks", "DOUBT_BY_MEDIAN"}, "late_is_doubted"},
	{"a birth is held before its reply has come", check{"horizon", "HELD_WHILE_UNPACKING"}, "applies_once"},
	{"only the replies of a birth's own second are held", check{"horizon", "ONLY_THE_COHORTS_SECOND"}, "applies_once"},

	// Not broken rules: these show that the stated limits are real ones.
	{"three unsound slots", check{"rollcall", "UNSOUND=3 LOSS_ONLY"}, "no_saved_write_is_lost"},
}

func TestDesign(t *testing.T) {
	checks := slices.Concat(smallBounds, smallBoundsOfSix, smallWitnessBounds)
	if *large {
		checks = slices.Concat(checks, largeBounds, largeBoundsOfSix, largeWitnessBounds)
	}
	for _, c := range checks {
		t.Run(c.model+" "+c.macros, func(t *testing.T) {
			v := newVerifier(t, c)
			switch report := v.search(); {
			case violation.MatchString(report):
				t.Errorf("%s\n%s", report, v.counterexample())
			case !strings.Contains(report, "errors: 0") || incomplete.MatchString(report):
				t.Errorf("the search did not finish, so it shows nothing:\n%s", report)
			default:
				t.Log(states.FindString(report))
			}
		})
	}
}

func TestMutants(t *testing.T) {
	all := slices.Concat(mutants, mutantsOfSix, witnessMutants)
	if *large {
		all = append(all, reachedAtLargeBounds...)
	}
	for _, m := range all {
		t.Run(m.name, func(t *testing.T) {
			v := newVerifier(t, check{m.model, m.macros + " ONLY=" + m.breaks})
			report := v.search()
			if broken := violation.FindStringSubmatch(report); broken == nil || broken[1] != m.breaks {
				t.Fatalf("Spin should have found that it breaks %s:\n%s", m.breaks, report)
			}
			t.Logf("breaks %s, after %s", m.breaks, states.FindString(report))
			if *shortest {
				t.Log(v.counterexample())
			}
		})
	}
}

var (
	violation  = regexp.MustCompile(`assertion violated (\w+)`)
	incomplete = regexp.MustCompile(`Search not completed|depth too small|out of memory|MEMLIM`)
	states     = regexp.MustCompile(`\d[\d.e+]* states`)
)

// A verifier is the program that Spin generates for one check.
type verifier struct {
	t   *testing.T
	dir string
}

func newVerifier(t *testing.T, c check) verifier {
	if testing.Short() {
		t.Skip("runs no Go code that the race detector could watch")
	}
	spin, gcc := rigtest.Need(t, "spin", "spin"), rigtest.Need(t, "gcc", "gcc")
	t.Parallel()
	v := verifier{t, t.TempDir()}
	if err := os.CopyFS(v.dir, models); err != nil {
		t.Fatal(err)
	}
	var macros []string
	for macro := range strings.FieldsSeq(c.macros) {
		macros = append(macros, "-D"+macro)
	}
	v.run(spin, append(macros, "-a", c.model+".pml")...)

	// There is one Promela process, so partial-order reduction has nothing to do.
	options := []string{"-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=16000", "-o", "pan", "pan.c"}
	if *shortest {
		options = append(options, "-DBFS")
	}
	v.run(gcc, options...)
	return v
}

func (v verifier) search() string { return v.run("./pan", "-n", "-m100000") }

func (v verifier) counterexample() string {
	steps, _, _ := strings.Cut(v.run("./pan", "-r", "-S"), "spin: trail ends")
	return steps
}

func (v verifier) run(program string, args ...string) string {
	v.t.Helper()
	cmd := exec.CommandContext(v.t.Context(), program, args...)
	cmd.Dir = v.dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		v.t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
	return string(out)
}
