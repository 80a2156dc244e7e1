//go:build full

package test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/backups"
	"example.com/muster/internal/store/writeid"
)

// A site is a fleet that is backed up or restored.
type site struct {
	*rig.Fleet
	*saver
	t      *testing.T
	voters [][]*rig.Process
}

func newSite(t *testing.T, o rig.Options) *site { return bootSite(t, rigtest.New(t, o)) }

func bootSite(t *testing.T, f *rig.Fleet) *site {
	return &site{Fleet: f, t: t, voters: f.Boot(), saver: newSaver(t, f)}
}

func (s *site) all() []*rig.Process { return slices.Concat(s.voters...) }

// restart kills processes together, and starts others in their places.
func (s *site) restart(processes ...*rig.Process) {
	rig.Kill(processes...)
	for _, p := range slices.Clone(processes) {
		s.voters[p.Group][p.Slot] = s.Start(p.Place)
	}
}

const bulkValueBytes = 64 << 10

// bulkValue has nothing in common with another, so they take as long to store as their size suggests.
func bulkValue(i int) string {
	value := make([]byte, bulkValueBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(value)
	return string(value)
}

// fill writes enough that a backup or a restore takes many pieces.
func (s *site) fill(keys int) {
	for i := range keys {
		must(s.t, s.do("SET", fmt.Sprint("bulk:", i), bulkValue(i)).Err())
	}
}

// expectRestored insists on the bulk keys, on the first sessions of a saver with new versions, and on nothing else.
func (s *site) expectRestored(bulk int, versions []int64) {
	s.t.Helper()
	for i := range bulk {
		if value, err := s.do("GET", fmt.Sprint("bulk:", i)).Text(); value != bulkValue(i) {
			s.t.Fatalf("bulk:%d is restored with %d bytes: %v", i, len(value), err)
		}
	}
	for i, old := range versions {
		key := fmt.Sprint("session:", i)
		if got, err := s.do("SESSION.GET", key).Slice(); err != nil || got[0] != "value of "+key || got[2] != "smf-1" || got[1].(int64) <= old {
			s.t.Fatalf("%s had version %d, and is restored as %v, %v", key, old, got, err)
		}
	}
	s.AwaitReady(s.all()...)
	s.Await("status counts the sessions", func() error {
		return rig.Says(s.MustRun("status", "--json"), fmt.Sprintf(`"sessions": %d,`, bulk+len(versions)))
	})
}

func (s *site) backUp(flags ...string) (folder string) {
	folder = filepath.Join(s.EmptyDir(), "backup")
	if s.Config.EncryptBackups && !slices.Contains(flags, "--recipient") {
		flags = append(flags, "--unencrypted")
	}
	s.MustRun("backup", append([]string{"--to", folder}, flags...)...)
	return folder
}

var confirmFlag = regexp.MustCompile(`(--allow-unproved )?--confirm \w+`)

// planRestore returns the arguments that carry out a restore.
func (s *site) planRestore(folder string, flags ...string) []string {
	s.t.Helper()
	args := append([]string{"--from", folder}, flags...)
	return append(args, strings.Fields(confirmFlag.FindString(s.MustRun("restore", args...)))...)
}

func (s *site) restore(folder string, flags ...string) string {
	s.t.Helper()
	return s.MustRun("restore", s.planRestore(folder, flags...)...)
}

// A command is a subcommand that runs in the background.
type command struct {
	*exec.Cmd
	t     *testing.T
	lines *bufio.Scanner
	out   bytes.Buffer
}

func (s *site) begin(subcommand string, args ...string) *command {
	c := &command{t: s.t, Cmd: exec.CommandContext(s.t.Context(), s.Binary, append([]string{subcommand, "--dir", s.Config.Dir}, args...)...)}
	pipe, err := c.StdoutPipe()
	must(s.t, err)
	c.Stderr, c.lines = c.Stdout, bufio.NewScanner(pipe)
	must(s.t, rig.Spawn(c.Cmd))
	return c
}

// await returns as soon as the command has printed a line that matches.
func (c *command) await(pattern string) {
	c.t.Helper()
	for match := regexp.MustCompile(pattern); c.lines.Scan(); {
		if fmt.Fprintln(&c.out, c.lines.Text()); match.Match(c.lines.Bytes()) {
			return
		}
	}
	c.t.Fatalf("the command never printed %q:\n%s", pattern, &c.out)
}

func (c *command) kill() {
	_ = c.Process.Kill()
	_ = c.Wait()
}

// expectRefusal insists that a write fails. It gives the write an ID, so that a success cannot hide behind a repeat.
func (s *site) expectRefusal(word string, write ...any) {
	s.t.Helper()
	if cmd := s.do(append(write, "ID", writeid.New())...); !redis.HasErrorPrefix(cmd.Err(), word) {
		s.t.Fatalf("%v, and not %s", cmd, word)
	}
}

func TestNothingFromBeforeARestoreWorksAfterIt(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t, rig.Options{Groups: 3}), t.Context()
	s.save(30)
	saved := slices.Clone(s.versions)
	c := rigtest.Dial(t, client.Options{Addrs: []string{s.voters[0][0].Addr()}})
	store := client.Bytes(c)
	first, err := store.Create(ctx, "pdu:7", "smf-1", []byte("attached"), client.Alias("ip:7"), client.Tag("upf", "a"), client.TTL(time.Hour))
	must(t, err)
	folder := s.backUp()

	second, err := store.Handover(ctx, "pdu:7", first.Fence, "smf-2")
	must(t, err)
	s.save(5)
	lateToken := s.do("ALIAS.RESERVE", "ip:8", "pdu:8").Val()
	confirmed := s.planRestore(folder)
	s.verify() // a plan changes nothing
	s.MustFail("not the plan", "restore", "--from", folder, "--confirm", "0123456789ab")
	s.MustRun("restore", confirmed...)

	if _, err := store.Get(ctx, "pdu:7"); !errors.Is(err, client.ErrLost) {
		t.Fatalf("a client whose handover has been undone is told: %v", err)
	}
	fresh := rigtest.Dial(t, client.Options{Addrs: []string{s.voters[0][0].Addr()}})
	store = client.Bytes(fresh)
	got, err := store.Lookup(ctx, "ip:7")
	if err != nil || got.Key != "pdu:7" || got.Owner != "smf-1" || got.Tags["upf"] != "a" || got.TTL <= 0 || got.TTL > time.Hour {
		t.Fatalf("the alias leads to %+v, %v", got, err)
	}
	for _, old := range []client.Stamp{first, second} {
		s.expectRefusal("FENCED", "SESSION.UPDATE", "pdu:7", old.Fence, "late")
		s.expectRefusal("CONFLICT", "SESSION.UPDATE", "pdu:7", got.Fence, "late", "IFVERSION", old.Version)
	}
	if _, err := store.Create(ctx, "pdu:9", "smf-1", nil, client.Alias("ip:7")); !errors.Is(err, client.ErrAliasTaken) {
		t.Fatalf("a second session asked for a restored alias: %v", err)
	}
	rival, err := store.Create(ctx, "pdu:9", "smf-1", nil, client.Alias("ip:8"))
	must(t, err)
	s.expectRefusal("REVOKED", "SESSION.CREATE", "pdu:8", "smf-1", "v", "ALIAS", "ip:8", lateToken)

	s.MustFail("not the plan", "restore", confirmed...) // a confirmation is good once
	s.restart(s.all()...)
	must(t, s.do("SESSION.DELETE", "pdu:7", got.Fence, "ID", writeid.New()).Err())
	must(t, s.do("SESSION.DELETE", "pdu:9", rival.Fence, "ID", writeid.New()).Err())
	s.expectRestored(0, saved)
}

