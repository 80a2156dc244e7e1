//go:build full

package main_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/bundles"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/upkeep"
)

// These tests run commands from a folder that does not match the fleet, or on a fleet that is not as the operator thinks.

// startOpenSite is like startSite for five hosts in no zones, with no TLS or password. It forms nothing.
func startOpenSite(t *testing.T, groups int) *site {
	if testing.Short() {
		t.Skip("it runs several hosts")
	}
	t.Parallel()
	s := &site{Fleet: rigtest.New(t, rig.Options{Groups: groups}), t: t, ups: map[string]*daemon{}}
	initOnHosts(t, s.Fleet, firstHosts(5))
	for _, host := range firstHosts(5) {
		s.join(host)
	}
	return s
}

func formOpenSite(t *testing.T, groups int) *site {
	s := startOpenSite(t, groups)
	s.MustRun("form")
	s.settle()
	return s
}

func firstHosts(n int) (names []string) {
	for i := range n {
		names = append(names, hostName(i))
	}
	return names
}

// addOpen adds a host that is in no zone, and starts it.
func (s *site) addOpen(n int) string {
	s.host("add", hostName(n))
	s.join(hostName(n))
	s.ups[hostName(n)].await("Ctrl-C")
	return hostName(n)
}

// colleague returns a copy of the operator's folder as it is now.
func (s *site) colleague() string {
	dir := filepath.Join(s.EmptyDir(), "colleague")
	must(s.t, os.CopyFS(dir, os.DirFS(s.Config.Dir)))
	return dir
}

// cutPower kills every host, and waits until no voter is left.
func (s *site) cutPower() {
	for _, up := range s.ups {
		if up.ProcessState == nil {
			up.stop(syscall.SIGKILL)
		}
	}
	s.Await("every voter has ended", func() error {
		for _, addrs := range s.reload().AddrsByHost() {
			for _, addr := range addrs {
				if listens(addr) {
					return fmt.Errorf("%s still runs", addr)
				}
			}
		}
		return nil
	})
}

func (s *site) wantKey(host string) {
	s.t.Helper()
	if slices.Contains(s.reload().RevokedHosts(), host) {
		s.t.Fatalf("%s has been revoked", host)
	}
}

func TestNoCommandPlansFromOrPublishesAnEditThatWasNotApplied(t *testing.T) {
	s := formOpenSite(t, 1)
	earlier, write := fleetFile(t, s.Fleet)
	added := s.addOpen(5)
	s.MustRun("rebalance", "--move", "g0-s0", "--to", added)
	latest, _ := fleetFile(t, s.Fleet)
	write(earlier)
	for _, command := range []string{"host remove " + added, "resize --groups 2", "rebalance", "restart"} {
		words := strings.Fields(command)
		mustFail(t, s.Fleet, "has an edit that the fleet lacks", words[0], words[1:]...)
	}
	s.wantKey(added)
	write("# A comment is no edit.\n" + latest)
	s.MustRun("resize", "--groups", "2")
}

func TestAHostIsNotRevokedWhileAVoterIsSeatedOnIt(t *testing.T) {
	s := formOpenSite(t, 1)
	// A second process for slot 0 runs on the host of slot 1, where fleet.toml does not put it.
	home, host := s.Config.Addr(0, 0), fleet.HostOf(s.Config.Addr(0, 1))
	s.addOpen(5)
	port := s.Beside(s.Home(0, 0)).Port
	startDaemon(t, s.Fleet, "serve", "--dir", s.Config.Dir, "--group", "0", "--slot", "0",
		"--host", host, "--port", strconv.Itoa(port), "--data", s.EmptyDir())
	s.Await("the replacement", func() error {
		_, err := s.Run("replace", "--group", "0", "--slot", "0", "--with", fleet.JoinAddr(host, port))
		return err
	})
	s.MustRun("status", "--wait", s.Patience.String(), "--only", "voters")
	mustFail(t, s.Fleet, "g0-s0 is seated at "+host, "host", "remove", host)
	s.wantKey(host)
	s.MustRun("replace", "--group", "0", "--slot", "0", "--with", home)
	s.MustRun("status", "--wait", s.Patience.String(), "--only", "voters")
	s.host("remove", host)
}

