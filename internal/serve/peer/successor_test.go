package peer

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/roster"
)

func openBootList(t *testing.T, path, place string) *BootList {
	t.Helper()
	l, err := OpenBootList(path, place)
	must(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func TestABootListShowsOnlyTheDeathsInItsOwnPlace(t *testing.T) {
	path, first, second := filepath.Join(t.TempDir(), "boot list"), roster.BootKey{1}, roster.BootKey{2}
	original := openBootList(t, path, "pod")
	must(t, original.add(first), os.WriteFile(path+"-copy", require.File(t, path), 0o600))
	if _, err := OpenBootList(path, "pod"); err == nil {
		t.Error("[death] a second process has opened the boot list of one that runs")
	}
	if original.hasEnded(first) || openBootList(t, path+"-copy", "another pod").hasEnded(first) {
		t.Error("[death] a process that runs is said to have ended")
	}
	must(t, original.Close(), os.WriteFile(path, append(require.File(t, path), "torn"...), 0o600))
	next := openBootList(t, path, "pod")
	must(t, next.add(second), next.Close())
	if last := openBootList(t, path, "pod"); !last.hasEnded(first) || !last.hasEnded(second) || last.hasEnded(roster.BootKey{3}) {
		t.Error("[death] the third process is wrong about the first two")
	}
}

func TestASilentProcessIsGoneOnlyIfItsOwnPodSaysSo(t *testing.T) {
	f := newFleet(t)
	start := func(slot int, path, place string) *node {
		return startNode(t, f, 0, slot, func(c *Config) { c.BootList = openBootList(t, path, place) })
	}
	// A listener that hangs up shows as little as silence does, and sooner.
	ln, old := listen(t, "127.0.0.1:0")
	go func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			conn.Close()
		}
	}()
	old.Slot, old.Boot = 1, roster.BootKey{1}
	for place, want := range map[string]roster.Presence{"its pod": roster.Gone, "a copy": roster.Unknown} {
		dir := t.TempDir()
		ended := openBootList(t, filepath.Join(dir, "1"), "its pod")
		must(t, ended.add(old.Boot), ended.Close())
		prober, next := start(0, filepath.Join(dir, "0"), "the prober's pod"), start(1, filepath.Join(dir, "1"), place)
		old.Addr = next.self.Addr
		require.Eventually(t, patience, "a link", func() bool {
			next.send(prober.self, "hello")
			return len(prober.messages) > 0
		})
		for _, n := range []*node{prober, next} {
			n.do(func() { n.Probe(old) })
			if got := <-n.verdicts; got != want {
				t.Errorf("[death] with the next process in %s, slot %d finds the last one %v", place, n.self.Slot, got)
			}
		}
	}
}

func TestABootListNeedsAPlaceOfItsOwn(t *testing.T) {
	for _, place := range []string{"", "$(POD_UID)@10.0.0.1", "7f3a@$(NODE_IP)"} {
		if _, err := OpenBootList(t.TempDir()+"/boot-list", place); err == nil {
			t.Errorf("%q was taken for a place", place)
		}
	}
}
