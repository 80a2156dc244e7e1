//go:build full

package main_test

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/store/keyspace"
)

// These tests are about a repair of aliases that waits for another group. A session of group 1 has an alias of group 0.
var carrierInGroup1, aliasInGroup0 = nameIn(keyspace.Even(2), 1), nameIn(keyspace.Even(2), 0)

// newStalledRepair starts the recover of group 0, which has lost its disks.
// Group 1 answers the operator and has no room for a client, so the repair begins, and then waits for it.
func newStalledRepair(t *testing.T, timeout string) (*movingFleet, *daemon) {
	if testing.Short() {
		t.Skip("it waits for a repair to stall")
	}
	f := newMovingFleet(t, rig.Options{Groups: 2})
	c := rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[1]})
	_, err := client.Bytes(c).Create(t.Context(), carrierInGroup1, "smf", nil, client.Alias(aliasInGroup0))
	must(t, cmp.Or(err, c.Close()))
	return f, stallARepair(t, f, timeout)
}

func stallARepair(t *testing.T, f *movingFleet, timeout string) *daemon {
	f.Wrapper = []string{"sh", "-c", `exec "$@" --max-clients 1`, "sh"}
	f.restart(func(*rig.Process) {}, 1)
	f.Wrapper = nil
	f.awaitAll()
	f.latch(0, 5)
	for _, p := range f.voters[1] {
		f.Await("the only connection is taken", func() error { return occupy(t, p.Addr()) })
	}
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	var command *daemon
	f.Await("a plan is confirmed", func() error { // the evidence may still be changing, so soon after the loss
		plan, err := f.Plan(0)
		if err != nil {
			return err
		}
		command = startDaemon(t, f.Fleet, "recover", "--dir", f.Config.Dir, "--group", "0", "--confirm", plan, "--timeout", timeout)
		return command.awaitUnlessOutdated("recovered and serving")
	})
	f.Throughout(2*time.Second, "the repair waits", func() error {
		if out := command.await(""); strings.Contains(out, "Every alias") {
			return fmt.Errorf("it says: %s", out)
		}
		return nil
	})
	return command
}

// occupy keeps a connection to a voter until the test ends.
func occupy(t *testing.T, addr string) error {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		return err
	}
	t.Cleanup(func() { conn.Close() })
	fmt.Fprint(conn, "*1\r\n$4\r\nPING\r\n")
	line, err := bufio.NewReader(conn).ReadString('\n')
	return cmp.Or(err, rig.Says(line, "PONG"))
}

func TestAGroupIsRecoveredWhileAnothersRepairOfAliasesWaitsForIt(t *testing.T) {
	f, first := newStalledRepair(t, "10m")
	f.latch(1, 3)
	f.AwaitState(rig.RecoveryRequired, f.voters[1]...)
	f.Await("the second recover", func() error {
		err := f.Recover(1)
		if err != nil && strings.Contains(err.Error(), "another command is at work") {
			t.Fatal(err)
		}
		return err
	})
	must(t, first.Wait())
	if out := f.MustRun("status"); strings.Contains(out, "--aliases") {
		t.Errorf("a repair is still owed:\n%s\nThe first command said:\n%s", out, first.await(""))
	}
	found, err := client.Bytes(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[1]})).Lookup(t.Context(), aliasInGroup0)
	if err != nil || found.Key != carrierInGroup1 {
		t.Errorf("a look-up finds %q and %v", found.Key, err)
	}
}

func TestARepairOfAliasesThatMakesNoProgressEndsAtTheTimeout(t *testing.T) {
	_, command := newStalledRepair(t, "20s")
	wantText(t, command.await("--group 0 --aliases"), "no progress for 20s")
	must(t, command.Wait())
}

func TestARepairOfAliasesThatWaitsForADeadGroupGivesWay(t *testing.T) {
	f, command := newStalledRepair(t, "10m")
	rig.Kill(f.voters[1]...)
	f.Await("another command has the folder", func() error {
		unlock, err := f.Config.Lock(t.Context(), "restore")
		if err == nil {
			unlock()
		}
		return err
	})
	wantText(t, command.await("--group 0 --aliases"), "giving way")
	must(t, command.Wait())
}

