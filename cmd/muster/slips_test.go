//go:build full

package main_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/client"
)

func TestAFolderFromBeforeANewAuthorityDoesNotSayThatTheFleetIsDown(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	old := h.copyFolder()
	for _, step := range []string{"begin", "switch", "finish"} {
		h.MustRun("rotate", "authority", step)
	}
	out, _ := h.Run("status", "--dir", old.Dir, "--json")
	wantText(t, out, "Cannot tell whether the fleet serves", "copy that one's operator/ here")
	must(t, os.Rename(filepath.Join(old.Dir, "operator"), filepath.Join(old.Dir, "old keys")))
	must(t, os.CopyFS(filepath.Join(old.Dir, "operator"), os.DirFS(filepath.Join(h.Config.Dir, "operator"))))
	h.MustRun("pull", "--dir", old.Dir)
	h.MustRun("status", "--dir", old.Dir, "--wait", h.Patience.String())
}

func TestAnOperatorsSlipsAreNamed(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	mustFail(t, h.Fleet, "is the folder of the host 127.0.0.2", "apply", "--dir", h.dirs[0])
	mustFail(t, h.Fleet, "leave out --host", "up", "--dir", h.dirs[0], "--host", "127.0.0.3")

	store := client.JSON[string](h.dial(h.clientOptions()))
	for _, key := range strings.Fields("a b c d e f g h i j k l m n o p q r s t") {
		_, err := store.Create(t.Context(), key, "test", strings.Repeat("x", 60<<10))
		must(t, err)
	}
	text, write := fleetFile(t, h.Fleet)
	write(strings.Replace(text, "max_store_mib = 2048", "max_store_mib = 1", 1))
	mustFail(t, h.Fleet, "raise max_store_mib, or pass --force", "apply")
	write(text)

	h.ups[0].stop(syscall.SIGTERM)
	awaitStatus(h.Fleet, "Start `muster up` on 127.0.0.2", "127.0.0.2 --gone")

	must(t, os.Remove(filepath.Join(h.Config.Dir, "fleet.toml")))
	mustFail(t, h.Fleet, "muster pull", "status")
	mustFail(t, h.Fleet, "has a fleet's keys", "init", "--groups", "1")
	h.MustRun("pull")
}

func TestAFolderFromBeforeAResizeAdvisesOnlyAPull(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	old := h.copyFolder()
	h.MustRun("resize", "--groups", fmt.Sprint(old.Groups+1))
	out := h.MustRun("status", "--dir", old.Dir)
	wantText(t, out, "No group of this fleet.toml serves", "This folder is out of date")
	if strings.Contains(out, "muster move") || strings.Contains(out, "muster apply") {
		t.Errorf("an old folder prescribes for a healthy fleet:\n%s", out)
	}
}