func TestAHostIsNotRevokedWhileARetiredGroupHasSessions(t *testing.T) {
	s := formOpenSite(t, 2)
	s.addOpen(5)
	retireUnemptied(t, s.reload())
	if _, missed := bundles.NewExchange(s.reload(), "").Spread(t.Context()); len(missed) > 0 {
		t.Fatal(missed)
	}
	mustFail(t, s.Fleet, "a retired group may have sessions", "host", "remove", hostName(0))
	s.wantKey(hostName(0))
}

func TestAHostThatAnswersIsNotGoneThoughItsGroupIsDown(t *testing.T) {
	s := formOpenSite(t, 1)
	s.addOpen(5)
	s.cutPower()
	for _, host := range firstHosts(6)[1:] {
		s.start(host)
	}
	s.Await("the other hosts are back", func() error {
		if running := status(t, s.Fleet).Totals.VotersRunning; running < 4 {
			return fmt.Errorf("%d voters run", running)
		}
		return nil
	})
	mustFail(t, s.Fleet, hostName(1)+" is not gone", "host", "remove", hostName(1), "--gone")
	s.wantKey(hostName(1))
}

func TestFormFromAnOldFolderDoesNotStartAFormedFleetAfresh(t *testing.T) {
	s := startOpenSite(t, 2)
	old := s.colleague()
	s.MustRun("form")
	s.cutPower()
	for _, host := range firstHosts(5) {
		must(t, os.RemoveAll(filepath.Join(s.dir(host), "data")))
	}
	// The command finds no host to catch up with, and meets the voters only later.
	form := startDaemon(t, s.Fleet, "form", "--dir", old)
	form.await("0 of 10")
	for _, host := range firstHosts(5) {
		s.start(host)
	}
	if err := form.Wait(); err == nil {
		t.Fatalf("form succeeded:\n%s", form.await(""))
	}
	mustFail(t, s.Fleet, "a group is formed only once", "form", "--dir", old)
}

// rolledBackPastAGrow returns a fleet of one group with canaries. It has had two, and all but the directories
// of group 1 have been put back. moveData takes those away, or brings them back.
// With retired, it has been put back to a time when that group had been retired.
func rolledBackPastAGrow(t *testing.T, retired bool) *site {
	s := formOpenSite(t, 1)
	writeCanaries(t, s.Fleet)
	if retired {
		s.MustRun("resize", "--groups", "2")
		s.MustRun("resize", "--groups", "1", "--linger", "0s")
	}
	s.cutPower()
	snapshot, aside := s.EmptyDir(), s.EmptyDir()
	folders := []string{s.Config.Dir}
	for _, host := range firstHosts(5) {
		folders = append(folders, s.dir(host))
	}
	startAll := func() {
		for _, host := range firstHosts(5) {
			s.start(host)
		}
		s.settle()
	}
	for _, dir := range folders {
		must(t, os.CopyFS(filepath.Join(snapshot, filepath.Base(dir)), os.DirFS(dir)))
	}
	startAll()
	s.MustRun("resize", "--groups", "2")
	_, err := client.Bytes(rigtest.Dial(t, client.Options{Addrs: s.Config.Voters[0]})).Create(t.Context(), "{a}of the lost time", "smf", nil)
	must(t, err)
	s.cutPower()

	// Everything goes back to the snapshot, but for the directories of group 1.
	grown := s.reload()
	dataOf := func(slot int) string {
		return fleet.Folder(s.dir(fleet.HostOf(grown.Addr(1, slot)))).DataDir(1, slot)
	}
	moveData := func(away bool) {
		for slot := range fleet.Slots {
			from, to := filepath.Join(aside, fmt.Sprint(slot)), dataOf(slot)
			if away {
				from, to = to, from
			}
			must(t, os.RemoveAll(to), os.Rename(from, to))
		}
	}
	moveData(true)
	for _, dir := range folders {
		must(t, os.RemoveAll(dir), os.Rename(filepath.Join(snapshot, filepath.Base(dir)), dir))
	}
	moveData(false)
	s.reload()
	startAll()
	return s
}