func TestAShrinkEndsThoughItsEmptiedGroupHasLatched(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	shrink := startDaemon(t, f.Fleet, "resize", "--dir", f.Config.Dir, "--groups", "1", "--linger", "1h")
	shrink.await("are empty")
	must(t, shrink.Process.Kill())
	_ = shrink.Wait() // it has been killed
	f.latchAndWait(1, len(f.voters[1]))
	wantText(t, f.MustRun("resize", "--groups", "1", "--linger", "0s"), "Done")
}

// stopARepair returns a fleet in which every group serves, and a repair of aliases has stopped.
func stopARepair(t *testing.T) *rig.Fleet { return stopARepairOfMovingFleet(t).Fleet }

func stopARepairOfMovingFleet(t *testing.T) *movingFleet {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rig.Kill(f.voters[1]...)
	f.latch(0, 5)
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	f.Await("group 0 is recovered", func() error { return f.Recover(0) })
	rig.RestartAll(f.voters[1])
	f.AwaitReady(f.voters[1]...)
	return f
}

// A repair logs in once it has looked at the fleet. Just then another folder adds a group, and gives it some closed hash slots.
func TestARepairOfAliasesTakesInAGroupThatGetsHashSlotsMeanwhile(t *testing.T) {
	f := stopARepairOfMovingFleet(t)
	f.Enlarge(3)
	other := f.copyFolder()
	grow := sync.OnceFunc(func() { f.MustRun("resize", "--groups", "3", "--dir", other) })
	job := recovery.RepairJob{Config: f.Config, Timeout: f.Patience, Out: io.Discard}
	job.Login = func(_ *fleet.Config, o *client.Options) error {
		grow()
		o.Addrs = f.Config.Voters[1]
		return nil
	}
	f.Await("a repair ends", func() error { return job.Run(t.Context(), func() {}) })
	f.MustRun("status", "--wait", f.Patience.String(), "--only", "aliases")
}

func TestTheOperatorsPodResumesARepairOfAliases(t *testing.T) {
	f := stopARepair(t)
	awaitStatus(f, "Commands on aliases are refused")
	pod := startDaemon(t, f, "page", "--dir", f.Config.Dir, "--resume-repairs", "--port", strconv.Itoa(rigtest.Ports(t, 1)))
	pod.await("Every alias is on one session")
	f.MustRun("status", "--wait", f.Patience.String())
}

func TestANewOperatorsPodResumesTheRepairOfTheOneBefore(t *testing.T) {
	f := stopARepair(t)
	must(t, f.Config.ForgetRepairOwed())
	pod := startDaemon(t, f, "page", "--dir", f.Config.Dir, "--resume-repairs", "--port", strconv.Itoa(rigtest.Ports(t, 1)))
	pod.await("Every alias is on one session")
	f.MustRun("status", "--wait", f.Patience.String())
}

func TestOpenBugARepairOfAliasesThatHasStoppedResumesOnlyUnderUp(t *testing.T) {
	f := stopARepair(t)
	time.Sleep(6 * time.Second)
	var status string
	f.Await("status hears every voter", func() error {
		status = f.MustRun("status")
		return rig.Says(status, "10 of 10 voters")
	})
	openbug.Shows(t, strings.Contains(status, "--aliases"), "every group serves, and aliases wait for an operator")
}

// The repair began before group 1 went back, so group 1 is not among its suspects.
func TestARepairTakesNoAliasFromALiveSessionForOneThatAnotherRecoverBringsBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a repair to stall")
	}
	f := newMovingFleet(t, rig.Options{Groups: 3})
	alias, ended, live := nameIn(keyspace.Even(3), 0), nameIn(keyspace.Even(3), 1), nameIn(keyspace.Even(3), 2)
	c := rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[2]})
	stamp, err := client.Bytes(c).Create(t.Context(), ended, "smf", nil, client.Alias(alias))
	must(t, err)
	rollBack := f.snapshot(1)
	_, err = client.Bytes(c).Delete(t.Context(), ended, stamp.Fence)
	must(t, err)
	_, err = client.Bytes(c).Create(t.Context(), live, "smf", nil, client.Alias(alias))
	must(t, cmp.Or(err, c.Close()))
	first := stallARepair(t, f, "10m")

	rollBack()
	f.AwaitState(rig.RecoveryRequired, f.voters[1]...)
	f.recover(1)
	must(t, first.Wait())
	f.RepairAliases(0)
	f.RepairAliases(1)
	found, err := client.Bytes(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[2]})).Lookup(t.Context(), alias)
	if err != nil || found.Key != live {
		t.Errorf("a look-up finds %q and %v, and not %s. The first command said:\n%s", found.Key, err, live, first.await(""))
	}
}

