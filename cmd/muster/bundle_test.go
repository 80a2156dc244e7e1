//go:build full

package main_test

import (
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
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/witness"
)

// copyFolder makes another operator's folder.
func (h *hosts) copyFolder() *fleet.Config {
	dir := filepath.Join(h.EmptyDir(), "fleet")
	must(h.t, exec.Command("cp", "-a", h.Config.Dir, dir).Run())
	config, err := fleet.Load(dir)
	must(h.t, err)
	return config
}

// start starts a host again, with nothing but its folder.
func (h *hosts) start(i int) { h.ups[i] = startDaemon(h.t, h.Fleet, "up", "--dir", h.dirs[i]) }

func (h *hosts) awaitHealth() { h.MustRun("status", "--wait", h.Patience.String()) }

// signUser adds a user to a folder's bundle, and tells no host.
func signUser(t *testing.T, folder *fleet.Config, name string) {
	must(t, folder.ChangeUsers(t.Context(), "user add "+name, func(l *users.List) error {
		l.Add(users.User{Name: name, Role: "read", Hashes: []users.Hash{users.HashOf(name)}})
		return nil
	}))
}

func TestAHostThatWasAwayThroughAWholeRotationCatchesUpByItself(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	h.ups[0].stop(syscall.SIGTERM)
	wantText(t, h.MustRun("user", "add", "smf", "--role", "write"), "4 of 5 hosts", "not 127.0.0.2: nothing is running")
	mustFail(t, h.Fleet, "--unchecked", "rotate", "authority", "begin")
	for _, step := range []string{"begin", "switch", "finish"} {
		h.MustRun("rotate", "authority", step, "--unchecked")
	}
	h.start(0)
	h.awaitHealth()
	h.MustRun("user", "list")
	h.MustRun("rotate", "certificates") // which checks every voter's credentials
}

func TestTheFleetRestartsAfterAPowerCutWithNoOperatorAndEvenWithNoBundle(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	load := &counter{options: h.as("smf", h.user("add", "smf", "--role", "write")), patience: h.Patience}
	load.use(t, load.options)
	for _, up := range h.ups {
		must(t, up.Process.Signal(syscall.SIGSTOP))
	}
	var voters [fleet.Slots]int
	for slot := range voters {
		voters[slot] = awaitPID(t, h.Fleet, 0, slot)
	}
	for _, pid := range voters {
		must(t, syscall.Kill(pid, syscall.SIGKILL))
	}
	must(t, os.RemoveAll(h.Config.Dir))
	for i, up := range h.ups {
		up.stop(syscall.SIGKILL)
		must(t, os.Truncate(filepath.Join(h.dirs[i], "bundle"), 1000))
		h.start(i)
	}
	h.MustRun("status", "--dir", h.dirs[0], "--wait", h.Patience.String())
	load.use(t, load.options)
}

func TestPullRebuildsAFolderFromItsKeysAndNeverGoesBackward(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	h.ups[0].stop(syscall.SIGTERM)
	h.MustRun("user", "add", "smf", "--role", "write")
	release := withhold(t, h.dirs[0])
	var behind string // the group's voter comes last
	for _, v := range h.Config.VotersOn("127.0.0.2") {
		behind = h.Config.Addr(v.Group, v.Slot)
		startDaemon(t, h.Fleet, append([]string{"serve", "--dir", h.dirs[0], "--slot", strconv.Itoa(v.Slot)}, strings.Fields(witness.GroupFlag(v.Group))...)...)
	}
	awaitStatus(h.Fleet, "2 voters, on 127.0.0.2, are behind version 3")
	wantText(t, h.MustRun("pull", "--from", behind), "is behind this folder", "version 3")

	keys := filepath.Join(h.Root, "keys")
	must(t, os.Rename(filepath.Join(h.Config.Dir, "operator"), keys), os.RemoveAll(h.Config.Dir))
	mustFail(t, h.Fleet, "needs the operator's keys", "pull", "--from", behind)
	must(t, os.CopyFS(filepath.Join(h.Config.Dir, "operator"), os.DirFS(keys)))
	mustFail(t, h.Fleet, "--from", "pull")
	wantText(t, h.MustRun("pull", "--from", behind), "version 3")
	release()
	h.user("remove", "smf")
	h.MustRun("host", "add", "127.0.0.2")
	h.dial(h.clientOptions())
	h.awaitHealth()
}

