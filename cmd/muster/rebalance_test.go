//go:build full

package main_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/client"
	"example.com/muster/client/goredis"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/store/writeid"
)

// A site is a fleet whose hosts are loopback addresses in three zones, each with its own folder and binary.
type site struct {
	*rig.Fleet
	t   *testing.T
	ups map[string]*daemon
}

func hostName(n int) string { return fmt.Sprint("127.0.0.", 10+n) }

func withZone(n int) string { return fmt.Sprintf("%s@z%d", hostName(n), n%3) }

func startSite(t *testing.T, groups, hosts int) *site {
	s := joinSite(t, groups, hosts)
	s.MustRun("form")
	s.settle()
	return s
}

// joinSite starts the hosts of a fleet that has yet to be formed.
func joinSite(t *testing.T, groups, hosts int) *site {
	s := &site{Fleet: rigtest.New(t, rig.Options{Groups: groups}), t: t, ups: map[string]*daemon{}}
	var names []string
	for n := range hosts {
		names = append(names, withZone(n))
	}
	initOnHosts(t, s.Fleet, names, "--client-tls", "required", "--client-password", "required")
	for n := range hosts {
		s.join(hostName(n))
	}
	return s
}

func (s *site) reload() *fleet.Config {
	s.Reload()
	return s.Config
}

func (s *site) dir(host string) string { return filepath.Join(s.Root, host) }

func (s *site) program(host string) string { return filepath.Join(s.Root, host+".bin") }

func (s *site) join(host string) {
	must(s.t, os.Symlink(s.Binary, s.program(host)))
	s.start(host, "--join", s.Config.JoinPath(host))
}

func (s *site) start(host string, args ...string) {
	own := &rig.Fleet{}
	own.Binary = s.program(host)
	s.ups[host] = startDaemon(s.t, own, append([]string{"up", "--dir", s.dir(host)}, args...)...)
	s.ups[host].f = s.Fleet
}

func (s *site) add(n int) string {
	s.host("add", withZone(n))
	return hostName(n)
}

func (s *site) host(verb string, args ...string) string {
	s.t.Helper()
	return s.MustRun("host", append([]string{verb}, args...)...)
}

// settle waits until the fleet passes every check, placement among them.
func (s *site) settle() { s.MustRun("status", "--wait", s.Patience.String()) }

func (s *site) login() client.Options {
	trust, password, err := s.reload().ClientCredentials(hostName(0))
	must(s.t, err)
	return client.Options{Addrs: s.Config.Voters[0], TLS: trust, Password: password}
}

// serve keeps a client counting, and returns a function that insists that no call has failed.
func (s *site) serve() (check func()) {
	load := &counter{options: s.login(), patience: s.Patience}
	load.start(s.t)
	return func() { s.t.Helper(); load.use(s.t, s.login()) }
}

// beginMove has a rebalance give a data group's slot a second home on a new host, and kills it there. Then the host starts.
func (s *site) beginMove(n int) fleet.Relocation {
	host := s.add(n)
	command := startDaemon(s.t, s.Fleet, "rebalance", "--dir", s.Config.Dir)
	command.await("nothing answers at " + host)
	command.stop(syscall.SIGKILL)
	s.join(host)
	moves := s.reload().Relocations()
	m := moves[slices.IndexFunc(moves, func(m fleet.Relocation) bool { return !witness.Is(m.Group) })]
	s.Await("the standby", func() error {
		if !slices.ContainsFunc(status(s.t, s.Fleet).Groups[m.Group].Others, standsBy) {
			return errors.New("no process stands by")
		}
		return nil
	})
	return m
}

// dataVoterOn returns a host's first voter that is not a witness's.
func dataVoterOn(f *fleet.Config, host string) fleet.Voter {
	return slices.DeleteFunc(f.VotersOn(host), func(v fleet.Voter) bool { return witness.Is(v.Group) })[0]
}

func standsBy(p admin.Process) bool { return strings.Contains(p.Reason, "stands by") }