func TestATestFleetRestoredFromProductionLeavesItAlone(t *testing.T) {
	t.Parallel()
	production := newSite(t, rig.Options{Groups: 2})
	production.save(30)
	token := production.do("ALIAS.RESERVE", "ip:8", "pdu:8").Val()
	folder := production.backUp()

	// Nothing in the backup names a voter or an address, or could pass for a voter's storage.
	paths, _ := filepath.Glob(filepath.Join(folder, "*"))
	for _, path := range paths {
		text := require.File(t, path)
		if found := regexp.MustCompile(`(?i)127\.0\.0\.1|seal|roster|boot|PRIVATE KEY`).Find(text); found != nil {
			t.Errorf("%s holds %q", path, found)
		}
	}
	onBackup := production.Start(production.Beside(production.voters[0][1].Place).On(production.Copy(folder)))
	production.Await("it waits, as on an empty disk", rig.AreHeldOff(onBackup))
	onBackup.Kill()

	// The test fleet has another number of groups, and has never been formed.
	f := rigtest.New(t, rig.Options{Groups: 3})
	test := &site{Fleet: f, t: t, saver: newSaver(t, f)}
	f.StartWitnesses()
	for group := range f.Groups {
		test.voters = append(test.voters, f.StartGroup(group))
	}
	test.AwaitState(rig.Unformed, test.all()...)
	test.restore(folder)
	test.expectRestored(0, production.versions)
	test.expectRefusal("REVOKED", "SESSION.CREATE", "pdu:8", "smf-1", "v", "ALIAS", "ip:8", token)

	// Even a test folder that lists production's addresses gets nowhere.
	text := require.File(t, f.Config.Dir, "fleet.toml")
	for _, p := range production.all() {
		text = bytes.ReplaceAll(text, []byte(`"`+test.voters[p.Group][p.Slot].Addr()+`"`), []byte(`"`+p.Addr()+`"`))
	}
	must(t, os.WriteFile(filepath.Join(f.Config.Dir, "fleet.toml"), text, 0o644))
	rig.Kill(test.all()...)
	test.MustFail("is taken by", "restore", "--from", folder)
	production.verify()
}

