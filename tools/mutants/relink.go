package main

import (
	"bytes"
	"fmt"
	"go/scanner"
	"go/token"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
)

// Go recompiles every package that imports a changed one, which is most of a mutant's cost. But with inlining off, a change within
// a function's body seldom changes what importers see, so their archives can be linked as they are. The linker checks
// that by a fingerprint, and refuses otherwise. See journal/relinked-mutants.md.

const module = "example.com/muster"

// goTool runs a command of go that compiles. Debug information and the compiler's garbage collection would add half as much again.
func goTool(verb string, args ...string) (string, error) {
	cmd := exec.Command("go", append([]string{verb, "-tags=full", "-gcflags=" + module + "/...=-dwarf=false -l"}, args...)...)
	var complaints bytes.Buffer
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOGC=400", fmt.Sprint("GOMAXPROCS=", coresPerMutant)), &complaints
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%w\n%s", err, &complaints)
	}
	return string(out), nil
}

// archives compiles packages, and returns their archives by import path. One that a test changes has that test's name after its path.
func archives(args ...string) (map[string]string, error) {
	out, err := goTool("list", append([]string{"-export", "-f", "{{.ImportPath}}={{.Export}}"}, args...)...)
	found := map[string]string{}
	for line := range strings.Lines(out) {
		name, archive, _ := strings.Cut(strings.TrimSpace(line), "=")
		found[name] = archive
	}
	return found, err
}

// unchanged has, for each package, a function that returns the archives of its test program.
var unchanged sync.Map

// relink writes a package's test program, in which only the packages of some files are compiled anew.
func relink(program, pkg, overlay string, files []string) error {
	once, _ := unchanged.LoadOrStore(pkg, sync.OnceValues(func() (map[string]string, error) { return archives("-test", "-deps", pkg) }))
	base, err := once.(func() (map[string]string, error))()
	if err != nil {
		return err
	}
	forTest, args := " ["+pkg+".test]", []string{"-overlay", overlay}
	for _, file := range files {
		changed := path.Join(module, filepath.Dir(file))
		if base[changed+forTest] != "" {
			return fmt.Errorf("%s is compiled with the tests", changed)
		}
		args = append(args, changed)
	}
	mutated, err := archives(args...)
	if err != nil {
		return err
	}
	var config strings.Builder
	for name, archive := range base {
		if base[name+forTest] != "" || archive == "" {
			continue
		}
		if mutated[name] != "" {
			archive = mutated[name]
		}
		fmt.Fprintf(&config, "packagefile %s=%s\n", strings.TrimSuffix(name, forTest), archive)
	}
	if err := os.WriteFile(program+".importcfg", []byte(config.String()), 0o600); err != nil {
		return err
	}
	out, err := exec.Command("go", "tool", "link", "-s", "-w", "-X=testing.testBinary=1",
		"-importcfg", program+".importcfg", "-o", program, base[pkg+".test"]).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w\n%s", err, out)
	}
	return nil
}

// replaceInPlace replaces old in a Go source, and leaves all that follows on the line where it was, since importers see that too.
func replaceInPlace(source, old, new string) string {
	start := strings.Index(source, old)
	text, end := []byte(source[:start]+new+source[start+len(old):]), start+len(new)
	extra := strings.Count(new, "\n") - strings.Count(old, "\n")
	if extra <= 0 {
		lineEnd := end + max(0, bytes.IndexByte(text[end:], '\n'))
		if strings.HasSuffix(new, "\n") {
			lineEnd = end
		}
		return string(text[:lineEnd]) + strings.Repeat("\n", -extra) + string(text[lineEnd:])
	}
	// Lines are joined, so a comment must go, and a semicolon that a newline implied must be written.
	var s scanner.Scanner
	file, endsStatement := token.NewFileSet().AddFile("", -1, len(text)), map[int]bool{}
	s.Init(file, bytes.Clone(text), nil, scanner.ScanComments)
	for pos, kind, literal := s.Scan(); kind != token.EOF; pos, kind, literal = s.Scan() {
		switch at := file.Offset(pos); {
		case kind == token.SEMICOLON && literal == "\n":
			endsStatement[at] = true
		case kind == token.COMMENT && at < end && at+len(literal) >= start:
			copy(text[at:], strings.Repeat(" ", len(literal)))
		}
	}
	for at := start; extra > 0 && at < end; at++ {
		if text[at] == '\n' {
			text[at], extra = ' ', extra-1
			if endsStatement[at] {
				text[at] = ';'
			}
		}
	}
	return string(text)
}
