//go:build full

package main_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/client"
	"example.com/muster/client/goredis"
	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/keyspace"
)

func pids(t *testing.T, f *rig.Fleet, group int) (pids []int) {
	for _, p := range wholeStatus(t, f).Groups[group].Slots {
		pids = append(pids, p.PID)
	}
	return pids
}

func TestResizeUnderUp(t *testing.T) {
	t.Parallel()
	f, _ := newUp(t, 4) // which reserves the ports of four groups
	start := func() *daemon {
		up := startDaemon(t, f, "up", "--dir", f.Config.Dir, "--groups", "2", "--base-port", strconv.Itoa(f.Home(0, 0).Port))
		up.await("Ctrl-C stops")
		return up
	}
	resize := func(groups int) {
		wantText(t, f.MustRun("resize", "--groups", strconv.Itoa(groups), "--linger", "0s"), "Done")
		awaitStatus(f, fmt.Sprintf("%d of %[1]d group", groups), fmt.Sprintf("%d of %[1]d voters, %d sessions", 5*groups, canaries))
		readCanaries(t, f)
	}
	up := start()
	writeCanaries(t, f)
	first := pids(t, f, 0)
	wantText(t, f.MustRun("resize", "--groups", "4", "--dry-run"), "add group 3 at "+f.Config.Addr(3, 0), "8192 hash slots", "Nothing has been changed")
	awaitStatus(f, "2 of 2 groups")

	resize(4)
	var retired []int
	for slot := range fleet.Slots {
		retired = append(retired, awaitPID(t, f, 3, slot))
	}
	backup := filepath.Join(f.Root, "backup")
	f.MustRun("backup", "--to", backup)
	resize(1)
	f.Await("the retired voters end", func() error {
		if slices.ContainsFunc(retired, func(pid int) bool { return syscall.Kill(pid, 0) == nil }) {
			return fmt.Errorf("one of %v is running", retired)
		}
		return nil
	})
	mustFail(t, f, "has been retired", "serve", "--group", "3", "--slot", "0")
	if now := pids(t, f, 0); !slices.Equal(now, first) {
		t.Errorf("group 0 was processes %v, and is %v", first, now)
	}
	follow(t, f, f.MustRun("restore", "--from", backup))
	readCanaries(t, f)

	// Group 1 returns on its old disks, group 2 on empty ones, and group 3 on a mixture.
	for _, pattern := range []string{"g2-*", "g3-s[012]"} {
		dirs, _ := filepath.Glob(filepath.Join(f.Config.Dir, "data", pattern))
		for _, dir := range dirs {
			must(t, os.RemoveAll(dir))
		}
	}
	resize(4)
	resize(3)
	up.stop(syscall.SIGKILL)
	start()
	resize(3)
}

// Each host has a folder of its own, without the operator's files.
func TestResizeOnHosts(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	hosts := []string{"127.0.1.1", "127.0.1.2", "127.0.1.3", "127.0.1.4", "127.0.1.5", "127.0.1.6"}
	initOnHosts(t, f, hosts[:5])
	up := func(host string) *daemon {
		return startDaemon(t, f, "up", "--dir", filepath.Join(f.Root, host), "--join", f.Config.JoinPath(host))
	}
	for _, host := range hosts[:5] {
		up(host)
	}
	f.MustRun("form")
	writeCanaries(t, f)
	first := pids(t, f, 0)

	mustFail(t, f, "--allow-crowding", "resize", "--groups", "3", "--hosts", hosts[5])
	config, err := fleet.Load(f.Config.Dir)
	must(t, err)
	all, err := config.NewHosts(hosts)
	must(t, err)
	row := config.Extend(3, all)[2]
	late := hosts[slices.IndexFunc(hosts, func(host string) bool { return !strings.Contains(fmt.Sprint(row), host) })]
	release := withhold(t, filepath.Join(f.Root, late))
	resize := startDaemon(t, f, "resize", "--dir", f.Config.Dir, "--groups", "3", "--hosts", strings.Join(hosts, ","))
	resize.await("--join " + hosts[5])
	added := up(hosts[5])
	resize.await("did not have this folder's fleet.toml")
	if len(admin.OwnersOf(t.Context(), config).Moved()) > 0 {
		t.Error("hash slots moved before every voter knew the new group")
	}
	release()
	resize.await("Done")
	must(t, resize.Wait())
	readCanaries(t, f)
	f.Await("its repeat succeeds", func() error {
		out, err := f.Run("resize", "--groups", "3", "--hosts", strings.Join(hosts, ","))
		return cmp.Or(err, rig.Says(out, "add no group"))
	})
	if out := f.AwaitStatus("15 of 15 voters"); strings.Contains(out, "rollback") {
		t.Errorf("a fleet that has had no upgrade says:\n%s", out)
	}

	f.MustRun("resize", "--groups", "2", "--linger", "0s")
	added.await("0 voters to run here")
	mustFail(t, f, "puts no voter in service on "+hosts[5], "up", "--host", hosts[5])
	readCanaries(t, f)
	if now := pids(t, f, 0); !slices.Equal(now, first) {
		t.Errorf("group 0 was processes %v, and is %v", first, now)
	}
}

