//go:build full

package main_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/health"
)

var must = require.NoError

func wantText(t *testing.T, got string, wants ...string) {
	t.Helper()
	must(t, rig.Says(got, wants...))
}

// mustFail runs a subcommand that must fail, and say this.
func mustFail(t *testing.T, f *rig.Fleet, want, subcommand string, args ...string) {
	t.Helper()
	f.MustFail(want, subcommand, args...)
}

// follow runs the last command that some output suggests.
func follow(t *testing.T, f *rig.Fleet, output string) string {
	t.Helper()
	_, line, _ := strings.Cut(output[strings.LastIndex(output, "  muster "):], "muster ")
	line, _, _ = strings.Cut(line, "\n")
	return rigtest.Output(t, exec.Command(f.Binary, strings.Fields(line)...))
}

func status(t *testing.T, f *rig.Fleet) (r health.Report) {
	t.Helper()
	must(t, json.Unmarshal([]byte(f.MustRun("status", "--json")), &r))
	return r
}

// wholeStatus waits for a status in which every voter has answered or refused the connection, since one that is only slow is shown as down.
func wholeStatus(t *testing.T, f *rig.Fleet) (r health.Report) {
	t.Helper()
	f.Await("every voter answers", func() error {
		r = status(t, f)
		for _, g := range slices.Concat(r.Groups, r.Witnesses) {
			for _, p := range g.Slots {
				if !p.Runs() && strings.Contains(p.Reason, "does not answer") {
					return errors.New(p.Reason)
				}
			}
		}
		return nil
	})
	return r
}

var awaitStatus = (*rig.Fleet).AwaitStatus

// initOnHosts has `muster init` replace a rig's folder, which only lends its ports, by one for these hosts.
func initOnHosts(t *testing.T, f *rig.Fleet, hosts []string, flags ...string) {
	t.Helper()
	must(t, os.RemoveAll(f.Config.Dir))
	f.MustRun("init", append(flags, "--groups", strconv.Itoa(f.Groups), "--hosts", strings.Join(hosts, ","),
		"--base-port", strconv.Itoa(f.Home(0, 0).Port))...)
	f.Reload()
}

// A daemon is a subcommand that runs until it is told to stop.
type daemon struct {
	*exec.Cmd
	t      *testing.T
	f      *rig.Fleet
	output string // a file
}

func startDaemon(t *testing.T, f *rig.Fleet, args ...string) *daemon {
	t.Helper()
	d := &daemon{Cmd: exec.Command(f.Binary, args...), t: t, f: f, output: filepath.Join(t.TempDir(), "output")}
	file, err := os.Create(d.output)
	must(t, err)
	defer file.Close()
	d.Stdout, d.Stderr = file, file
	must(t, rig.Spawn(d.Cmd))
	t.Cleanup(func() {
		if d.ProcessState == nil {
			_ = d.Process.Signal(syscall.SIGCONT) // a test that failed may have left it paused
			d.stop(syscall.SIGTERM)
		}
	})
	return d
}

// await waits until the daemon has printed some text, and returns all that it has.
func (d *daemon) await(want string) string {
	d.t.Helper()
	return d.f.AwaitOutput(d.output, want)
}

func (d *daemon) stop(signal syscall.Signal) {
	d.t.Helper()
	must(d.t, d.Process.Signal(signal))
	if err := d.Wait(); err != nil && signal != syscall.SIGKILL {
		d.t.Errorf("%v:\n%s", err, d.await(""))
	}
}

// canaries are sessions that a test writes first and reads back later. There are enough to have some in each of a test's groups.
const canaries = 32

func eachCanary(t *testing.T, f *rig.Fleet, do func(context.Context, *client.Store[[]byte], string) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), f.Patience)
	defer cancel()
	addrs := []string{}
	for _, g := range status(t, f).Groups {
		addrs = append(addrs, g.Slots[0].Addr)
	}
	c, err := client.Dial(ctx, client.Options{Addrs: addrs})
	must(t, err)
	defer c.Close()
	for i := range canaries {
		must(t, do(ctx, client.Bytes(c), fmt.Sprint("witness-", i)))
	}
}

func writeCanaries(t *testing.T, f *rig.Fleet) {
	t.Helper()
	eachCanary(t, f, func(ctx context.Context, s *client.Store[[]byte], key string) error {
		_, err := s.Create(ctx, key, "test", []byte(key))
		return err
	})
}

func readCanaries(t *testing.T, f *rig.Fleet) {
	t.Helper()
	eachCanary(t, f, func(ctx context.Context, s *client.Store[[]byte], key string) error {
		_, err := s.Get(ctx, key)
		return err
	})
}