// growWithoutTheLostTime insists that a grow keeps every canary, and brings back no other session.
func (s *site) growWithoutTheLostTime() {
	s.t.Helper()
	s.MustRun("resize", "--groups", "2")
	s.settle()
	awaitStatus(s.Fleet, fmt.Sprintf("10 of 10 voters, %d sessions", canaries))
	readCanaries(s.t, s.Fleet)
}

func TestAGroupThatIsAheadOfTheFleetIsAddedWithoutItsSessions(t *testing.T) {
	s := rolledBackPastAGrow(t, false)
	s.growWithoutTheLostTime()
}

func TestARetiredGroupIsAddedWithoutTheSessionsOfItsLaterDisks(t *testing.T) {
	s := rolledBackPastAGrow(t, true)
	s.growWithoutTheLostTime()
}

func TestRestartFromAFolderThatHasMissedAResizeSeesTheNewGroup(t *testing.T) {
	s := formOpenSite(t, 1)
	old := s.colleague()
	added := s.addOpen(5)
	s.MustRun("resize", "--groups", "2", "--hosts", strings.Join(append(firstHosts(4), added), ","))
	s.ups[added].stop(syscall.SIGTERM)
	mustFail(t, s.Fleet, "group 1 is not whole", "restart", "--dir", old, "--watch", "0s")
}

func TestAResizeThatDiedBeforeItSentItsFilesIsFinishedByRunningItAgain(t *testing.T) {
	s := formOpenSite(t, 1)
	next, err := s.reload().Resized(s.Config.Extend(2, s.Config.Hosts()), nil)
	must(t, err)
	must(t, s.Config.Become(next))
	s.MustRun("resize", "--groups", "2", "--timeout", s.Patience.String())
}

func TestADeadHostIsRemovedAfterAPowerCutInTheMiddleOfAMove(t *testing.T) {
	for _, seated := range []bool{true, false} {
		t.Run(fmt.Sprint("seated=", seated), func(t *testing.T) {
			s := formOpenSite(t, 1)
			writeCanaries(t, s.Fleet)
			dead, to := fleet.HostOf(s.Config.Addr(0, 1)), hostName(5)
			s.host("add", to)
			move := startDaemon(t, s.Fleet, "rebalance", "--dir", s.Config.Dir, "--move", "g0-s0", "--to", to)
			move.await("nothing answers at " + to)
			move.stop(syscall.SIGKILL)
			s.join(to)
			home, second := s.Config.Addr(0, 0), s.reload().SecondHome(fleet.Voter{})
			s.Await("the standby", func() error { return rig.Says(s.MustRun("status", "--json"), "stands by") })
			if seated {
				s.MustRun("replace", "--group", "0", "--slot", "0", "--with", second)
				s.MustRun("status", "--wait", s.Patience.String(), "--only", "voters")
				home = second
			}
			s.cutPower()
			for _, host := range firstHosts(6) {
				if host != dead {
					s.start(host)
				}
			}
			s.Await("the hosts are back", func() error {
				r := status(t, s.Fleet)
				if w, running := r.Witnesses[0], len(r.Groups[0].Running()); w.Health != "latched" || running < fleet.Slots {
					return fmt.Errorf("the witness is %s, and the group has %d processes", w.Health, running)
				}
				return nil
			})
			s.Await("the removal", func() error { // which says to run it again if the group is slow to restart
				_, err := s.Run("host", "remove", dead, "--gone", "--timeout", s.Patience.String())
				return err
			})
			s.settle()
			readCanaries(t, s.Fleet)
			if now := s.reload().Addr(0, 0); now != home {
				t.Errorf("slot 0 was seated at %s, and its home is now %s", home, now)
			}
		})
	}
}

