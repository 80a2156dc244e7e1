//go:build full

package test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// The example's first leader dies just after applying a write whose reply never
// arrives, and its second is frozen. Nothing else writes meanwhile, so the versions
// are consecutive exactly if each write was applied once.
func TestTheCExampleWritesExactlyOnceAcrossFailovers(t *testing.T) {
	program := rigtest.CompileWithHiredis(t, "../examples/c/session.c")
	g := newGroup(t, fleet.Settings{})
	// An election or a timeout takes the example away from the proxy that is to lose the reply.
	run := 0
	g.Await("the example stays with its first leader until a reply is lost", func() error {
		run++
		return g.runCExample(program, fmt.Sprint("pdu:c", run))
	})
}

// runCExample fails the test if the example goes wrong. It returns an error if it could not bring about the faults.
func (g *group) runCExample(program, key string) error {
	const updates, lostReply, frozenAt = 600, 100, 200
	t, first := g.t, g.Leader(g.voters...)
	var lost atomic.Bool
	proxy := loseReply(t, first.Addr(), lostReply, func() { lost.Store(true); first.Kill() })
	args := []string{key, fmt.Sprint(updates), proxy}
	for _, p := range g.voters {
		args = append(args, p.Addr())
	}
	var stderr strings.Builder
	example := exec.CommandContext(t.Context(), program, args...)
	example.Stderr = &stderr
	stdout, err := example.StdoutPipe()
	g.must(err)
	g.must(example.Start())

	var n, version, offset int64
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		_, err := fmt.Sscanf(lines.Text(), "wrote %d as version %d", &n, &version)
		g.must(err)
		if n == 1 {
			offset = version - n
		}
		if version != offset+n {
			t.Fatalf("update %d has version %d, not %d", n, version, offset+n)
		}
		if n == frozenAt && !lost.Load() {
			return errors.Join(errors.New("no reply was lost"), example.Process.Kill(), example.Wait())
		} else if n == frozenAt {
			g.Leader(g.others(first)...).Pause()
		}
	}
	if err := example.Wait(); err != nil || n != updates {
		t.Fatalf("it ended after %d updates with %v: %s", n, err, &stderr)
	}
	rig.Resume(g.others(first)...)
	if got, err := g.do("SESSION.GET", key).Slice(); err != nil || got[0] != fmt.Sprint(updates) || got[1] != version {
		t.Fatalf("the session is %v after version %d: %v", got, version, err)
	}
	return nil
}

// loseReply returns an address that passes one connection on to a voter. In place
// of the nth reply, it calls then and hangs up. The client must not pipeline.
func loseReply(t *testing.T, voter string, nth int, then func()) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	server, err := net.Dial("tcp", voter)
	must(t, err)
	go func() {
		defer server.Close()
		client, err := listener.Accept()
		if listener.Close(); err != nil {
			return
		}
		defer client.Close()
		go io.Copy(server, client)
		for buf := make([]byte, 4096); ; {
			n, err := server.Read(buf)
			if nth -= bytes.Count(buf[:n], []byte("*")); nth <= 0 {
				then()
			}
			if nth <= 0 || err != nil {
				return
			}
			client.Write(buf[:n])
		}
	}()
	return listener.Addr().String()
}