func TestHostsAreAddedRemovedAndMendedUnderLoad(t *testing.T) {
	t.Parallel()
	s := startSite(t, 3, 6)
	check := s.serve()

	added := hostName(6)
	wantText(t, s.host("add", withZone(6)), "to "+added, "muster rebalance")
	s.join(added)
	wantText(t, s.MustRun("rebalance", "--dry-run"), "0 to 3", "Nothing has been changed")
	wantText(t, s.MustRun("rebalance"), "3 of 3", "move w", "Done")
	wantText(t, s.MustRun("rebalance"), "No voter needs to move")
	s.settle()
	check()

	leaving := hostName(0)
	had := s.reload().VotersOn(leaving)
	mustFail(t, s.Fleet, "is not gone", "host", "remove", leaving, "--gone")
	mustFail(t, s.Fleet, "has no host db9", "host", "remove", "db9")
	mustFail(t, s.Fleet, "add a host first", "host", "remove", hostName(2), hostName(5))
	s.host("remove", leaving)
	s.settle()
	check()
	wantText(t, s.ups[leaving].await("no longer needed"), "Its data stays")
	for _, v := range had {
		if kept, _ := os.ReadDir(fleet.Folder(s.dir(leaving)).DataDir(v.Group, v.Slot)); len(kept) == 0 {
			t.Errorf("the data of %v is gone", v)
		}
	}

	dead := hostName(1)
	s.ups[dead].stop(syscall.SIGKILL)
	mustFail(t, s.Fleet, "host remove --dir "+s.Config.Dir+" "+dead+" --gone", "rebalance")
	s.host("remove", dead, "--gone")
	s.settle()
	check()
	if f := s.reload(); len(f.Members()) != 5 || len(f.Hosts()) != 5 || f.ZoneOf(dead) != "" {
		t.Errorf("the fleet has the hosts %v, uses %v, and has the zones %v", f.Members(), f.Hosts(), f.Zones)
	}
}

func TestARemovedHostKeepsNoKeyThatWorks(t *testing.T) {
	t.Parallel()
	s := startSite(t, 2, 6)
	leaving := hostName(0)
	stolenDir := filepath.Join(s.Root, "stolen")
	must(t, os.Mkdir(stolenDir, 0o700))
	must(t, os.CopyFS(filepath.Join(stolenDir, "credentials"), os.DirFS(filepath.Join(s.dir(leaving), "credentials"))))
	for _, name := range []string{"fleet.toml", "routes.pub"} {
		must(t, os.Link(filepath.Join(s.dir(leaving), name), filepath.Join(stolenDir, name)))
	}
	folder, err := fleet.Load(stolenDir)
	must(t, err)
	v := dataVoterOn(folder, leaving)
	stolen, err := folder.Credentials(v.Group, v.Slot)
	must(t, err)
	// A voter that accepts a peer's certificate goes on to wait for its greeting, and one that does not sends an alert.
	refusedAsPeer := func(addr string) bool {
		conn, err := tls.Dial("tcp", fleet.PeerAddr(addr), stolen.PeerTLS())
		if err == nil {
			defer conn.Close()
			must(t, conn.CloseWrite())
			_, err = conn.Read(make([]byte, 1))
		}
		return err != nil && strings.Contains(err.Error(), "bad certificate")
	}
	mayLogIn := func(addr string, login fleet.Login) bool {
		options := s.login()
		options.Addrs, options.Username, options.Password = []string{addr}, login.User, login.Password
		conn, err := client.Dial(t.Context(), options)
		if err == nil {
			conn.Close()
		}
		return err == nil || !strings.Contains(err.Error(), "WRONGPASS")
	}
	peer := folder.Addr(v.Group, (v.Slot+1)%fleet.Slots)
	if refusedAsPeer(peer) || !mayLogIn(peer, stolen.VoterLogin()) || !mayLogIn(peer, stolen.SweeperLogin()) {
		t.Fatal("the credentials do not work even before the removal")
	}

	s.host("remove", leaving)
	s.settle()
	if !refusedAsPeer(peer) || mayLogIn(peer, stolen.VoterLogin()) || mayLogIn(peer, stolen.SweeperLogin()) {
		t.Error("the certificate, hints.key or the group's key still works")
	}
	// The host has been running all along, and has taken every bundle that it could.
	for _, name := range []string{"hints.key", "g0.key", "g1.key"} {
		current := require.File(t, s.Config.Dir, "credentials", name)
		if kept, _ := os.ReadFile(filepath.Join(s.dir(leaving), "credentials", name)); bytes.Equal(kept, current) {
			t.Errorf("the removed host has the new %s", name)
		}
	}
}

func TestAnAliasTokenOutlivesANewKeyAndARestart(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1, 5)
	conn := rigtest.Dial(t, s.login())
	redis := goredis.New(conn)
	defer redis.Close()
	var token string
	s.Await("the alias is reserved", func() (err error) {
		token, err = redis.Do(t.Context(), "ALIAS.RESERVE", "ip", "k").Text()
		return err
	})
	// The sweeper would revoke an unused token within seconds. A repeated write has its token checked like the first.
	id := writeid.New()
	write := func() error {
		return redis.Do(t.Context(), "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", token, "ID", id).Err()
	}
	s.Await("the write", write)
	s.MustRun("rotate", "hints")
	s.MustRun("restart", "--watch", "0s")
	s.Await("its repetition", write)
}

