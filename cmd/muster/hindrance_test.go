//go:build full

package main_test

import (
	"net"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestATakenPortHoldsBackOnlyItsOwnVoter(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	taken := f.Config.Addr(0, 3)
	listener, err := net.Listen("tcp", taken)
	must(t, err)
	defer listener.Close()
	up := startDaemon(t, f, "up", "--dir", f.Config.Dir, "--host", fleet.HostOf(taken))
	up.await("g0-s3 waits to start")
	awaitPID(t, f, 0, 4)
	listener.Close()
	awaitPID(t, f, 0, 3)
}

func TestVotersServeThoughTheirLogIsNotRead(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	unread, log, err := os.Pipe()
	must(t, err)
	defer unread.Close()
	defer log.Close()
	size, err := unix.FcntlInt(log.Fd(), unix.F_GETPIPE_SZ, 0)
	must(t, err)
	_, err = log.Write(make([]byte, size))
	must(t, err)
	f.StartWitnesses()
	for _, slot := range "01234" {
		voter := exec.Command(f.Binary, "serve", "--dir", f.Config.Dir, "--group", "0", "--slot", string(slot))
		voter.Stderr = log
		must(t, rig.Spawn(voter))
		defer voter.Wait()
		defer voter.Process.Kill()
	}
	f.MustRun("form")
	writeCanaries(t, f)
}
