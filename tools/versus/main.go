// Versus runs rows of tools/measure/targets.sh on several stores in turn, and prints one short table.
// Run it from the repository's root.
//
//	go run ./tools/versus --other edbca18c --peers valkey,dragonboat ten 'half --values json --clients 200'
//
// This tree's generator and client drive every build of Muster. The table is all that goes to standard output.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"example.com/muster/internal/lab/rig"
)

type flags struct {
	Rows  []string      `arg:"" help:"Each is a row's name, and any flags of the load."`
	Other string        `placeholder:"BUILD" help:"Another build of Muster: a commit, a folder with its source, or a binary."`
	Peers []string      `placeholder:"NAME" help:"Any of valkey, dragonboat and etcd, each with any flags of its own."`
	This  bool          `default:"true" negatable:"" help:"Measure this tree's build."`
	Turns int           `default:"3" help:"How often each store runs each row."`
	Limit time.Duration `default:"10m" help:"Stop a run that takes longer, loading included."`
	Keep  string        `type:"path" placeholder:"DIR" help:"Keep each run's output and JSON here."`
}

// A store is a name, and what targets.sh needs in its environment to measure it.
type store struct{ name, env string }

func main() {
	var f flags
	k := kong.Parse(&f)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	k.FatalIfErrorf(f.compare(ctx))
}

// compare fails only if it cannot run, or if Muster gave a wrong answer. A row that does not hold is a result.
func (f *flags) compare(ctx context.Context) (wrong error) {
	dir, err := os.MkdirTemp("", "versus-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	stores, err := f.build(dir)
	if err != nil {
		return err
	}
	r := runner{dir: dir, keep: f.Keep, limit: f.Limit}
	fmt.Print(heading)
	for _, row := range f.Rows {
		lines := make([]string, len(stores))
		for turn := range f.Turns {
			for i, s := range stores {
				result, err := r.run(ctx, row, s, turn)
				if ctx.Err() != nil {
					return ctx.Err()
				}
				lines[i] += line(s.name, result, err)
				if result != nil && result.Check.Wrong > 0 && strings.HasPrefix(s.env, "MUSTER=") {
					wrong = errors.Join(wrong, fmt.Errorf("%s, %s: %v", row, s.name, result.Check))
				}
			}
		}
		fmt.Print(row, "\n", strings.Join(lines, ""))
	}
	return wrong
}

// build puts the programs in dir.
func (f *flags) build(dir string) (stores []store, err error) {
	if err := goBuild(".", dir, "./cmd/muster", "./tools/measure"); err != nil {
		return nil, err
	}
	if f.Other != "" {
		program, err := otherBuild(f.Other, dir)
		if err != nil {
			return nil, err
		}
		stores = append(stores, store{filepath.Base(f.Other), "MUSTER=" + program})
	}
	if f.This {
		stores = append(stores, store{"this", "MUSTER=" + filepath.Join(dir, "muster")})
	}
	for _, peer := range f.Peers {
		stores = append(stores, store{peer, "PEER=" + peer})
	}
	if len(f.Peers) > 0 {
		err = goBuild("tools/compare", dir, ".")
	}
	return stores, err
}

func otherBuild(name, dir string) (program string, err error) {
	info, err := os.Stat(name)
	switch {
	case err == nil && info.IsDir():
		program = filepath.Join(dir, "other")
		return program, goBuild(name, program, "./cmd/muster")
	case err == nil:
		return filepath.Abs(name)
	}
	commit, err := exec.Command("git", "rev-parse", "--verify", "--quiet", name+"^{commit}").Output() // a branch may have moved
	if err != nil {
		return "", fmt.Errorf("--other %s is not a file, a folder or a commit", name)
	}
	return rig.BuildRelease(strings.TrimSpace(string(commit)))
}

func goBuild(module, to string, packages ...string) error {
	if out, err := exec.Command("go", append([]string{"build", "-C", module, "-buildvcs=false", "-o", to}, packages...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("building %v in %s: %w\n%s", packages, module, err, out)
	}
	return nil
}
