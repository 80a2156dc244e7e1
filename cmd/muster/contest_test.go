//go:build full

package main_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/aliases"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/store/keyspace"
)

// In these tests a session has ended, its aliases have passed to a live one, and a recover of group 0 brings it back.

type contestedFleet struct {
	*movingFleet
	ended, live string
	aliases     []string
}

// newContestedFleet leaves the repair undone. The aliases are of one group, and the live session is of group 1.
func newContestedFleet(t *testing.T, groups, aliasGroup int) *contestedFleet {
	return contest(t, groups, aliasGroup, false)
}

// contest is newContestedFleet. If outdated, all of it happens below the floor level, and the fleet is then upgraded.
func contest(t *testing.T, groups, aliasGroup int, outdated bool) *contestedFleet {
	if testing.Short() {
		t.Skip("it rolls a group back")
	}
	t.Parallel()
	f := &contestedFleet{movingFleet: &movingFleet{Fleet: rigtest.New(t, rig.Options{Groups: groups, Unenrolled: outdated}), t: t}}
	var flags []string
	if outdated {
		flags = []string{"--allow-wrong-aliases", "--dead", "g0"}
		defer f.upgradeAll(rigtest.Outdate(t, f.Fleet))
	}
	f.voters = f.Boot()
	tags := keyspace.Even(groups).Tags()
	f.ended, f.live = "{"+tags[0]+"}ended", "{"+tags[1]+"}live"
	var options []client.Option
	for i := range 8 {
		f.aliases = append(f.aliases, fmt.Sprintf("{%s}address %d", tags[aliasGroup], i))
		options = append(options, client.Alias(f.aliases[i]))
	}
	c := f.dial()
	stamp, err := client.Bytes(c).Create(t.Context(), f.ended, "smf", nil, options...)
	must(t, err)
	rollBack := f.snapshot(0)
	_, err = client.Bytes(c).Delete(t.Context(), f.ended, stamp.Fence)
	must(t, err)
	_, err = client.Bytes(c).Create(t.Context(), f.live, "smf", nil, options...)
	must(t, cmp.Or(err, c.Close()))
	if !outdated { // the last release has marked each write before its reply
		f.Await("a rollback would be noticed", func() error { return health.AwaitNoted(t.Context(), admin.NewClient(f.Config), 0) })
	}
	rollBack()
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	f.recoverWithoutRepair(0, flags...)
	return f
}

func (f *contestedFleet) dial() *client.Client {
	return rigtest.Dial(f.t, client.Options{Addrs: f.Config.Voters[1]})
}

// swap moves each session's hash slot to the other's group.
func (f *contestedFleet) swap() {
	for target, key := range []string{f.live, f.ended} {
		f.MustRun("move", "--hash-slots", fmt.Sprint(keyspace.HashSlot([]byte(key))), "--to", fmt.Sprint(target))
	}
}

// repair runs `recover --aliases` until it has finished, or has left the choice to the operator.
func (f *contestedFleet) repair(flags ...string) (out string) {
	f.Await("the repair", func() (err error) {
		out, err = f.Run("recover", append(flags, "--aliases")...)
		if err != nil && strings.Contains(out, "add one --take") {
			return nil
		}
		return err
	})
	return out
}

// takingFrom returns the flags that a repair has offered, for taking every alias from one session.
func (f *contestedFleet) takingFrom(key, offer string) (flags []string) {
	for _, match := range regexp.MustCompile(regexp.QuoteMeta(key)+`": --take (\w+)`).FindAllStringSubmatch(offer, -1) {
		flags = append(flags, "--take", match[1])
	}
	if len(flags) != 2*len(f.aliases) || strings.Contains(offer, "lost alias") {
		f.t.Fatalf("[alias] the repair has not left every choice to the operator:\n%s", offer)
	}
	return append(flags, "--group", "0")
}

// expectOneCarrier checks that each alias is on exactly one session, which a look-up finds, and which is one of those given.
func (f *contestedFleet) expectOneCarrier(allowed ...string) {
	ctx, cancel := context.WithTimeout(f.t.Context(), f.Patience)
	defer cancel()
	sessions := client.Bytes(f.dial())
	for _, alias := range f.aliases {
		found, err := sessions.Lookup(ctx, alias)
		if err != nil || !slices.Contains(allowed, found.Key) {
			f.t.Errorf("[alias] a look-up of %s finds %q and %v", alias, found.Key, err)
		}
	}
	ended, err := sessions.Get(ctx, f.ended)
	must(f.t, err)
	live, err := sessions.Get(ctx, f.live)
	must(f.t, err)
	if all := slices.Concat(ended.Aliases, live.Aliases); !slices.Equal(slices.Sorted(slices.Values(all)), f.aliases) {
		f.t.Errorf("[alias] the sessions carry %q and %q", ended.Aliases, live.Aliases)
	}
}

