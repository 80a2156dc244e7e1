// Audit attacks a muster binary from outside, and checks what its clients saw against each
// promise in the documents. Its Redis client, process control and checker are its own, so that
// a mistake in the drills cannot hide the same one here. It imports only the Go client, which is
// under audit like the binary.
//
//	go run ./tools/audit [-seed N] [-duration 160s] [-muster BINARY] [-old BINARY]
//	go run ./tools/audit -fleets proxy    # only plain Redis programs, through muster proxy
//
// It needs ip (iproute2), nft (nftables) and user namespaces, but not root. The voters' data,
// up to 10 GB, goes under $TMPDIR. docs/evidence/audit.md says what it does and what it has found.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// planVariable hands a plan to the copy of this program that carries it out.
const planVariable = "MUSTER_AUDIT_PLAN"

// A plan describes one fleet's life.
type plan struct {
	Name, Dir string
	// Muster is the binary under audit. Old, if set, is an earlier one from which to upgrade.
	Muster, Old string
	Seed        uint64
	Duration    time.Duration
	Rate        int
	Manual      bool
	Only        string
	// Resizing marks a fleet that grows, shrinks and moves hash slots throughout.
	Resizing bool
	// Sparse marks a fleet with few clients. The Go client makes most of the first group's calls.
	// The second group is idle.
	Sparse bool
	// Proxied marks a resizing fleet whose clients are plain Redis programs behind `muster proxy`.
	Proxied bool
	// Spliced marks a sparse fleet whose first group's leader the Go clients keep losing sight of.
	Spliced bool
	// Hosted marks a resizing fleet on machines that run `muster up`, and that come and go.
	Hosted bool
	// Secured marks a hosted fleet that has TLS, users and encrypted backups, and whose keys and binary keep changing.
	Secured bool
	// Beyond marks a fleet that suffers one fault outside the stated limits.
	Beyond bool
}

func main() {
	log.SetFlags(log.Ltime)
	if text := os.Getenv(planVariable); text != "" {
		var p plan
		must(json.Unmarshal([]byte(text), &p))
		must(json.NewEncoder(os.Stdout).Encode(newFleet(p).audit()))
		return
	}
	var p plan
	flag.Uint64Var(&p.Seed, "seed", 1, "chooses the faults and the load, though not their timing")
	flag.DurationVar(&p.Duration, "duration", 160*time.Second, "how long to go on beginning shuffled faults")
	flag.IntVar(&p.Rate, "rate", 15000, "operations a second for each group")
	flag.StringVar(&p.Muster, "muster", "", "the binary to audit (default: build ./cmd/muster)")
	flag.StringVar(&p.Old, "old", "", "a binary of the last release, on which two fleets begin (default: try no upgrade)")
	flag.StringVar(&p.Only, "only", "", "use only the faults whose names match this regular expression")
	fleets := flag.String("fleets", "", "run only the fleets whose names match this regular expression: auto, manual, resizing, sparse, proxy, spliced, hosted, secured, beyond")
	// -keep lets a run that passed be studied. It is off because the logs take much room. Turn it on to see what a run
	// reached. See journal/audit.md.
	keepLogs := flag.Bool("keep", false, "keep the logs even if the run passes")
	flag.Parse()

	var err error
	p.Dir, err = os.MkdirTemp("", "muster-audit-")
	must(err)
	if p.Muster == "" {
		p.Muster = filepath.Join(p.Dir, "muster")
		run("", "go", "build", "-o", p.Muster, "example.com/muster/cmd/muster")
	}
	within, beyond, err := auditAll(p, regexp.MustCompile(*fleets))
	if err != nil {
		log.Fatalf("the audit could not finish: %v; its logs are in %s", err, p.Dir)
	}
	v := weigh(slices.Concat(within, beyond))
	summarize(os.Stdout, v, within, beyond)
	line, passed := v.lastLine(p.Seed)
	if *keepLogs || !passed {
		fmt.Println("\nThe logs are in", p.Dir)
	} else {
		must(os.RemoveAll(p.Dir))
	}
	if fmt.Printf("\n%s\n", line); !passed {
		os.Exit(1)
	}
}

// auditAll runs a fleet of each kind that a plan can describe.
// Beside them it runs a short-lived fleet for each fault beyond the limits.
func auditAll(base plan, wanted *regexp.Regexp) (within, beyond []*ledger, err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var all errgroup.Group
	names := []string{"auto", "manual", "resizing", "sparse", "proxy", "spliced", "hosted", "secured"}
	within = make([]*ledger, len(names))
	for i, name := range names {
		if !wanted.MatchString(name) {
			continue
		}
		p := base
		p.Name, p.Manual, p.Resizing, p.Seed = name, name == "manual", name == "resizing", 3*base.Seed+uint64(i)
		p.Spliced, p.Secured, p.Hosted = name == "spliced", name == "secured", name == "hosted" || name == "secured"
		if p.Resizing = p.Resizing || p.Hosted; p.Resizing {
			p.Rate /= 2
		}
		if name == "proxy" {
			p.Proxied, p.Resizing, p.Only = true, true, cmp.Or(p.Only, proxiedFaults)
		}
		if p.Sparse = name == "sparse" || p.Spliced; p.Sparse {
			p.Rate *= 2 // of which the Go client's share is a quarter
		}
		all.Go(func() (err error) {
			within[i], err = p.isolate(ctx)
			return err
		})
	}
	all.Go(func() error {
		for i, f := range matching(beyondLimits, base.Only) {
			if !wanted.MatchString("beyond") {
				break
			}
			p := base
			p.Name, p.Beyond, p.Only, p.Rate = fmt.Sprint("beyond-", i), true, "^"+regexp.QuoteMeta(f.name)+"$", base.Rate/10
			l, err := p.isolate(ctx)
			if err != nil {
				return err
			}
			beyond = append(beyond, l)
		}
		return nil
	})
	err = all.Wait()
	return slices.DeleteFunc(within, func(l *ledger) bool { return l == nil }), beyond, err
}

// isolate carries out the plan in namespaces of its own, where it may make networks, and
// where every process ends when it does.
func (p plan) isolate(ctx context.Context) (*ledger, error) {
	p.Dir = filepath.Join(p.Dir, p.Name)
	defer os.RemoveAll(filepath.Join(p.Dir, "disks"))
	text, _ := json.Marshal(p)
	cmd := exec.CommandContext(ctx, "/proc/self/exe")
	cmd.Env = append(os.Environ(), planVariable+"="+string(text), "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET | syscall.CLONE_NEWPID | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("fleet %s: %w", p.Name, err)
	}
	l := &ledger{}
	return l, json.Unmarshal(out, l)
}

// must ends the audit, without a verdict, if its own machinery fails.
func must(err error) {
	if err != nil {
		log.Panic(err)
	}
}