func TestAnOldFolderCatchesUpBeforeItChangesAnything(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	h.user("add", "dismissed", "--role", "write")
	old := h.copyFolder()
	h.user("remove", "dismissed")
	wantText(t, h.MustRun("status", "--dir", old.Dir), "ahead of this folder")
	h.user("add", "smf", "--role", "write", "--dir", old.Dir)
	if list := h.MustRun("user", "list", "--dir", old.Dir); strings.Contains(list, "dismissed") {
		t.Error(list)
	}
}

func TestStatusReportsASplitAndApplyEndsIt(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	other := h.copyFolder()
	signUser(t, h.Config, "amf")
	signUser(t, other, "smf")
	signalAll := func(signal syscall.Signal) {
		for _, up := range h.ups {
			must(t, up.Process.Signal(signal))
		}
	}
	release := withhold(t, h.dirs...)
	signalAll(syscall.SIGSTOP) // so that no host fetches one side before it has been given the other
	h.Await("none can take the lock", func() error {
		for _, up := range h.ups {
			if !rig.IsFrozen(up.Process.Pid) {
				return errors.New("a host has yet to stop")
			}
		}
		return nil
	})
	release()
	h.deliver(h.Config, h.dirs[:2]...)
	h.deliver(other, h.dirs[2:]...)
	signalAll(syscall.SIGCONT)
	mustFail(t, h.Fleet, "6 voters, on 127.0.0.4", "status", "--wait", "100ms")
	mustFail(t, h.Fleet, "nothing has been changed, since two operators", "user", "remove", "amf")
	wantText(t, h.MustRun("apply", "--dry-run"), "user add smf", "Nothing has been changed")
	wantText(t, h.MustRun("apply"), "5 of 5 hosts")
	h.awaitHealth()
	h.MustRun("pull", "--dir", other.Dir)
	wantText(t, h.MustRun("user", "list", "--dir", other.Dir), "amf", "smf")
}

func TestASettingIsPublishedAndWaitsForARestart(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	text, write := fleetFile(t, h.Fleet)
	write(strings.Replace(text, `roll_call = "auto"`, `roll_call = "by hand"`, 1))
	mustFail(t, h.Fleet, `it must be "auto" or "manual"`, "apply")
	write(strings.Replace(text, `superseded_storage = "refuse"`, `superseded_storage = "rebuild"`, 1))
	wantText(t, h.MustRun("apply", "--dry-run"), `+superseded_storage = "rebuild"`)
	h.user("add", "smf", "--role", "write") // which publishes no edit
	if out := awaitStatus(h.Fleet, "fleet.toml has been edited"); strings.Contains(out, "waiting for a restart") {
		t.Error(out)
	}
	h.MustRun("apply")
	awaitStatus(h.Fleet, "10 voters, on", "waiting for a restart to use a change of superseded_storage")
	h.awaitHealth()
	h.restart(0)
	awaitStatus(h.Fleet, "9 voters, on")
}

func TestARevokedHostIsCutOffAndANewMachineTakesItsName(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	const name = "127.0.0.6"
	h.MustRun("host", "revoke", name)
	wantText(t, h.MustRun("host", "list"), "its key has been revoked")
	addr := h.Config.Addr(0, h.Config.VotersOn(name)[0].Slot)
	h.Await("its voter loses its peers", func() error {
		if out := h.MustRun("status", "--dir", h.dirs[4]); strings.Contains(out, "5 of 5 voters") {
			return fmt.Errorf("%s is serving:\n%s", addr, out)
		}
		return nil
	})
	h.ups[4].stop(syscall.SIGTERM)
	must(t, os.RemoveAll(h.dirs[4]))
	h.MustRun("host", "add", name)
	h.join(name)
	awaitStatus(h.Fleet, "failed: authority;", "Clients still trust the revoked certificates of "+name)
	for _, step := range []string{"begin", "switch", "finish"} {
		h.MustRun("rotate", "authority", step)
	}
	h.awaitHealth()
}