func TestARemovedHostThatBootsAgainStandsForNoSlot(t *testing.T) {
	s := formOpenSite(t, 1)
	removed, spare := fleet.HostOf(s.Config.Addr(0, 0)), s.addOpen(5)
	old := s.colleague()
	s.ups[removed].stop(syscall.SIGTERM)
	s.host("remove", removed, "--gone")
	s.cutPower()
	s.start(removed)
	// A voter on an old snapshot would lead a command to that address. Here an old fleet.toml does.
	_, write := fleetFile(t, s.Fleet)
	write(string(require.File(t, old, "fleet.toml")))
	awaitStatus(s.Fleet, "its host has been removed or revoked", "Switch "+removed+" off")
	if p := status(t, s.Fleet).Groups[0].Slots[0]; p.Condition != "down" {
		t.Errorf("slot 0 has moved to %s, and the process at %s stands for it", spare, p.Addr)
	}
}

func TestAChangeOfKeysFromAnOldFolderDoesNotTakeTheFleetBack(t *testing.T) {
	s := formOpenSite(t, 1)
	s.MustRun("user", "add", "leaver", "--role", "write")
	old := s.colleague()
	s.MustRun("user", "remove", "leaver")
	s.cutPower()
	mustFail(t, s.Fleet, "only 0 of 5 hosts answered", "rotate", "operator", "--dir", old)
	mustFail(t, s.Fleet, "only 0 of 5 hosts answered", "rotate", "authority", "begin", "--unchecked", "--dir", old)
	s.MustRun("rotate", "operator", "--offline", "--unchecked", "--dir", old)
	for _, host := range firstHosts(5) {
		s.start(host)
	}
	s.settle()
	mustFail(t, s.Fleet, `would undo "user remove leaver"`, "apply", "--dir", old)
	mustFail(t, s.Fleet, `would undo "user remove leaver"`, "rotate", "operator", "--dir", old)
	mustFail(t, s.Fleet, `would undo "user remove leaver"`, "restart", "--dir", old)
	wantGone := func(dir string) {
		if list := s.MustRun("user", "list", "--dir", dir); strings.Contains(list, "leaver") {
			t.Fatal(list)
		}
	}
	wantGone(s.Config.Dir)

	// The way out that the message gives.
	must(t, os.Remove(fleet.Folder(old).BundlePath()))
	s.MustRun("pull", "--dir", old, "--from", s.Config.Addr(0, 0))
	s.MustRun("rotate", "operator", "--dir", old)
	wantGone(old)
}

func TestOnlyOneOfTwoOperatorsBeginsToRotateTheAuthority(t *testing.T) {
	s := formOpenSite(t, 1)
	folders := []string{s.colleague(), s.colleague()}
	errs := make([]error, len(folders))
	var both sync.WaitGroup
	for i, dir := range folders {
		both.Go(func() { _, errs[i] = s.Run("rotate", "authority", "begin", "--unchecked", "--dir", dir) })
	}
	both.Wait()
	winner := slices.Index(errs, nil)
	if winner < 0 || errs[1-winner] == nil {
		t.Fatalf("the two commands ended with %v", errs)
	}
	s.MustRun("rotate", "authority", "switch", "--dir", folders[winner])
}

func TestARestartWaitsWhileAnotherOperatorHasTheTurn(t *testing.T) {
	s := formOpenSite(t, 1)
	before, other := s.started(0), &moves.Mover{Client: admin.NewClient(s.Config), Patience: s.Patience, Say: t.Logf}
	var restart *daemon
	must(t, upkeep.InTurn(t.Context(), other, func(turn context.Context) error {
		restart = startDaemon(t, s.Fleet, "restart", "--dir", s.Config.Dir, hostName(0))
		restart.await("waiting for the turn")
		if s.restartedSince(before, 0) > 0 && turn.Err() == nil {
			t.Error("a host has been restarted out of turn")
		}
		return nil
	}))
	restart.await("Done.")
	must(t, restart.Wait())
}