func TestResizeRefusesBeforeAnythingIsFrozen(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{MaxStoreMiB: 8}})
	mustFail(t, f, "no voter of this fleet answers", "resize", "--groups", "1")
	voters := f.Boot()
	c := rigtest.Dial(t, client.Options{Addrs: []string{voters[0][0].Addr()}})
	for i := range 80 {
		_, err := client.Bytes(c).Create(t.Context(), fmt.Sprint("ue:", i), "smf", make([]byte, 100<<10))
		must(t, err)
	}
	mustFail(t, f, "too little room", "resize", "--groups", "1")
	mustFail(t, f, "is no hash slot", "move", "--hash-slots", "16384", "--to", "1")
	mustFail(t, f, "there is no group 2", "move", "--key", "ue:1", "--to", "2")
	var scattered []string
	for i := range 1000 {
		scattered = append(scattered, strconv.Itoa(2*i))
	}
	mustFail(t, f, "to fit in a datagram", "move", "--hash-slots", strings.Join(scattered, ","), "--to", "1")

	unlock, err := f.Config.Lock(t.Context(), "resize --groups 9")
	must(t, err)
	mustFail(t, f, "muster resize --groups 9, process", "move", "--hash-slots", "1", "--to", "1")
	unlock()

	voters[1][0].Kill()
	mustFail(t, f, "must be healthy", "move", "--hash-slots", "1", "--to", "1")
	if moved := f.Owners().Moved(); len(moved) > 0 {
		t.Errorf("the records show moves of %v", moved)
	}
	wantText(t, f.MustRun("move", "--hash-slots", "16000-16001", "--to", "0"), "Done") // a source need only serve
}

func TestAResizeThatWaitedForAnotherDoesNotUndoIt(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	f.Boot()
	other := (&movingFleet{Fleet: f, t: t}).copyFolder()
	unlock, err := f.Config.Lock(t.Context(), "resize --groups 2")
	must(t, err)

	second := startDaemon(t, f, "resize", "--dir", f.Config.Dir, "--groups", "1")
	f.Await("the second waits for the lock, or has given up", func() error {
		if !f.Config.LockIsWanted() && second.await("") == "" {
			return errors.New("not yet")
		}
		return nil
	})
	must(t, second.Process.Signal(syscall.SIGSTOP))
	f.MustRun("move", "--dir", other, "--hash-slots", "0", "--to", "1")
	unlock()
	must(t, second.Process.Signal(syscall.SIGCONT))
	if second.Wait() == nil {
		t.Error("the second resize succeeded")
	}
	wantText(t, second.await(""), "muster: another command")
}

