package rig

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"example.com/muster/internal/lab/require"
)

func TestReservedPortsNeverOverlap(t *testing.T) {
	const holders, each = 20, 40
	var mu sync.Mutex
	taken := map[int]bool{}
	var all sync.WaitGroup
	for range holders {
		all.Go(func() {
			ports, err := ReservePorts(each)
			if err != nil {
				t.Error(err)
				return
			}
			t.Cleanup(ports.Release)
			mu.Lock()
			defer mu.Unlock()
			for port := ports.First; port < ports.First+each; port++ {
				if taken[port] || port < firstPort || port >= lastPort {
					t.Errorf("port %d was given twice, or is out of range", port)
				}
				taken[port] = true
			}
		})
	}
	all.Wait()
}

func TestABlockWithAPortInUseIsPassedOver(t *testing.T) {
	ports, err := ReservePorts(1)
	require.NoError(t, err)
	first := ports.First
	taken, err := net.Listen("tcp", net.JoinHostPort(loopback, strconv.Itoa(first+7)))
	require.NoError(t, err)
	defer taken.Close()
	ports.Release()
	if ports.extend((first - firstPort) / blockPorts) {
		t.Fatal("reserved a block in which another program listens")
	}
}

func TestALinkedTreeSharesFilesAndACopyDoesNot(t *testing.T) {
	f := New(t, Options{Root: t.TempDir()})
	defer f.Close()
	write := func(dir, text string) {
		f.must(os.MkdirAll(filepath.Join(dir, "sub"), 0o700))
		f.must(os.WriteFile(filepath.Join(dir, "sub", "log"), []byte(text), 0o600))
	}
	expect := func(dir, want string) {
		t.Helper()
		if got, _ := os.ReadFile(filepath.Join(dir, "sub", "log")); string(got) != want {
			t.Errorf("%s holds %q, want %q", dir, got, want)
		}
	}
	original := f.EmptyDir()
	write(original, "old")
	copied, linked := f.Copy(original), f.HardLink(original)
	write(original, "new")
	expect(copied, "old")
	expect(linked, "new")

	f.Swap(original, copied)
	expect(original, "old")
	f.Overwrite(copied, original) // in place, so the link sees it
	expect(linked, "old")
	f.Wipe(copied)
	expect(copied, "")
	expect(linked, "old")
}

func TestThePortsOfAGrowAreReservedBeforehand(t *testing.T) {
	reservedBlocks.Clear()
	f := New(t, Options{Root: t.TempDir()})
	defer f.Close()
	grow := func(groups int) {
		next, err := f.Config.Resized(f.Config.Extend(groups, f.Config.Hosts()), nil)
		f.must(err)
		next, err = next.WithEnoughWitnesses(next.Hosts())
		f.must(err)
		f.must(f.Config.Become(next))
		f.Reload()
	}
	grow(1 + roomForGroups)
	require.NoError(t, f.CheckPorts())

	const tooMany = 3 + roomForGroups // a run is rounded up to whole blocks
	_, err := f.Run("resize", "--groups", strconv.Itoa(tooMany), "--dry-run")
	require.NoError(t, Says(fmt.Sprint(err), "is not reserved"))
	grow(tooMany)
	require.NoError(t, Says(fmt.Sprint(f.CheckPorts()), "is not reserved"))
}
