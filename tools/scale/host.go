package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/muster/internal/fleet"
)

// A host is the processes on this machine. It is kept in a file between commands.
type host struct {
	// Voters are the processes that should hold a slot, and Strays those that should not.
	Voters, Strays []*process
	NextPort       int

	config *fleet.Config
}

type process struct {
	Group, Slot int
	Data        string
	Port, PID   int
}

func stateFile() string { return filepath.Join(cli.Dir, "processes-"+cli.Host+".json") }

func openHost(config *fleet.Config) (*host, error) {
	h := &host{config: config}
	saved, err := os.ReadFile(stateFile())
	if !errors.Is(err, fs.ErrNotExist) {
		return h, errors.Join(err, json.Unmarshal(saved, h))
	}
	for group := range config.Groups {
		for slot := range fleet.Slots {
			if name, port, _ := fleet.SplitAddr(config.Addr(group, slot)); name == cli.Host {
				data := filepath.Join(cli.Data, fmt.Sprintf("g%d-s%d", group, slot))
				h.Voters = append(h.Voters, &process{Group: group, Slot: slot, Data: data, Port: port})
				h.NextPort = max(h.NextPort, port+fleet.PortsPerVoter)
			}
		}
	}
	return h, os.MkdirAll(cli.Logs, 0o755)
}

func (h *host) save() error {
	state, err := json.Marshal(h)
	return errors.Join(err, os.WriteFile(stateFile(), state, 0o644))
}

func (h *host) newPort() int {
	h.NextPort += fleet.PortsPerVoter
	return h.NextPort - fleet.PortsPerVoter
}

// copyOf copies a running voter's directory, as a volume snapshot would.
func (h *host) copyOf(p *process) (*process, error) {
	clone := &process{Group: p.Group, Slot: p.Slot, Port: h.newPort()}
	clone.Data = filepath.Join(cli.Data, fmt.Sprintf("g%d-s%d-copy%d", p.Group, p.Slot, clone.Port))
	var err error
	for range 3 { // a file may be deleted under cp
		if err = errors.Join(os.RemoveAll(clone.Data), exec.Command("cp", "-r", p.Data, clone.Data).Run()); err == nil {
			break
		}
	}
	return clone, err
}

// start runs the muster program that lies beside this one, and lets it outlive this one.
func (h *host) start(p *process) error {
	if p.running() {
		return nil
	}
	log, err := os.OpenFile(filepath.Join(cli.Logs, fmt.Sprintf("g%d-s%d-%d.log", p.Group, p.Slot, p.Port)), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(filepath.Join(filepath.Dir(os.Args[0]), "muster"), "serve", "--dir", cli.Dir,
		"--group", strconv.Itoa(p.Group), "--slot", strconv.Itoa(p.Slot), "--data", p.Data, "--port", strconv.Itoa(p.Port))
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	p.PID = cmd.Process.Pid
	return nil
}

// running checks the command line, since the pid may have passed to another program.
func (p *process) running() bool {
	args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.PID))
	return strings.Contains(string(args), "\x00"+p.Data+"\x00")
}

func (p *process) signal(s syscall.Signal) {
	if p.running() {
		_ = syscall.Kill(p.PID, s) // it may just have ended
	}
}

func (p *process) awaitExit() {
	for p.running() {
		time.Sleep(10 * time.Millisecond)
	}
}

func (p *process) addr() string { return fleet.JoinAddr(cli.Host, p.Port) }

func (p *process) ready() bool {
	client := http.Client{Timeout: 2 * time.Second}
	response, err := client.Get("http://" + fleet.HTTPAddr(p.addr()) + "/readyz")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// awaitReady prints how long after a moment the last of the processes was ready.
func (h *host) awaitReady(processes []*process, since time.Time, limit time.Duration) error {
	failures := make([]error, len(processes))
	var wg sync.WaitGroup
	for i, p := range processes {
		wg.Go(func() {
			for ; !p.ready(); time.Sleep(100 * time.Millisecond) {
				if time.Since(since) > limit {
					failures[i] = fmt.Errorf("group %d slot %d at %s is not ready after %s", p.Group, p.Slot, p.addr(), limit)
					return
				}
			}
		})
	}
	wg.Wait()
	if err := errors.Join(failures...); err != nil {
		return err
	}
	fmt.Printf("%d ready after %.1fs\n", len(processes), time.Since(since).Seconds())
	return nil
}

// watchNeverReady asks processes for their readiness for a while, and fails if one has it.
func watchNeverReady(processes []*process, d time.Duration) error {
	for end := time.Now().Add(d); len(processes) > 0 && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if at := slices.IndexFunc(processes, (*process).ready); at >= 0 {
			return fmt.Errorf("the process at %s was ready, and should not hold its slot", processes[at].addr())
		}
	}
	return nil
}

// succeed records that heir is to hold p's slot.
func (h *host) succeed(p, heir *process) { h.Voters[slices.Index(h.Voters, p)] = heir }