func TestDebiansAgeDecryptsABackup(t *testing.T) {
	t.Parallel()
	age, keygen := rigtest.Need(t, "age", "age"), rigtest.Need(t, "age-keygen", "age")
	s := newSite(t, rig.Options{})
	s.save(10)
	newKey := func() (identity, recipient string) {
		identity = filepath.Join(s.EmptyDir(), "key")
		must(t, exec.Command(keygen, "-o", identity).Run())
		out, err := exec.Command(keygen, "-y", identity).Output()
		must(t, err)
		return identity, strings.TrimSpace(string(out))
	}
	identity, recipient := newKey()
	wrong, _ := newKey()
	folder := s.backUp("--recipient", recipient)

	path := filepath.Join(folder, "group-0000.sessions.age")
	stored := require.File(t, path)
	plain, err := exec.Command(age, "--decrypt", "--identity", identity, path).Output()
	if secret := []byte("value of session:3"); err != nil || !bytes.Contains(plain, secret) || bytes.Contains(stored, secret) {
		t.Fatalf("age gives %q, %v", plain, err)
	}
	out := run(t, s.Binary, "verify", "--from", folder, "--identity", identity)
	expectText(t, out, "10 sessions", "every session is sound")

	confirm := s.planRestore(folder, "--identity", identity)[4:]
	s.MustFail("wrong key", "restore", append([]string{"--from", folder, "--identity", wrong}, confirm...)...)
	s.MustFail("give --identity", "restore", append([]string{"--from", folder}, confirm...)...)
	s.verify()
	s.restore(folder, "--identity", identity)
	s.expectRestored(0, s.versions)
}

func TestARestoreThatCannotFinishChangesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{Groups: 2})
	s.save(10)
	s.fill(200)
	folder := s.backUp()
	s.save(10)
	confirmed := s.planRestore(folder)

	path := filepath.Join(folder, "group-0001.sessions")
	whole := require.File(t, path)
	flipped := slices.Clone(whole)
	flipped[len(flipped)-100]++
	for complaint, text := range map[string][]byte{"truncated": whole[:len(whole)/2], "checksum is wrong": flipped} {
		must(t, os.WriteFile(path, text, 0o600))
		s.MustFail(complaint, "restore", confirmed...)
	}
	must(t, os.Remove(path))
	s.MustFail("is incomplete", "restore", confirmed...)
	must(t, os.WriteFile(path, whole, 0o600))
	s.voters[1][4].Kill()
	s.MustFail("no process in slot 4", "restore", confirmed...)
	s.verify()

	small := newSite(t, rig.Options{Settings: fleet.Settings{MaxStoreMiB: 8}})
	small.save(5)
	small.MustFail("raise max_store_mib", "restore", "--from", folder)
	small.verify()
}

func TestABackupOutlastsFaultsAndDisturbsNoClient(t *testing.T) {
	t.Parallel()
	const bulk = 500
	s := newSite(t, rig.Options{Groups: 2})
	s.save(20)
	s.fill(bulk)
	folder := filepath.Join(s.EmptyDir(), "backup")
	interrupted := s.begin("backup", "--to", folder, "--max-rate", "2")
	interrupted.await(`writing: [1-9]`)
	interrupted.kill()
	s.MustFail("is incomplete", "restore", "--from", folder)

	underLoad(t, s.Fleet, func() {
		backup := s.begin("backup", "--to", folder, "--max-rate", "4")
		backup.await(`writing: [1-9]`)
		sender := func(group int) *rig.Process { return s.voters[group][s.Config.Preference(group)[fleet.Slots-1]] }
		frozen := sender(1)
		frozen.Pause()
		second := s.Leader(s.voters[0]...)
		if second == sender(0) { // if it led when the backup chose, the next least preferred sends
			second = s.voters[0][s.Config.Preference(0)[fleet.Slots-2]]
		}
		s.restart(sender(0), second)
		backup.await("Backed up")
		must(t, backup.Wait())
		frozen.Resume()
	})
	s.restore(folder)
	for i := range bulk {
		if s.do("GET", fmt.Sprint("bulk:", i)).Val() != bulkValue(i) {
			t.Fatalf("the backup lacks bulk:%d", i)
		}
	}
}