// upgradeAll calls what rigtest.Outdate has returned, and restarts every voter at once.
func (f *movingFleet) upgradeAll(update func()) {
	update()
	var groups []int
	for group := range f.voters {
		groups = append(groups, group)
	}
	f.restart(func(*rig.Process) {}, groups...)
	f.GiveWitnesses()
	f.awaitAll()
}

func TestARepairOfALossBelowLevel4TakesNoAliasFromALiveSession(t *testing.T) {
	f := contest(t, 2, 0, true)
	wantText(t, f.repair("--all"), "Every alias is on one session")
	f.expectOneCarrier(f.live)
}

// A second recovery closes the live session's group, so by the closings alone that one would seem to have come back.
func TestAnUpgradeBeforeTheRepairDoesNotMakeASessionThatHasComeBackLookSound(t *testing.T) {
	f := contest(t, 2, 0, true)
	rollBack := f.snapshot(1)
	_, err := client.Bytes(f.dial()).Create(t.Context(), f.live+" and lost", "smf", nil)
	must(t, err)
	f.Await("a rollback would be noticed", func() error { return health.AwaitNoted(t.Context(), admin.NewClient(f.Config), 1) })
	rollBack()
	f.AwaitState(rig.RecoveryRequired, f.voters[1]...)
	f.recoverWithoutRepair(1)
	flags := f.takingFrom(f.ended, f.repair("--group", "1"))
	wantText(t, f.repair(flags...), "Every alias is on one session")
	f.expectOneCarrier(f.live)

	expectDoubt := func(when string, want bool) {
		var now *recovery.AliasRepair
		f.Await("a look at the fleet", func() (err error) {
			now, err = recovery.BeginAliasRepair(t.Context(), admin.NewClient(f.Config))
			return err
		})
		if now.MayHaveComeBack(f.ended) != want || now.MayHaveComeBack(f.live) {
			t.Errorf("%s, the groups are in doubt: %v and %v", when, now.MayHaveComeBack(f.ended), now.MayHaveComeBack(f.live))
		}
	}
	recoverWithNoLoss := func() {
		f.latch(0, 3)
		f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
		f.recover(0)
		f.repair("--group", "0")
	}
	recoverWithNoLoss()
	expectDoubt("after a later recovery and its repair", true)
	f.repair("--all")
	expectDoubt("after a repair of all aliases", false)
	recoverWithNoLoss()
	expectDoubt("after one more recovery", false)
}

// The last release forms the fleet at level 4. Only its last group runs below that level for a while.
func TestAGroupThatWasRecoveredBelowLevel4IsRetiredOnlyAfterARepairOfAllAliases(t *testing.T) {
	if testing.Short() {
		t.Skip("it recovers a group, and retires it")
	}
	t.Parallel()
	f := &contestedFleet{movingFleet: &movingFleet{Fleet: rigtest.New(t, rig.Options{Groups: 2, Unenrolled: true}), t: t}}
	update := rigtest.Outdate(t, f.Fleet)
	outdated := f.Env
	f.Env = nil
	f.voters = f.Boot()
	expectNotes := func(want bool) {
		if notes, err := f.Config.LossNotes(); err != nil || (len(notes) > 0) != want {
			t.Errorf("the folder has the notes %v, with error %v", notes, err)
		}
	}
	f.Env = outdated
	f.latchAndWait(1, 3)
	f.recoverWithoutRepair(1, "--allow-wrong-aliases", "--dead", "g1")
	expectNotes(true)
	f.upgradeAll(update)
	f.MustFail("--all --aliases", "upgrade", "--dry-run")
	f.Await("the shrink is refused", func() error {
		out, err := f.Run("resize", "--groups", "1")
		if err == nil {
			t.Fatal("[alias] the only group that showed the loss has been retired")
		}
		return rig.Says(out, "--all --aliases")
	})
	f.repair("--all")
	expectNotes(false)
	f.Await("the shrink", func() error {
		_, err := f.Run("resize", "--groups", "1")
		return err
	})
}

