package rig

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
)

// A watch waits for one line of a process's log.
type watch struct {
	match func(line string) bool
	then  func()
}

// OnLog calls then, once, as soon as the process logs a line that matches. The
// process runs on meanwhile, so it may be a little further by then.
func (p *Process) OnLog(match func(line string) bool, then func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watches = append(p.watches, watch{match, then})
}

// Log returns all that the process has printed.
func (p *Process) Log() string {
	text, _ := os.ReadFile(p.logPath())
	return string(text)
}

// LogTail returns the end of the log, for a failure message.
func (p *Process) LogTail() string {
	const lines = 12
	all := strings.SplitAfter(p.Log(), "\n")
	return strings.Join(all[max(0, len(all)-lines-1):], "")
}

func (p *Process) logPath() string { return filepath.Join(p.fleet.LogDir(), p.Name+".log") }

func (p *Process) follow(output io.Reader) {
	lines := bufio.NewReader(output)
	for {
		line, err := lines.ReadString('\n')
		if err != nil {
			return
		}
		for _, then := range p.takeWatches(line) {
			then()
		}
	}
}

func (p *Process) takeWatches(line string) (due []func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	rest := p.watches[:0]
	for _, w := range p.watches {
		if w.match(line) {
			due = append(due, w.then)
		} else {
			rest = append(rest, w)
		}
	}
	p.watches = rest
	return due
}

// crash says what went wrong, if the process exited unexpectedly, the race detector spoke, or its log names a session.
func (p *Process) crash() error {
	log := p.Log()
	if p.MayPanicWith != "" && strings.Contains(log, "\npanic: "+p.MayPanicWith) {
		return nil
	}
	for _, sign := range []string{"\npanic: ", "\nfatal error: ", "\nWARNING: DATA RACE"} {
		if _, rest, found := strings.Cut("\n"+log, sign); found {
			return fmt.Errorf("%v crashed:%s%.4000s", p, sign, rest)
		}
	}
	if err := Leak(log); err != nil {
		return fmt.Errorf("%v: %w", p, err)
	}
	if !p.Running() && !p.doomed.Load() {
		return fmt.Errorf("%v exited unexpectedly with %v:\n%s", p, p.cmd.ProcessState, p.LogTail())
	}
	return nil
}