func TestARollbackIsStillNoticedWhenEveryWitnessHasMoved(t *testing.T) {
	t.Parallel()
	s := startSite(t, 2, 5)
	old := slices.Collect(maps.Keys(s.ups))
	for n := 6; n < 11; n++ {
		s.join(s.add(n))
	}
	s.host("remove", old...)
	for _, up := range s.ups {
		up.stop(syscall.SIGKILL)
	}
	for _, h := range s.reload().Members() {
		for v := range fleet.VotersOf(0, 1) {
			must(t, os.RemoveAll(filepath.Join(s.dir(h.Name), "data", v.String())))
		}
		s.start(h.Name)
	}
	awaitStatus(s.Fleet, "Group 0: it has been rolled back")
}

func TestAMoveThatIsKilledAtAnyStepIsFinishedByRunningItAgain(t *testing.T) {
	t.Parallel()
	s := startSite(t, 2, 5)
	check := s.serve()
	m := s.beginMove(5)
	s.settle() // a process that stands by is no fault
	wantText(t, s.MustRun("status"), "The move of "+s.Config.Relocations()[0].Voter.String()+" to "+m.To+" has begun", "muster rebalance")

	// The slot changes hands, and both its hosts restart before fleet.toml says so.
	s.MustRun("replace", "--group", strconv.Itoa(m.Group), "--slot", strconv.Itoa(m.Slot))
	for _, host := range []string{m.To, m.From} {
		s.ups[host].stop(syscall.SIGTERM)
		s.start(host)
		s.MustRun("status", "--wait", s.Patience.String(), "--only", "voters")
	}
	awaitStatus(s.Fleet, "fleet.toml has yet to say so")
	s.MustRun("rebalance")
	s.settle()
	check()
	if f := s.reload(); len(f.Relocations()) > 0 || f.HomeOn(m.Voter, m.To) == "" {
		t.Errorf("%v is at %v", m.Voter, f.Homes(m.Voter))
	}

	// It can go back to the host that still has its old data.
	s.ups[m.From].await("no longer needed")
	s.MustRun("rebalance", "--move", m.Voter.String(), "--to", m.From)
	s.settle()
	check()
}

func TestOfTwoOperatorsWhoMoveVotersOneStopsAndLosesNothing(t *testing.T) {
	t.Parallel()
	s := startSite(t, 2, 5)
	host, other := s.add(5), filepath.Join(s.Root, "other")
	must(t, os.CopyFS(other, os.DirFS(s.Config.Dir)))
	first := startDaemon(t, s.Fleet, "rebalance", "--dir", s.Config.Dir)
	first.await("nothing answers at " + host)
	mustFail(t, s.Fleet, "another command is at work", "rebalance")

	// From another folder, the second takes up the first's move and finishes it.
	must(t, first.Process.Signal(syscall.SIGSTOP))
	s.join(host)
	s.MustRun("rebalance", "--dir", other)
	must(t, first.Process.Signal(syscall.SIGCONT))
	first.await("another operator has moved voters")
	_ = first.Wait()
	wantText(t, s.MustRun("rebalance"), "No voter needs to move")
	s.settle()
}

// lingeringShrink returns a shrink to one group that is paused just before it publishes that.
func (s *site) lingeringShrink() *daemon {
	shrink := startDaemon(s.t, s.Fleet, "resize", "--dir", s.Config.Dir, "--groups", "1", "--linger", "3s")
	shrink.await("go on redirecting clients")
	must(s.t, shrink.Process.Signal(syscall.SIGSTOP))
	return shrink
}

func TestAShrinkPutsNoVoterBackOnAHostThatWasRemovedMeanwhile(t *testing.T) {
	t.Parallel()
	s := startSite(t, 2, 6)
	removed, other := fleet.HostOf(s.Config.Addr(0, 0)), filepath.Join(s.Root, "other")
	must(t, os.CopyFS(other, os.DirFS(s.Config.Dir)))
	shrink := s.lingeringShrink()
	s.host("remove", removed, "--allow-crowding", "--dir", other)
	s.MustRun("user", "add", "smf", "--role", "write") // which brings the folder up to date under the shrink
	must(t, shrink.Process.Signal(syscall.SIGCONT))
	must(t, shrink.Wait())
	if f := s.reload(); f.Groups != 1 || strings.Contains(fmt.Sprint(f.Voters), removed) {
		t.Errorf("%s was removed, and %d groups are left of %v", removed, f.Groups, f.Voters)
	}
}