func TestAfterMovesBothWaysASoundReservationDecidesWhoKeepsAnAlias(t *testing.T) {
	f := newContestedFleet(t, 3, 2)
	f.swap()
	wantText(t, f.repair("--group", "0"), "Every alias is on one session")
	f.expectOneCarrier(f.live)
}

func TestARepairThatCannotTellWhoKeepsAnAliasAsksTheOperator(t *testing.T) {
	f := newContestedFleet(t, 3, 0)
	f.swap()
	f.latch(2, 5)
	f.AwaitState(rig.RecoveryRequired, f.voters[2]...)
	f.recoverWithoutRepair(2)
	flags := f.takingFrom(f.ended, f.repair("--group", "0"))

	sessions := client.Bytes(f.dial())
	ctx, cancel := context.WithTimeout(t.Context(), f.Patience)
	defer cancel()
	elsewhere := nameIn(keyspace.Even(3), 2)
	_, err := sessions.Create(ctx, elsewhere, "smf", nil, client.Alias(elsewhere))
	must(t, err) // the group that has no part in the contest is open again
	ctx, cancel = context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if found, err := sessions.Lookup(ctx, f.aliases[0]); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("[alias] a look-up of a contested alias finds %q and %v", found.Key, err)
	}
	awaitStatus(f.Fleet, "--aliases")
	f.Await("the check fails", func() error {
		out, _ := f.Run("status", "--wait", "1s", "--only", "aliases")
		return rig.Says(out, "after 1s, a group awaits a repair")
	})

	wantText(t, f.repair(flags...), "Every alias is on one session")
	f.MustRun("status", "--wait", f.Patience.String(), "--only", "aliases")
	f.expectOneCarrier(f.live)
}

func TestARepairAsksAgainIfItsCodesAreFromBeforeTheLastRecovery(t *testing.T) {
	f := newContestedFleet(t, 2, 0)
	f.swap()
	old := f.takingFrom(f.live, f.repair("--group", "0"))
	f.latch(0, 3)
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	f.recoverWithoutRepair(0)
	wantText(t, f.repair(f.takingFrom(f.ended, f.repair(old...))...), "Every alias is on one session")
	f.expectOneCarrier(f.live)
}

func TestTwoOperatorsWhoChooseOppositeLosersAtOnceLeaveEachAliasOnOneSession(t *testing.T) {
	f := newContestedFleet(t, 2, 0)
	f.swap()
	offer := f.repair("--group", "0")
	commands := [][]string{f.takingFrom(f.ended, offer), append(f.takingFrom(f.live, offer), "--dir", f.copyFolder())}
	var both sync.WaitGroup
	for _, flags := range commands {
		both.Go(func() { _, _ = f.Run("recover", append(flags, "--aliases")...) })
	}
	both.Wait()
	f.repair(commands[0]...) // in case an election has stopped both
	f.expectOneCarrier(f.ended, f.live)
}

// Two commands seldom act in the same instant, so here each repair waits for the other before it decides about the first alias.
func TestTwoRepairsInStepThatAreGivenOppositeLosersLeaveEachAliasOnOneSession(t *testing.T) {
	f := newContestedFleet(t, 2, 0)
	f.swap()
	offer := f.repair("--group", "0")
	var now *recovery.AliasRepair
	f.Await("a look at the fleet", func() (err error) {
		now, err = recovery.BeginAliasRepair(t.Context(), admin.NewClient(f.Config))
		return err
	})
	ctx, cancel := context.WithTimeout(t.Context(), f.Patience)
	defer cancel()
	var ready, both sync.WaitGroup
	ready.Add(2)
	for _, loser := range []string{f.ended, f.live} {
		isReady := sync.OnceFunc(ready.Done)
		repair := &aliases.Repair{
			Client: rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[1], RepairsAliases: true}),
			Map:    now.Map, Suspect: now.Map.Ranges(), TokensAreVoid: true, Take: f.takingFrom(loser, offer)[1:2],
			EachHeir: func(context.Context, []keyspace.Range, func(adminapi.Heir)) error { return nil },
			Doubts: func(context.Context) (aliases.Doubts, error) {
				isReady()
				ready.Wait()
				return now, nil
			},
			Taken: func(string, string, string) {}, Progress: func() {},
		}
		both.Go(func() {
			defer isReady()
			if undecided, err := repair.Run(ctx); err != nil || len(undecided) != len(f.aliases)-1 {
				t.Errorf("a repair left %v, with error %v", undecided, err)
			}
		})
	}
	both.Wait()
	f.repair(f.takingFrom(f.ended, offer)...)
	f.expectOneCarrier(f.ended, f.live)
}