func TestAStolenOperatorKeyIsReplacedWithNoOutage(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	thief := h.stealOperatorKey()
	evil := h.as("evil", h.user("add", "evil", "--role", "write", "--dir", thief.Dir))
	wantText(t, h.MustRun("rotate", "operator", "--stolen"), "user add evil", "5 of 5 hosts")
	mustFail(t, h.Fleet, "do not know the keys", "user", "add", "again", "--role", "write", "--dir", thief.Dir)
	mustFail(t, h.Fleet, "do not know the keys", "pull", "--dir", thief.Dir)
	mustFail(t, h.Fleet, "", "backup", "--dir", thief.Dir, "--to", h.EmptyDir(), "--timeout", "1s")
	h.MustRun("user", "list")
	if _, err := client.Dial(t.Context(), evil); err == nil {
		t.Error("the thief's user still works")
	}
	h.awaitHealth()
}

func TestAFleetOfCopiedFoldersAdoptsABundleWithOneCommand(t *testing.T) {
	t.Parallel()
	h := &hosts{Fleet: rigtest.New(t, rig.Options{}), t: t}
	names, err := fleet.ParseHosts(strings.Fields("127.0.3.1 127.0.3.2 127.0.3.3 127.0.3.4 127.0.3.5"))
	must(t, err, os.RemoveAll(h.Config.Dir))
	h.Config, err = fleet.Init(h.Config.Dir, fleet.Options{Groups: 1, Hosts: names, BasePort: h.Home(0, 0).Port, Unbundled: true})
	must(t, err)
	up := func(i int) *daemon { return startDaemon(t, h.Fleet, "up", "--dir", h.dirs[i], "--host", names[i].Name) }
	for i := range names {
		h.dirs = append(h.dirs, h.copyFolder().Dir)
		must(t, os.RemoveAll(filepath.Join(h.dirs[i], "operator")))
		h.ups = append(h.ups, up(i))
	}
	h.MustRun("form")
	writeCanaries(t, h.Fleet)
	h.ups[4].stop(syscall.SIGTERM)
	before := pids(t, h.Fleet, 0)
	mustFail(t, h.Fleet, "muster apply", "host", "add", "127.0.3.6")
	wantText(t, h.MustRun("apply"), "4 of 5 hosts")
	if now := pids(t, h.Fleet, 0); !slices.Equal(now, before) {
		t.Errorf("the voters were %v, and are %v", before, now)
	}
	up(4).await("fetched version 1")
	h.awaitHealth()
	h.user("add", "smf", "--role", "write")
	readCanaries(t, h.Fleet)
}

func TestAnEditBeforeTheFirstStartIsInTheJoinFiles(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	initOnHosts(t, f, strings.Fields("127.0.4.1 127.0.4.2 127.0.4.3 127.0.4.4 127.0.4.5"))
	text, write := fleetFile(t, f)
	write(strings.Replace(text, `roll_call = "auto"`, `roll_call = "manual"`, 1))
	wantText(t, f.MustRun("apply"), "0 of 5 hosts")
	host := fleet.Folder(f.EmptyDir())
	_, err := host.Join(t.Context(), f.Config.JoinPath("127.0.4.1"), func(string) error { return nil })
	must(t, err)
	wantText(t, string(host.Bundle().File("fleet.toml")), `roll_call = "manual"`)
}