func TestARestoreOutlastsFaults(t *testing.T) {
	t.Parallel()
	const bulk = 600
	s := newSite(t, rig.Options{Groups: 2})
	s.save(20)
	s.fill(bulk)
	restore := s.begin("restore", s.planRestore(s.backUp())...)
	restore.await("emptying")
	s.restart(s.voters[0][1])
	restore.await("loading")
	frozen := s.voters[1][1] // the preferred leader
	frozen.Pause()
	s.restart(s.voters[0]...)
	restore.await("Restored")
	must(t, restore.Wait())
	frozen.Resume()
	s.expectRestored(bulk, s.versions)
}

func TestAnInterruptedRestoreServesNothingHalfRestored(t *testing.T) {
	t.Parallel()
	const bulk = 600
	s := newSite(t, rig.Options{Groups: 2})
	s.save(20)
	s.fill(bulk)
	folder := s.backUp()
	confirmed := s.planRestore(folder)
	expectClosed := func() {
		t.Helper()
		clients := []*redis.Client{}
		for _, p := range s.all() {
			clients = append(clients, direct(t, p))
		}
		s.Throughout(2*time.Second, "no voter answers", func() error {
			for _, c := range clients {
				for i := range 4 {
					if err := c.Do(t.Context(), "SESSION.GET", fmt.Sprint("session:", i)).Err(); err == nil || err == redis.Nil {
						return fmt.Errorf("%s answered a read", c.Options().Addr)
					}
				}
			}
			return nil
		})
		s.AwaitStatus("0 of 2 groups serving", "closed for a restore", "muster restore")
		for _, group := range []string{"0", "1"} { // a group that is still restarting does not serve either
			s.Await("each group says that it is closed", func() error {
				out, _ := s.Run("status", "--group", group)
				return rig.Says(out, "closed for a restore")
			})
		}
	}

	// Group 0 can finish loading, and group 1 cannot.
	rigtest.InterruptRestore(t, s.Fleet, folder, "loading", func(die func()) {
		rig.Kill(s.voters[1]...)
		time.AfterFunc(time.Second, die)
	})
	s.restart(s.voters[1]...)
	expectClosed()
	s.restart(s.all()...)
	expectClosed()
	s.MustFail("is restoring", "backup", "--to", s.EmptyDir())

	expectText(t, s.MustRun("restore", "--from", folder), "interrupted before it opened any group")
	s.MustRun("restore", confirmed...)
	s.expectRestored(bulk, s.versions)
}

// The command may die between its last two groups, which is played here by opening one by hand.
func TestResumingARestoreKeepsWhatOpenGroupsHaveSaved(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{Groups: 2})
	s.fill(300)
	folder := s.backUp()
	confirmed := s.planRestore(folder)
	unaware := s.Copy(s.Config.Dir)
	s.restoreOnly(1, folder)
	must(t, s.do("SET", "foo", "saved").Err()) // which is group 1's
	rig.Kill(s.voters[1][:3]...)
	s.Await("group 1 has no leader", func() error {
		out, _ := s.Run("restore", "--from", folder)
		return rig.Says(out, "bring it back first")
	})
	s.restart(s.voters[1][:3]...)
	s.AwaitReady(s.voters[1]...)
	expectText(t, s.MustRun("restore", "--from", folder), "Would be lost: nothing")
	s.MustRun("restore", append(confirmed, "--dir", unaware)...)
	if value, err := s.do("GET", "foo").Text(); value != "saved" {
		t.Fatalf("[lost-write] the open group now has %q: %v", value, err)
	}
	must(t, s.do("DEL", "foo").Err())
	s.expectRestored(300, nil)
}