func TestAStaleFolderMovesAndRecoversByWhatTheFleetKnows(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	voters := f.Boot()
	stale := (&movingFleet{Fleet: f, t: t}).copyFolder()
	f.MustRun("move", "--hash-slots", "0-4000", "--to", "1")
	wantText(t, f.MustRun("resize", "--groups", "2", "--dry-run", "--dir", stale), "4001 hash slots")

	rig.Kill(voters[0]...)
	f.WipeDisks(voters[0]...)
	rig.RestartAll(voters[0])
	(&movingFleet{Fleet: f}).recover(0, "--dir", stale)
	writeCanaries(t, f)
	wantText(t, f.MustRun("resize", "--groups", "2"), "4001 hash slots") // so group 0 did not take them back
	readCanaries(t, f)
}

func TestAGrowSeatsNoRetiredVoterThatStillRunsElsewhere(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	voters := f.Boot()
	writeCanaries(t, f)
	f.MustRun("resize", "--groups", "1")
	f.Reload()
	rig.Kill(voters[1]...)
	var places []rig.Place
	for _, p := range voters[1] {
		places = append(places, f.Elsewhere(p.Place).On(f.Copy(p.Data)))
	}
	f.WipeDisks(voters[1]...)
	f.Enlarge(2)
	var retired []*rig.Process
	for _, place := range places {
		retired = append(retired, f.Start(place))
	}
	c := admin.NewClient(f.Config)
	defer c.Close()
	f.Await("a survey prefers a retired voter", func() error {
		plan, _, err := c.Survey(t.Context(), c.Look(t.Context(), 1)[0])
		return cmp.Or(err, rig.Says(plan.Slots[0].Process.Addr, retired[0].Addr()))
	})

	grow := startDaemon(t, f, "resize", "--dir", f.Config.Dir, "--groups", "2")
	f.Await("the grow objects or ends", func() error {
		if out := grow.await(""); !strings.Contains(out, "Done") {
			return rig.Says(out, "perhaps from before a shrink: stop it")
		}
		return nil
	})
	rig.Kill(retired...)
	grow.await("Done")
	must(t, grow.Wait())
	readCanaries(t, f)
}

// The source loses its freeze with its disks, so it is the founding that sends the parcel.
func TestAMoveFinishesAfterItsSourceHasLostEverything(t *testing.T) {
	t.Parallel()
	f := &movingFleet{Fleet: rigtest.New(t, rig.Options{Groups: 2}), t: t}
	f.voters = f.Boot()
	rig.Kill(f.voters[1]...)
	f.freeze(keyspace.Even(2), keyspace.Range{Last: 4000})
	f.awaitRecordedFreeze()
	f.latch(0, fleet.Slots)
	rig.RestartAll(f.voters[1])
	f.recover(0)
	writeCanaries(t, f.Fleet)
	wantText(t, f.MustRun("move", "--finish"), "Done")
	if owner := f.Owners().Owner(0); owner != 1 {
		t.Errorf("the records give the hash slots to group %d", owner)
	}
}

// Once every voter has restarted, only the groups' deeds can say where a retired group's hash slots went.
func TestTheMapOutlivesARestartARecoveryAndANewOperatorKey(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 3})
	voters := f.Boot()
	f.MustRun("resize", "--groups", "2", "--linger", "0s")
	rig.Kill(voters[2]...)
	all := slices.Concat(voters[:2]...)
	restart := func(wipe ...*rig.Process) {
		rig.Kill(all...)
		f.WipeDisks(wipe...)
		rig.RestartAll(all)
	}
	expectMap := func() {
		f.AwaitReady(all...)
		want, err := f.Owners().MarshalJSON()
		must(t, err)
		for _, p := range all {
			f.Await("the map", func() error {
				if got, err := f.Get(p.Addr(), adminapi.MapPath); strings.TrimSpace(string(got)) != string(want) {
					return fmt.Errorf("%v has %s, %v", p, got, err)
				}
				return nil
			})
		}
	}
	restart(all[:5]...)
	f.Await("a plan is confirmed", func() error { return f.Recover(0) })
	expectMap()

	scratch := rigtest.New(t, rig.Options{}).Config.Dir
	for _, name := range []string{"operator/operator.key", "credentials/operators.pem"} {
		must(t, os.Rename(filepath.Join(scratch, name), filepath.Join(f.Config.Dir, name)))
	}
	restart()
	f.AwaitReady(all...)
	f.Await("status blames the deeds", func() error {
		if problems := fmt.Sprint(status(t, f).Problems); !strings.Contains(problems, "no present operator has signed") {
			return fmt.Errorf("it has %s", problems)
		}
		return nil
	})
	f.MustRun("move", "--renew")
	expectMap()
}