func TestTheAuthorityIsFinishedFromASecondFolderOrNotAtAll(t *testing.T) {
	s := formOpenSite(t, 1)
	second := s.colleague()
	s.MustRun("rotate", "authority", "begin")
	s.MustRun("rotate", "authority", "switch")
	awaitStatus(s.Fleet, "A rotation of the authority is unfinished")
	mustFail(t, s.Fleet, "still trusts the old authority", "rotate", "authority", "finish", "--unchecked", "--dir", second)
	key := require.File(t, s.Config.Dir, "operator", "authority.pem")
	must(t, os.WriteFile(filepath.Join(second, "operator", "authority.pem"), key, 0o600))
	s.MustRun("rotate", "authority", "finish", "--unchecked", "--dir", second)
	if trusted := fleet.Folder(s.dir(hostName(0))).Authorities(); len(trusted) != 1 {
		t.Errorf("a host trusts %d authorities", len(trusted))
	}
	s.MustRun("rotate", "authority", "finish") // which only tidies the first folder
}

func TestNoVoterIssuesTokensOfAKeyThatAServingHostLacks(t *testing.T) {
	s := formOpenSite(t, 1)
	key := func() string { return string(require.File(t, s.dir(hostName(1)), "credentials", "hints.key")) }
	before, behind := key(), s.ups[hostName(0)].Process
	// A host can take no bundle while a directory is in the place of its lock.
	lock := filepath.Join(s.dir(hostName(0)), "lock.bundle")
	must(t, behind.Signal(syscall.SIGSTOP))
	defer behind.Signal(syscall.SIGCONT)
	must(t, os.Remove(lock), os.Mkdir(lock, 0o700))
	mustFail(t, s.Fleet, "hints.key has not been renewed", "rotate", "hints")
	if key() != before {
		t.Fatal("the other hosts use the new key")
	}
	must(t, os.Remove(lock), behind.Signal(syscall.SIGCONT))
	s.MustRun("rotate", "hints")
	if key() == before {
		t.Error("the key is as it was")
	}
}

func listens(addr string) bool {
	conn, err := net.Dial("tcp", fleet.HTTPAddr(addr))
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func TestARotationNeitherUndoesAColleaguesChangeNorPassesAnOldSecretForNew(t *testing.T) {
	s := formOpenSite(t, 1)
	old := s.colleague()
	s.MustRun("user", "add", "smf", "--role", "write")
	mustFail(t, s.Fleet, "run `muster pull` first", "rotate", "operator", "--dir", old)
	wantText(t, s.MustRun("user", "list"), "smf")
	for _, what := range []string{"password", "authority"} {
		s.MustRun("rotate", what, "begin", "--unchecked")
		wantText(t, s.MustRun("rotate", what, "begin", "--unchecked"), "no new secret has been made")
		mustFail(t, s.Fleet, "had begun already", "rotate", what, "begin", "--unchecked", "--stolen")
	}
}

func TestCommandsReachVotersThatStillDemandWhatFleetTomlHasTurnedOff(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs several hosts")
	}
	t.Parallel()
	s := startSite(t, 1, 5)
	lax := *s.Config
	lax.ClientTLS, lax.ClientPassword = "off", "off"
	client := admin.NewClient(&lax)
	defer client.Close()
	must(t, client.Fetch(t.Context(), s.Patience, lax.Voters[0][0], adminapi.StatusPath, nil))
}

func TestAShrinkThatWasNeverSentRetiresNoGroupThatIsInUse(t *testing.T) {
	s := formOpenSite(t, 2)
	for _, command := range [][]string{{"move", "--finish"}, {"apply"}, {"rotate", "operator"}} {
		retireUnemptied(t, s.reload())
		s.MustRun(command[0], command[1:]...)
		if s.reload().Groups != 2 {
			t.Fatalf("%v has sent the shrink", command)
		}
	}
}

func TestAShrinkThatWasNeverSentStaysUnsentWhileTheWitnessesAreSilent(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	other, err := fleet.Load(f.copyFolder())
	must(t, err)
	retireUnemptied(t, other)
	rig.Kill(slices.Concat(f.Witnesses...)...)
	f.MustRun("apply", "--dir", other.Dir)
	if f.Reload(); f.Config.Groups != 2 {
		t.Error("the shrink has been sent")
	}
}