// Three voters open group 1 and save a write. Then they die, and the two that are left still say that it is closed.
func TestARestoreAsksForAGroupWhoseSurvivorsMissedItsOpening(t *testing.T) {
	rigtest.OnNetwork(t, rig.Options{Groups: 2}, func(f *rig.Fleet) {
		s := bootSite(t, f)
		s.fill(10)
		folder := s.backUp()
		confirmed := s.planRestore(folder)
		plan := s.restoreUntilOpening(folder)
		c := admin.NewClient(s.Config)
		defer c.Close()
		s.Await("all five have begun to load", func() error {
			if n := c.Look(t.Context(), 1)[0].CountSlots(func(p admin.Process) bool { return p.Runs() && p.Status.Restore.Floor != 0 }); n < fleet.Slots {
				return fmt.Errorf("%d have", n)
			}
			return nil
		})
		aware, unaware := s.voters[1][:3], s.voters[1][3:]
		must(t, s.Network.Partition(hostsOf(aware...), hostsOf(unaware...)))
		s.open(1, plan)
		must(t, s.do("SET", "foo", "saved").Err()) // which is group 1's
		rig.Kill(aware...)
		must(t, s.Network.Heal())
		s.Await("group 1 has no leader", func() error {
			out, _ := s.Run("restore", "--from", folder)
			return rig.Says(out, "bring it back first")
		})
		s.restart(aware...)
		s.AwaitReady(s.voters[1]...)
		s.MustRun("restore", confirmed...)
		if value, err := s.do("GET", "foo").Text(); value != "saved" {
			t.Fatalf("[lost-write] the open group now has %q: %v", value, err)
		}
	})
}

func TestARestoreWhoseLastClosedGroupHasLatchedIsFinishedWithoutLoss(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{Groups: 2, Settings: fleet.Settings{RollCall: "manual"}})
	s.fill(10)
	folder := s.backUp()
	s.restoreOnly(1, folder)
	s.AwaitReady(s.voters[1]...)
	must(t, s.do("SET", "foo", "saved").Err()) // which is group 1's
	s.restart(s.voters[0]...)
	s.AwaitState(rig.RecoveryRequired, s.voters[0]...)
	beside := s.MustRun("restore", "--from", folder)
	must(t, s.Recover(0))
	expectText(t, beside, "keeps the other groups' new writes")
	s.restore(folder)
	if value, err := s.do("GET", "foo").Text(); value != "saved" {
		t.Fatalf("[lost-write] the open group now has %q: %v", value, err)
	}
}

// restoreOnly runs a restore that dies when it has opened one group.
func (s *site) restoreOnly(group int, folder string) { s.open(group, s.restoreUntilOpening(folder)) }

func (s *site) restoreUntilOpening(folder string) *backups.RestorePlan {
	return rigtest.InterruptRestore(s.t, s.Fleet, folder, "opening", func(die func()) { die() })
}

// open takes the last step of a restore in one group.
func (s *site) open(group int, plan *backups.RestorePlan) {
	c := admin.NewClient(s.Config)
	defer c.Close()
	uri := fmt.Sprintf("%s?id=%s&sessions=%d&reservations=0", adminapi.RestoreOpenPath, plan.Name(group), plan.Split.Shares[group].Sessions)
	s.Await("the group is opened", func() error {
		leader := c.Look(s.t.Context(), group)[0].Leader()
		if leader == nil {
			return errors.New("it has no leader")
		}
		return c.Ask(s.t.Context(), s.Patience, group, leader.Addr, uri, nil, nil)
	})
}

func TestARestoreRevivesGroupsThatHaveLostOrRolledBackTheirDisks(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{Groups: 3, Settings: fleet.Settings{RollCall: "manual"}})
	var disks []string
	for _, p := range s.voters[1] {
		disks = append(disks, p.Backup())
	}
	s.save(30)
	folder := s.backUp()
	rig.Kill(slices.Concat(s.voters[:2]...)...)
	for slot := range fleet.Slots {
		s.voters[0][slot] = s.Start(s.voters[0][slot].On(s.EmptyDir()))
		s.voters[1][slot] = s.Start(s.voters[1][slot].On(disks[slot]))
	}
	s.AwaitState(rig.RecoveryRequired, s.voters[1]...)
	s.Await("the voters on empty disks are up", func() error {
		_, err := s.Run("restore", "--from", folder)
		return err
	})
	s.restore(folder)
	s.Throughout(aWhile, "no group latches", rig.AreIn(rig.Serving, s.all()...))
	s.expectRestored(0, s.versions)
}

func TestRecoverDoesNotWaitForABackup(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{})
	s.save(5)
	s.fill(100)
	backup := s.begin("backup", "--to", filepath.Join(s.EmptyDir(), "backup"), "--max-rate", "0.001")
	defer backup.kill()
	backup.await("writing: ")
	voters := s.voters[0]
	s.AwaitCaughtUp(voters...)
	rig.Kill(voters[:3]...)
	s.WipeDisks(voters[:3]...)
	s.restart(voters[:3]...)
	s.Await("a plan is confirmed", func() error { return s.Recover(0) })
	s.verify()
}

func hostsOf(processes ...*rig.Process) (hosts []string) {
	for _, p := range processes {
		hosts = append(hosts, p.Host)
	}
	return hosts
}
