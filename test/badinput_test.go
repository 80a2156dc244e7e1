//go:build full

package test

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// Every test here also fails if a voter panics or exits: rigtest sees to that.

func dial(t *testing.T, addr string) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

func frame(words ...string) string {
	text := fmt.Sprintf("*%d\r\n", len(words))
	for _, word := range words {
		text += fmt.Sprintf("$%d\r\n%s\r\n", len(word), word)
	}
	return text
}

func TestBadCommandsGetErrorsThatSayWhy(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	for _, c := range []struct{ name, input, want string }{
		{"a length that is no number", "*x\r\n", "Protocol error"},
		{"a negative length", "*1\r\n$-7\r\n", "Protocol error"},
		{"a word that overruns its length", "*1\r\n$2\r\nPING\r\n", "Protocol error"},
		{"a length past 64 bits", "*1\r\n$99999999999999999999999\r\n", "Protocol error"},
		{"a line without end", strings.Repeat("a", 4<<20), "Protocol error"},
		{"an oversized value", frame("SET", "k", strings.Repeat("v", 1<<20+1)), "1"},
		{"a value far too big to hold", frame("SET", "k", strings.Repeat("v", 32<<20)), "1 MiB"},
		{"an oversized key", frame("GET", strings.Repeat("k", 1025)), "1024"},
		{"an unknown command", frame("FLY"), "unknown command"},
		{"too few arguments", frame("SESSION.UPDATE", "k"), "SESSION.UPDATE"},
		{"a fence that is no number", frame("SESSION.UPDATE", "k", "one", "v"), "integer"},
	} {
		g.WithLeader(g.voters, func(leader *rig.Process) error {
			conn := dial(t, leader.Addr())
			go io.WriteString(conn, c.input) // the voter may hang up before it has all
			reply, err := bufio.NewReader(conn).ReadString('\n')
			if !strings.HasPrefix(reply, "-ERR ") || !strings.Contains(strings.ToLower(reply), strings.ToLower(c.want)) {
				return errors.Join(fmt.Errorf("%s got %q; want ERR with %q", c.name, reply, c.want), err)
			}
			return nil
		})
	}
	g.expectWhole()
}

func TestNoiseOnAnyPortDoesNoHarm(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	leader := g.Leader(g.voters...).Addr()
	for _, addr := range []string{leader, fleet.PeerAddr(leader), fleet.HTTPAddr(leader)} {
		for range 20 {
			conn := dial(t, addr)
			_, _ = io.CopyN(conn, rand.Reader, 64<<10)
			conn.Close()
		}
	}
	hints, err := net.Dial("udp", fleet.PeerAddr(leader))
	g.must(err)
	defer hints.Close()
	for size := range int64(1400) {
		_, _ = io.CopyN(hints, rand.Reader, size)
	}
	g.expectWhole()
}

func TestAClientThatNeverReadsCostsBoundedMemory(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	g.do("SET", "big", strings.Repeat("v", 1<<20))
	leader := g.Leader(g.voters...)

	// It asks for a terabyte, as far as the voter will listen.
	conn := dial(t, leader.Addr())
	g.must(conn.SetDeadline(time.Now().Add(aWhile)))
	_, _ = io.WriteString(conn, strings.Repeat(frame("GET", "big"), 1<<20))
	g.expectWhole()

	if peakKiB := leader.MemoryKiB("VmHWM"); peakKiB > 512<<10 {
		t.Errorf("the voter's memory peaked at %d KiB", peakKiB)
	}
}

func TestAVoterThatCannotStartSaysWhatToDo(t *testing.T) {
	edit := func(old, new string) func(*testing.T, *rig.Fleet) {
		return func(t *testing.T, f *rig.Fleet) {
			path := filepath.Join(f.Config.Dir, "fleet.toml")
			text := require.File(t, path)
			expectText(t, string(text), old)
			must(t, os.WriteFile(path, bytes.ReplaceAll(text, []byte(old), []byte(new)), 0o644))
		}
	}
	useCertificate := func(t *testing.T, f, from *rig.Fleet, name string) {
		must(t, os.Rename(filepath.Join(from.Config.Dir, "credentials", name), filepath.Join(f.Config.Dir, "credentials", "g0-s0.pem")))
	}
	for _, c := range []struct {
		name  string
		spoil func(*testing.T, *rig.Fleet)
		want  []string
	}{
		{"no fleet.toml", func(t *testing.T, f *rig.Fleet) { must(t, os.RemoveAll(f.Config.Dir)) }, []string{"muster init"}},
		{"bad syntax", edit("groups = 1", "groups = = 1"), []string{"fleet.toml"}},
		{"a misspelt setting", edit("roll_call =", "role_call ="), []string{"fleet.toml", "role_call"}},
		{"a bad value", edit(`roll_call = "auto"`, `roll_call = "sometimes"`), []string{"roll_call", "manual"}},
		{"groups without voters", edit("groups = 1", "groups = 2"), []string{"fleet.toml", "groups"}},
		{"another slot's certificate", func(t *testing.T, f *rig.Fleet) { useCertificate(t, f, f, "g0-s1.pem") }, []string{"g0-s0.pem", "g0-s1"}},
		{"another fleet's certificate", func(t *testing.T, f *rig.Fleet) {
			useCertificate(t, f, rigtest.New(t, rig.Options{}), "g0-s0.pem")
		}, []string{"g0-s0.pem"}},
		{"a port in use", func(t *testing.T, f *rig.Fleet) {
			squatter, err := net.Listen("tcp", fleet.PeerAddr(f.Config.Addr(0, 0)))
			must(t, err)
			t.Cleanup(func() { squatter.Close() })
		}, []string{"in use", "--port"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := rigtest.New(t, rig.Options{})
			c.spoil(t, f)
			p := f.Start(f.Home(0, 0))
			if p.AwaitExit() == 0 {
				t.Error("it exited as if all were well")
			}
			expectText(t, p.Log(), c.want...)
		})
	}
}