func TestAShrinkKeepsTheZoneOfAHostThatWasAddedMeanwhile(t *testing.T) {
	t.Parallel()
	s := startSite(t, 2, 5)
	shrink := s.lingeringShrink()
	added := s.add(5)
	must(t, shrink.Process.Signal(syscall.SIGCONT))
	must(t, shrink.Wait())
	if f := s.reload(); f.Groups != 1 || f.ZoneOf(added) != "z2" {
		t.Errorf("there are %d groups, and the zones are %v", f.Groups, f.Zones)
	}
}

func TestAResizeThatWaitsForADeadHostGivesWayToItsRemoval(t *testing.T) {
	t.Parallel()
	s := startSite(t, 2, 6)
	dead := s.add(6)
	hosts := strings.Join([]string{hostName(0), hostName(1), hostName(2), hostName(4), dead}, ",")
	grow := startDaemon(t, s.Fleet, "resize", "--dir", s.Config.Dir, "--groups", "3", "--hosts", hosts)
	grow.await("4 of the five voters of group 2 are running")
	s.Await("the dead host's slot has a new home", func() error {
		_, err := s.Run("host", "remove", dead, "--gone") // it renews no key while the new group is unformed
		if len(s.reload().AddrsByHost()[dead]) == 0 {
			return nil
		}
		return err
	})
	grow.await("giving way to another command")
	_ = grow.Wait()
	s.MustRun("resize", "--groups", "3")
	s.host("remove", dead, "--gone")
}

func TestAResizeSaysHowToFinishAVotersMoveFirst(t *testing.T) {
	t.Parallel()
	s := startSite(t, 2, 5)
	s.beginMove(5)
	for _, groups := range []string{"1", "3"} {
		mustFail(t, s.Fleet, "has yet to finish moving", "resize", "--groups", groups)
	}
	s.MustRun("rebalance")
	s.MustRun("resize", "--groups", "3")
}

func TestNoSlotMovesWhileItsGroupLacksAnotherVoter(t *testing.T) {
	t.Parallel()
	s := startSite(t, 2, 5)
	m := s.beginMove(5)
	other := fleet.HostOf(s.Config.Addr(m.Group, (m.Slot+1)%fleet.Slots))
	s.ups[other].stop(syscall.SIGTERM)
	mustFail(t, s.Fleet, "is not whole", "rebalance")
	s.start(other)
	s.settle()

	// The move can be given up, with its host.
	s.host("remove", m.To)
	if f := s.reload(); len(f.Relocations()) > 0 || f.HomeOn(m.Voter, m.From) == "" {
		t.Errorf("%v is at %v", m.Voter, f.Homes(m.Voter))
	}
	s.ups[m.To].await("no longer needed")
}

func TestAPlanOfRecoverLeavesAStandbyAlone(t *testing.T) {
	t.Parallel()
	s := startSite(t, 2, 5)
	m := s.beginMove(5)
	group := strconv.Itoa(m.Group)
	for n := range 5 {
		s.ups[hostName(n)].stop(syscall.SIGKILL)
	}
	for n := range 5 {
		if hostName(n) != m.From {
			s.start(hostName(n))
		}
	}
	awaitStatus(s.Fleet, fmt.Sprintf("slot %d has no process that answers", m.Slot))
	s.Await("recover says what the group needs", func() error {
		out, _ := s.Run("recover", "--group", group)
		return rig.Says(out, "cannot serve without a witness")
	})
	if g := status(t, s.Fleet).Groups[m.Group]; g.Health.Serving() || !slices.ContainsFunc(g.Others, standsBy) {
		t.Fatalf("with nothing confirmed, the standby has been named, and the group is %s", g.Health)
	}
	s.start(m.From)
	s.MustRun("status", "--group", group, "--wait", s.Patience.String(), "--only", "voters")
}

// No group keeps the record of where slots live, so even group 0 can be mended without a majority.
func TestAGroupThatHasLostThreeHostsGetsNewHomesAndIsRecovered(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1, 5)
	gone := []string{hostName(0), hostName(1), hostName(2)}
	for n := 6; n < 9; n++ {
		s.join(s.add(n))
	}
	for _, host := range gone {
		s.ups[host].stop(syscall.SIGKILL)
	}
	removal := append([]string{"remove", "--gone"}, gone...)
	awaitStatus(s.Fleet, "0 of 1 group serving")
	mustFail(t, s.Fleet, "group 0 is not serving", "host", removal...)
	awaitStatus(s.Fleet, "are empty or damaged")
	follow(t, s.Fleet, s.MustRun("recover", "--witness", "0"))
	s.Await("the group is recovered", func() error { return s.Recover(0) })
	s.MustRun("host", removal...)
	s.settle()
}