// A consumer that has stopped keeps the last hash slots of a group from leaving.
func TestAnInterruptedResizeSaysHowToGoOnAndGivesWayToRecover(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	voters := f.Boot()
	writeCanaries(t, f)
	c := rigtest.Dial(t, client.Options{Addrs: []string{voters[0][0].Addr()}})
	must(t, c.Subscribe(t.Context(), "billing"))
	stock := goredis.New(c)
	defer stock.Close()
	f.Await("a key is set", func() error {
		return stock.Do(t.Context(), "SET", "{"+f.Config.Keyspace().Tags()[1]+"}", "v", "PX", 1).Err()
	})

	resize := startDaemon(t, f, "resize", "--dir", f.Config.Dir, "--groups", "1", "--linger", "0s")
	resize.await("let its consumers catch up")
	if out := awaitStatus(f, "Resizing to 1 group", "still to move"); strings.Contains(out, "interrupted") {
		t.Errorf("while it runs, status says:\n%s", out)
	}
	rig.Kill(voters[0][:3]...)
	for _, p := range voters[0][:3] {
		f.Wipe(p.Data)
		f.Start(p.Place)
	}
	resize.await("group 0 needs")
	f.Await("a plan is confirmed", func() error { return f.Recover(0) })
	resize.await("giving way")
	_ = resize.Wait()

	must(t, c.Unsubscribe(t.Context(), "billing"))
	awaitStatus(f, "10 of 10 voters")
	wantText(t, follow(t, f, awaitStatus(f, "A resize to 1 group was interrupted")), "Done")
	readCanaries(t, f)
}

// interruptedFirstGrow returns a fleet of one group that has restarted since a grow published a second, and a second witness.
func interruptedFirstGrow(t *testing.T) *rig.Fleet {
	f, _ := newUp(t, 2) // which reserves the ports of two groups and two witnesses
	up := startDaemon(t, f, "up", "--dir", f.Config.Dir, "--groups", "1", "--base-port", strconv.Itoa(f.Home(0, 0).Port))
	up.await("Ctrl-C stops")
	f.Reload()
	writeCanaries(t, f)
	up.stop(syscall.SIGINT)

	next, err := f.Config.Resized(f.Config.Extend(2, f.Config.Hosts()), nil)
	must(t, err)
	next, err = next.WithEnoughWitnesses(f.Config.Hosts())
	must(t, err)
	must(t, f.Config.Become(next))
	f.Reload()
	f.StartWitnesses()
	f.Await("the group restarts without the new witness", rig.AreReady(f.StartGroup(0)...))
	f.AwaitState(rig.Unformed, slices.Concat(f.StartGroup(1), f.Witnesses[1])...)
	f.Await("the first witness serves", rig.AreReady(f.Witnesses[0]...))
	return f
}

func TestAFirstGrowResumesAfterItsGroupHasRestarted(t *testing.T) {
	t.Parallel()
	f := interruptedFirstGrow(t)
	wantText(t, f.MustRun("resize", "--groups", "2"), "Done")
	readCanaries(t, f)
}

func TestAGrowThatIsTakenBackLeavesNoWitnessUnformed(t *testing.T) {
	t.Parallel()
	f := interruptedFirstGrow(t)
	wantText(t, f.MustRun("resize", "--groups", "1", "--linger", "0s"), "Done")
	f.Reload()
	if f.Config.FormedWitnesses != 0 {
		t.Error("fleet.toml still has formed_witnesses, which the last release cannot read")
	}
	readCanaries(t, f)
}