func TestAJoinFileForAnotherMachineOrFolderIsRefused(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	must(t, os.RemoveAll(f.Config.Dir))
	f.MustRun("init", "--groups", "1", "--witnesses-share-hosts", "--hosts", "192.0.2.1,192.0.2.2,192.0.2.3,192.0.2.4,192.0.2.5,192.0.2.6")
	join, empty := f.Config.JoinPath("192.0.2.6"), f.EmptyDir()
	mustFail(t, f, "not an address of this machine", "up", "--dir", empty, "--join", join)
	mustFail(t, f, "is an operator's folder", "up", "--join", join)
	must(t, os.Truncate(join, 2000))
	mustFail(t, f, "cut short", "up", "--dir", empty, "--join", join)
	mustFail(t, f, "--join", "up", "--dir", empty)
}

func TestAHostWhoseBundleIsDeletedDoesNotGoBackToItsJoinFile(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	h.user("add", "dismissed", "--role", "write")
	h.MustRun("host", "add", "127.0.0.2") // which writes a join file that has the user
	h.user("remove", "dismissed")
	for _, up := range h.ups {
		up.stop(syscall.SIGTERM)
	}
	must(t, os.Remove(filepath.Join(h.dirs[0], "bundle")))
	startDaemon(t, h.Fleet, "up", "--dir", h.dirs[0], "--join", h.Config.JoinPath("127.0.0.2")).await("Ctrl-C")
	list, err := fleet.Folder(h.dirs[0]).Users()
	if must(t, err); len(list.Users) > 0 {
		t.Error("the removed user is back")
	}
	for i := 1; i < len(h.dirs); i++ {
		h.start(i)
	}
	h.awaitHealth()
	h.Await("another host supplies the bundle", func() error {
		_, err := os.Stat(filepath.Join(h.dirs[0], "bundle"))
		return err
	})
}

func TestAHostWithAFullDiskStillTakesChanges(t *testing.T) {
	t.Parallel()
	const name = "127.0.0.2"
	h := startHosts(t)
	small, dir := *h.Fleet, h.EmptyDir()
	small.Binary = rigtest.Need(t, "unshare", "util-linux")
	mount := "mount -t tmpfs -o size=64m small " + dir
	if out, err := exec.Command(small.Binary, "-Urm", "sh", "-c", mount).CombinedOutput(); err != nil {
		rigtest.Skip(t, fmt.Errorf("cannot mount a small disk (%w %s): allow unprivileged user namespaces", err, out))
	}
	h.ups[0].stop(syscall.SIGTERM)
	up := startDaemon(t, &small, "-Urm", "sh", "-c", mount+` && exec "$@"`, "sh",
		h.Binary, "up", "--dir", dir, "--join", h.Config.JoinPath(name))
	h.awaitHealth()
	for i, change := range []string{"user add smf --role write", "rotate certificates", "user remove smf"} {
		filler := fmt.Sprintf("/proc/%d/root%s/filler%d", up.Process.Pid, dir, i)
		if err := os.WriteFile(filler, make([]byte, 64<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("filling the disk: %v", err)
		}
		words := strings.Fields(change)
		wantText(t, h.MustRun(words[0], words[1:]...), "5 of 5 hosts")
	}
	h.MustRun("user", "list") // which fails unless every voter has the same users
}

func TestAnEditOfEveryPortMustBeForcedAndThenReachesEveryHost(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	load := &counter{options: h.clientOptions(), patience: h.Patience}
	load.use(t, load.options)
	text, write := fleetFile(t, h.Fleet)
	port := h.Elsewhere(h.Home(0, 0)).Port
	for _, addr := range h.Config.Voters[0] {
		text = strings.Replace(text, addr, fleet.JoinAddr(fleet.HostOf(addr), port), 1)
	}
	write(text)
	wantText(t, h.MustRun("rotate", "hints"), "5 of 5 hosts") // which publishes no edit
	mustFail(t, h.Fleet, "5 voters of group 0 would change addresses", "apply")
	wantText(t, h.MustRun("apply", "--force"), "5 of 5 hosts")
	for i, up := range h.ups {
		up.stop(syscall.SIGTERM)
		h.start(i)
	}
	h.awaitHealth()
	var err error
	h.Config, err = fleet.Load(h.Config.Dir)
	must(t, err)
	load.options = h.clientOptions()
	load.use(t, load.options)
}