// A repair knows the owners of hash slots as they were when it began.
func TestARepairOfAliasesDoesNotBeginWhileHashSlotsAreBeingMoved(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 1})
	unlock, err := f.Config.Lock(t.Context(), "resize")
	must(t, err)
	defer unlock()
	f.MustFail("another command is at work", "recover", "--group", "0", "--aliases")
}

// The session that comes back brings its reservation with it, and --all makes every hash slot suspect.
func TestARepairOfAllGroupsAfterAKilledRecoverTakesNoAliasFromALiveSession(t *testing.T) {
	if testing.Short() {
		t.Skip("it rolls a group back")
	}
	f := newMovingFleet(t, rig.Options{Groups: 2})
	ended := "{" + aliasInGroup0 + "}ended"
	c := rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[1]})
	stamp, err := client.Bytes(c).Create(t.Context(), ended, "smf", nil, client.Alias(aliasInGroup0))
	must(t, err)
	rollBack := f.snapshot(0)
	_, err = client.Bytes(c).Delete(t.Context(), ended, stamp.Fence)
	must(t, err)
	_, err = client.Bytes(c).Create(t.Context(), carrierInGroup1, "smf", nil, client.Alias(aliasInGroup0))
	must(t, cmp.Or(err, c.Close()))
	f.Await("group 1 would notice a rollback", func() error { return health.AwaitNoted(t.Context(), admin.NewClient(f.Config), 0) })
	rollBack()
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)

	f.recoverWithoutRepair(0)

	var out string
	f.Await("the repair", func() (err error) {
		out, err = f.Run("recover", "--all", "--aliases")
		return err
	})
	found, err := client.Bytes(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[1]})).Lookup(t.Context(), aliasInGroup0)
	if err != nil || found.Key != carrierInGroup1 {
		t.Errorf("a look-up finds %q and %v, and not %s. The repair said:\n%s", found.Key, err, carrierInGroup1, out)
	}
}

// recoverWithoutRepair kills a recover once its group serves.
func (f *movingFleet) recoverWithoutRepair(group int, flags ...string) {
	t := f.t
	unlock, err := f.Config.LockForRepair(t.Context(), "a test", 0)
	must(t, err)
	defer unlock()
	f.Await("the recover is killed before its repair", func() error {
		plan, err := f.Plan(group)
		if err != nil {
			return err
		}
		args := []string{"recover", "--dir", f.Config.Dir, "--group", fmt.Sprint(group), "--confirm", plan}
		for other, voters := range f.voters {
			if !slices.ContainsFunc(voters, (*rig.Process).Running) {
				args = append(args, "--dead", fleet.GroupLabel(other))
			}
		}
		command := startDaemon(t, f.Fleet, append(args, flags...)...)
		if err := command.awaitUnlessOutdated("Waiting for another repair"); err != nil {
			return err
		}
		command.stop(syscall.SIGKILL)
		return nil
	})
}

// awaitUnlessOutdated is await for a recover. It returns an error if that has ended with nothing done,
// because its plan was out of date, its survey ran out of time, or another group had yet to show its log.
func (d *daemon) awaitUnlessOutdated(want string) error {
	var out string
	d.f.Await("it goes on or fails", func() error {
		out = d.await("")
		if rig.Lapsed.MatchString(out) || strings.Contains(out, "may be alive") {
			return nil
		}
		return rig.Says(out, want)
	})
	err := rig.Says(out, want)
	if err != nil {
		_ = d.Wait() // it has failed
	}
	return err
}