// A recovery needs a process in every slot, so `up` must not stop one just because it is refused.
func TestUpKeepsTheSupersededVotersOfAHostThatWasRestoredFromABackup(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1, 5)
	host := hostName(0)
	data, backup := filepath.Join(s.dir(host), "data"), filepath.Join(s.Root, "backup")
	s.ups[host].stop(syscall.SIGTERM)
	must(t, os.CopyFS(backup, os.DirFS(data)))
	s.start(host)
	s.settle()
	s.ups[host].stop(syscall.SIGTERM)
	must(t, os.RemoveAll(data), os.Rename(backup, data))
	s.start(host)
	awaitStatus(s.Fleet, "superseded")
	s.add(5) // a new bundle has `up` think again
	s.MustRun("replace", "--all")
	s.settle()
}

func TestAVoterMovesBackToAHostThatHasYetToStopItsLastProcess(t *testing.T) {
	t.Parallel()
	s := startSite(t, 2, 5)
	from, to := hostName(2), s.add(5)
	s.join(to)
	voter, up := dataVoterOn(s.reload(), from).String(), s.ups[from].Process
	must(t, up.Signal(syscall.SIGSTOP))
	defer up.Signal(syscall.SIGCONT)
	s.MustRun("rebalance", "--move", voter, "--to", to)
	back := startDaemon(t, s.Fleet, "rebalance", "--dir", s.Config.Dir, "--move", voter, "--to", from)
	back.await("nothing answers at " + from)
	must(t, up.Signal(syscall.SIGCONT))
	back.await("Done.")
	s.settle()
}

func TestASlotThatIsGivenBackDuringARoundKeepsItsOldHome(t *testing.T) {
	t.Parallel()
	s := startSite(t, 2, 5)
	early, late := s.add(5), s.add(6)
	s.join(early)
	command := startDaemon(t, s.Fleet, "rebalance", "--dir", s.Config.Dir)
	command.await("is on " + early)
	moves := s.reload().Relocations()
	if !slices.ContainsFunc(moves, func(m fleet.Relocation) bool { return m.To == late }) {
		t.Fatalf("the round is %v", moves)
	}
	m := moves[slices.IndexFunc(moves, func(m fleet.Relocation) bool { return strings.Contains(command.await(""), m.Voter.String()+" is on") })]
	s.MustRun("replace", append(strings.Fields(witness.GroupFlag(m.Group)), "--slot", fmt.Sprint(m.Slot), "--with", s.Config.HomeOn(m.Voter, m.From))...)
	s.join(late)
	_ = command.Wait()
	if f := s.reload(); f.HomeOn(m.Voter, m.From) == "" {
		t.Fatalf("%v serves on %s, but its homes are %v", m.Voter, m.From, f.Homes(m.Voter))
	}
	s.MustRun("rebalance")
	s.settle()
}

// The old host has yet to stop a slot's last process when the new one dies.
func TestASlotReturnsToAHostThatItHasLeftOnlyByName(t *testing.T) { loseNewHost(t, true) }

func TestASlotWhoseNewHostIsGoneReturnsToItsRefusedProcess(t *testing.T) { loseNewHost(t, false) }

func loseNewHost(t *testing.T, giveBack bool) {
	t.Parallel()
	s := startSite(t, 2, 5)
	from, to := hostName(2), s.add(5)
	s.join(to)
	v, up := dataVoterOn(s.reload(), from), s.ups[from].Process
	old := s.Config.HomeOn(v, from)
	must(t, up.Signal(syscall.SIGSTOP))
	defer up.Signal(syscall.SIGCONT)
	s.MustRun("rebalance", "--move", v.String(), "--to", to)
	s.Await("the old process is seen to be refused", func() error {
		if !slices.ContainsFunc(status(t, s.Fleet).Groups[v.Group].Others, func(p admin.Process) bool { return p.Addr == old }) {
			return errors.New("it is not listed")
		}
		return nil
	})
	s.ups[to].stop(syscall.SIGTERM)
	must(t, up.Signal(syscall.SIGCONT))
	wantText(t, s.MustRun("replace", "--all"), "Replaced 0 refused voters")

	if giveBack {
		s.MustRun("replace", "--group", fmt.Sprint(v.Group), "--slot", fmt.Sprint(v.Slot), "--with", old)
	}
	s.host("remove", to, "--gone")
	s.settle()
	if home := s.reload().Addr(v.Group, v.Slot); home != old {
		t.Errorf("%v serves at %s, but its home is %s", v, old, home)
	}
}