// Beside a stuck move, the command leaves it to the repair to void the tokens.
func TestARepairVoidsOldTokensThoughNoSessionCarriesAnAlias(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 1})
	f.Boot()
	c := rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0], RepairsAliases: true})
	write := func(command string) string {
		reply, err := c.Raw().Write(t.Context(), bytes.Fields([]byte(command)))
		must(t, err)
		return string(reply)
	}
	token := strings.Fields(write("ALIAS.RESERVE address ue"))[1]
	repair := &aliases.Repair{
		Client: c, Map: keyspace.Even(1), Suspect: keyspace.Even(1).Ranges(), Progress: func() {},
		EachHeir: func(context.Context, []keyspace.Range, func(adminapi.Heir)) error { return nil },
	}
	_, err := repair.Run(t.Context())
	must(t, err)
	if reply := write("SESSION.CREATE ue smf v ALIAS address " + token); !strings.HasPrefix(reply, "-REVOKED") {
		t.Errorf("[alias] a token from before the repair gets %q", reply)
	}
}

func TestARepairMarksTheSchemaOfANudsfRecordThatLosesItsUniqueValue(t *testing.T) {
	t.Parallel()
	f := &contestedFleet{movingFleet: &movingFleet{Fleet: rigtest.New(t, rig.Options{Groups: 2}), t: t}}
	f.voters = f.Boot()
	const storage = "udsf:realm/storage/"
	tags, id := keyspace.Even(2).Tags(), 0
	schema := func() string { return fmt.Sprint(storage, "meta-schemas/", id) }
	for keyspace.Even(2).OwnerOfKey([]byte(schema())) != 1 {
		id++
	}
	sessions := client.Bytes(f.dial())
	put := func(key string, options ...client.Option) {
		_, _, err := sessions.Put(t.Context(), key, nil, options...)
		must(t, err)
	}
	f.ended, f.live = storage+"records/{"+tags[0]+"}", storage+"records/{"+tags[1]+"}"
	unique := []client.Option{client.Alias(storage + "unique/{" + tags[1] + "}"), client.AddTag("schema", fmt.Sprint(id))}
	put(schema())
	put(f.ended, unique...)
	rollBack := f.snapshot(0)
	_, err := sessions.Remove(t.Context(), f.ended)
	must(t, err)
	put(f.live, unique...)
	f.Await("a rollback would be noticed", func() error { return health.AwaitNoted(t.Context(), admin.NewClient(f.Config), 0) })
	rollBack()
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	f.recoverWithoutRepair(0)
	out := f.repair("--group", "0")
	marked, err := client.Bytes(f.dial()).Get(t.Context(), schema())
	if err != nil || marked.Tags["contested"] == "" {
		t.Errorf("[alias] the schema has the tags %v, with error %v, after:\n%s", marked.Tags, err, out)
	}
}

// The recovered group may have brought back records from before the schema had a UNIQUE_KEY. They have no aliases to contest.
func TestARepairHasEveryNudsfSchemaChecked(t *testing.T) {
	f := newContestedFleet(t, 2, 0)
	const schema = "udsf:realm/storage/meta-schemas/ue"
	version, _, err := client.Bytes(f.dial()).Put(t.Context(), schema, []byte("kept"))
	must(t, err)
	out := f.repair("--group", "0")
	marked, err := client.Bytes(f.dial()).Get(t.Context(), schema)
	if err != nil || marked.Tags["unchecked"] == "" || marked.Tags["etag"] != fmt.Sprint(version) || string(marked.Value) != "kept" {
		t.Errorf("[alias] the schema is %+v, with error %v, after:\n%s", marked, err, out)
	}
}

func TestAServiceThatResumesARepairLogsNoSession(t *testing.T) {
	f := newContestedFleet(t, 2, 1)
	pod := startDaemon(t, f.Fleet, "page", "--dir", f.Config.Dir, "--resume-repairs", "--port", fmt.Sprint(rigtest.Ports(t, 1)))
	out := pod.await("lost alias")
	if strings.Contains(out, f.ended) || strings.Contains(out, f.live) || strings.Contains(out, "}address") {
		t.Errorf("its log is:\n%s", out)
	}
}