func TestAVoterOfAnotherFleetAtTheRightAddressGetsNowhere(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	absent := g.voters[0]
	absent.Kill()

	// The same fleet.toml and the very disk, under another authority.
	otherFleet := rigtest.New(t, rig.Options{})
	text := require.File(g.t, otherFleet.Config.Dir, "fleet.toml")
	for slot := range fleet.Slots {
		text = bytes.ReplaceAll(text, []byte(otherFleet.Config.Addr(0, slot)), []byte(g.Config.Addr(0, slot)))
	}
	g.must(os.WriteFile(filepath.Join(otherFleet.Config.Dir, "fleet.toml"), text, 0o644))
	foreign := otherFleet.Start(absent.On(g.Copy(absent.Data)))
	g.Await("the other fleet's process says what is wrong", func() error { return rig.Says(foreign.Log(), "certificate") })
	g.expectNoService(foreign)

	foreign.Kill()
	g.restart(absent)
	g.expectWhole()
}

func TestADamagedLogIsNamedAndRebuilt(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	old := g.Leader(g.voters...)
	g.do("SET", "canary", "a canary in the log")
	g.save(20)
	old.Kill()

	var damaged string
	g.must(filepath.WalkDir(old.Data, func(path string, entry fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("a canary")) {
			damaged = entry.Name()
			return os.WriteFile(path, bytes.ReplaceAll(content, []byte("a canary"), []byte("a vandal")), 0o600)
		}
		return err
	}))
	if damaged == "" {
		t.Fatal("the write is in none of the leader's files")
	}
	g.restart(old)
	g.expectWhole()
	expectText(t, g.voters[old.Slot].Log(), "damaged", damaged)
	expectText(t, fmt.Sprint(g.do("GET", "canary").Val()), "a canary")
}

// Each voter gets a small tmpfs of its own, in a namespace that needs no root.
func TestFullDisksStopWritesAndLoseNone(t *testing.T) {
	t.Parallel()
	unshare := rigtest.Need(t, "unshare", "util-linux")
	f := rigtest.New(t, rig.Options{})
	disk := f.EmptyDir()
	mount := "mount -t tmpfs -o size=64m small " + disk
	if out, err := exec.Command(unshare, "-Urm", "sh", "-c", mount).CombinedOutput(); err != nil {
		rigtest.Skip(t, fmt.Errorf("cannot mount a small disk (%w %s): allow unprivileged user namespaces", err, out))
	}
	g := &group{Fleet: f, t: t, voters: make([]*rig.Process, fleet.Slots), saver: newSaver(t, f)}
	f.StartWitnesses()
	f.Wrapper = []string{unshare, "-Urm", "sh", "-c", mount + ` && exec "$@"`, "sh"}
	for slot := range fleet.Slots {
		g.start(f.Home(0, slot).On(disk))
	}
	g.AwaitState(rig.Unformed, g.voters...)
	g.MustRun("form")
	g.expectWhole()

	ballast := func(p *rig.Process) string { return fmt.Sprintf("/proc/%d/root%s/ballast", p.Pid(), disk) }
	for _, p := range g.voters {
		if err := os.WriteFile(ballast(p), make([]byte, 64<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("filling the disk: %v", err)
		}
	}
	saved := 0
	values := map[int]string{}
	value := func(n int) string {
		if values[n] == "" {
			values[n] = rigtest.Noise(len(fmt.Sprint(n)) * 20 << 10)
		}
		return values[n]
	}
	g.Await("three voters say that their disks are full", func() error {
		if g.client.Set(t.Context(), fmt.Sprint("filler:", saved), value(saved), 0).Err() == nil {
			saved++
		}
		full := 0
		for _, p := range g.voters {
			if rig.Says(g.status(p).Reason, "no space left", "free some space") == nil {
				full++
			}
		}
		if full < 3 {
			return fmt.Errorf("%d do, after %d writes", full, saved)
		}
		return nil
	})

	for _, p := range g.voters {
		g.must(os.Remove(ballast(p)))
	}
	g.expectWhole()
	for n := range saved {
		if g.do("GET", fmt.Sprint("filler:", n)).Val() != value(n) {
			t.Errorf("write %d of %d, saved as the disks filled, is lost", n, saved)
		}
	}
}
