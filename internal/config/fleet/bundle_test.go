package fleet

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/require"
)

var ok = require.NoError

// onHosts is one group on h0 to h4.
func onHosts(t *testing.T) *Config {
	return must(Init(t.TempDir(), Options{Groups: 1, Hosts: must(ParseHosts(strings.Fields("h0 h1 h2 h3 h4")))}))
}

func anyHost(string) error { return nil }

func joined(t *testing.T, c *Config, host string) *Config {
	t.Helper()
	folder := Folder(t.TempDir())
	ok(t, c.WriteJoin(host))
	must(folder.Join(t.Context(), c.JoinPath(host), anyHost))
	return must(Load(folder.Dir))
}

// offer sends one folder's bundle to another, as the network would, and insists on how it stood.
func offer(t *testing.T, from, to *Config, want bundle.Relation) {
	t.Helper()
	offerBundle(t, from.WholeBundle(), to, want)
}

func offerBundle(t *testing.T, b *bundle.Bundle, to *Config, want bundle.Relation) {
	t.Helper()
	before := contentsOf(to)
	taken, err := to.Take(t.Context(), must(bundle.Parse(bytes.NewReader(b.Encode()))), "")
	if err != nil || taken.Relation != want {
		t.Fatalf("[bundle-order] its relation is %d, not %d: %v", taken.Relation, want, err)
	}
	if want != bundle.Newer && want != bundle.Same && !maps.Equal(before, contentsOf(to)) {
		t.Fatal("the folder has changed")
	}
}

func contentsOf(c *Config) map[string]string {
	contents := map[string]string{}
	_ = fs.WalkDir(os.DirFS(c.Dir), ".", func(name string, entry fs.DirEntry, _ error) error {
		if !entry.IsDir() && !strings.HasPrefix(name, lockFile) {
			contents[name] = string(must(os.ReadFile(c.path(name))))
		}
		return nil
	})
	return contents
}

func wantUsers(t *testing.T, c *Config, want ...string) {
	t.Helper()
	var got []string
	for _, u := range must(c.Users()).Users {
		got = append(got, u.Name)
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Fatalf("the users are %v, not %v", got, want)
	}
}

func removeUser(t *testing.T, c *Config, name string) error {
	return c.ChangeUsers(t.Context(), "user remove", func(l *users.List) error { return l.Remove(name) })
}

func editConfig(t *testing.T, c *Config, old, replacement string) {
	t.Helper()
	text := string(must(os.ReadFile(c.path(configFile))))
	if !strings.Contains(text, old) {
		t.Fatalf("fleet.toml lacks %s", old)
	}
	ok(t, os.WriteFile(c.path(configFile), []byte(strings.Replace(text, old, replacement, 1)), public))
}

func apply(t *testing.T, c *Config, o ApplyOptions) error {
	o.Show = func(Difference) {}
	return must(Load(c.Dir)).Apply(t.Context(), o)
}

func splitFrom(others ...*Config) (o ApplyOptions) {
	for _, other := range others {
		o.Splits = append(o.Splits, other.WholeBundle())
	}
	return o
}

// thiefOf is a copy of the operator's folder with the operator's key, and not the authority's.
func thiefOf(t *testing.T, c *Config) *Config {
	thief := copyOf(t, c)
	ok(t, os.Remove(thief.path(operatorDir, authorityFile)))
	return thief
}

// peersAccept reports whether the voter of one host's folder lets another's connect.
func peersAccept(listener, caller *Config) bool {
	credentials := func(c *Config) *Credentials {
		v := c.VotersOn(c.JoinedAs())[0]
		return must(c.Credentials(v.Group, v.Slot))
	}
	calling := credentials(caller).PeerTLS()
	calling.VerifyConnection = nil
	_, err := handshake(calling, credentials(listener).PeerTLS())
	return err == nil
}

func admits(listener, caller *Config) bool {
	return bundle.Admits(caller.BundleLogin("", nil), nil, listener.Bundle().Readers()...)
}

func TestAHostThatWasGivenEveryCertificateKeepsOnlyThoseOfItsVoters(t *testing.T) {
	hosts := must(ParseHosts(strings.Fields("h0 h1 h2 h3 h4")))
	c := must(Init(t.TempDir(), Options{Groups: 1, Hosts: hosts, Unbundled: true}))
	host, own, guest := copyOf(t, c), c.VotersOn("h0"), c.VotersOn("h1")[0]
	ok(t, os.RemoveAll(host.path(operatorDir)), os.MkdirAll(host.DataDir(guest.Group, guest.Slot), 0o700))
	ok(t, apply(t, c, ApplyOptions{}))
	must(host.Take(t.Context(), c.WholeBundle(), "h0"))
	for v := range c.Everyone() {
		if _, err := os.Stat(host.path(certificatePath(v))); (err == nil) != (slices.Contains(own, v) || v == guest) {
			t.Errorf("the certificate of %v: %v", v, err)
		}
	}
}

func TestAHostTakesNoBundleThatAnotherOperatorCouldNotGoOnFrom(t *testing.T) {
	c := onHosts(t)
	host, colleague := joined(t, c, "h0"), copyOf(t, c)
	offer(t, c, host, bundle.Same)
	ok(t, c.AddHost(t.Context(), Host{Name: "h5"}))
	_, err := host.Take(t.Context(), c.Bundle(), "") // which has no packets, and h0's has not changed
	if !errors.Is(err, bundle.ErrNoPacket) {
		t.Errorf("it gave %v", err)
	}
	offer(t, host, colleague, bundle.Same)
}

func TestANewOperatorsKeyBringsNoRevokedHostBack(t *testing.T) {
	c := onHosts(t)
	colleague := copyOf(t, c)
	ok(t, colleague.RevokeHost(t.Context(), "h4"), c.AddHost(t.Context(), Host{Name: "h5"}))
	wantError(t, c.RenewOperator(t.Context(), colleague.WholeBundle()), "changes that this folder lacks")
	ok(t, c.AddHost(t.Context(), Host{Name: "h6"}))
	wantError(t, c.RenewOperator(t.Context(), colleague.WholeBundle()), "changes that this folder lacks")
	ok(t, apply(t, c, splitFrom(colleague)), c.RenewOperator(t.Context()))
}

func TestAHostGetsOnlyItsOwnSecrets(t *testing.T) {
	c := onHosts(t)
	host := joined(t, c, "h1")
	offer(t, c, host, bundle.Same) // which brings the others' packets
	own := c.VotersOn("h1")        // a witness's voter and the group's
	want := []string{bundleFile, headFile, reserveFile, packetsFile, configFile, routeKeysFile, hostKeyFile, trustPath, operatorsPath, membersPath,
		usersPath, hintKeyPath, routeKeyPath(0), certificatePath(own[0]), certificatePath(own[1])}
	if got := slices.Sorted(maps.Keys(contentsOf(host))); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Errorf("it has %v", got)
	}
	keys, _ := host.keys("")
	if opened := must(host.WholeBundle().Open(keys...)); len(opened.Packets) != 1 || opened.Private != nil {
		t.Errorf("it can read %d packets, and %v", len(opened.Packets), opened.Private)
	}
	if opened := must(c.WholeBundle().Open(must(c.OperatorKey()))); len(opened.Packets) > 0 {
		t.Error("the operator's key alone opens voters' credentials")
	}
	if b := host.Bundle(); !admits(host, host) || admits(host, onHosts(t)) ||
		bundle.Admits("00 zz", nil, b.Readers()...) {
		t.Error("the wrong logins are admitted")
	}
}

func TestAnOldBundleOrJoinFileChangesNothing(t *testing.T) {
	c := onHosts(t)
	ok(t, addUser(t, c, "smf", "write"))
	host, old := joined(t, c, "h0"), copyOf(t, c)
	ok(t, removeUser(t, c, "smf"))
	offer(t, c, host, bundle.Newer)
	offer(t, old, host, bundle.Older)
	offer(t, old, c, bundle.Older)
	before := contentsOf(host)
	must(host.Join(t.Context(), old.JoinPath("h0"), anyHost))
	if !maps.Equal(before, contentsOf(host)) {
		t.Error("an old join file changed the folder")
	}
}

func TestAnOldJoinFileDoesNotStandInForADamagedBundle(t *testing.T) {
	c := onHosts(t)
	ok(t, addUser(t, c, "smf", "write"))
	host := joined(t, c, "h0")
	ok(t, removeUser(t, c, "smf"))
	for _, size := range []int{100, len(c.Bundle().EncodeFor())} { // within the head, and within the packets
		offer(t, c, host, bundle.Newer)
		ok(t, os.Truncate(host.BundlePath(), int64(size)))
		before := contentsOf(host)
		_, err := host.Join(t.Context(), c.JoinPath("h0"), anyHost)
		if wantError(t, err, "cut short"); !maps.Equal(before, contentsOf(host)) {
			t.Error("the removed user is back")
		}
	}
}

func TestAnOldFileInTheOperatorsFolderIsNeverPublished(t *testing.T) {
	c := onHosts(t)
	ok(t, addUser(t, c, "smf", "write"))
	old := contentsOf(c)
	ok(t, removeUser(t, c, "smf"))
	c = resized(t, c, 2)
	for _, name := range []string{usersPath, configFile, routeKeysFile} {
		ok(t, os.WriteFile(c.path(name), []byte(old[name]), secret))
	}
	stale := must(Load(c.Dir))
	wantError(t, apply(t, stale, ApplyOptions{}), "`muster pull` puts the latest back")
	wantError(t, stale.Become(must(stale.Resized(stale.Extend(3, stale.Hosts()), nil))), "muster pull")
	ok(t, addUser(t, stale, "amf", "read"))
	host := joined(t, c, "h0")
	if wantUsers(t, host, "amf"); host.Groups != 2 {
		t.Errorf("the host has %d groups", host.Groups)
	}
	if kept := must(c.Unpack(t.Context())); must(Load(c.Dir)).Groups != 2 || len(kept) != 1 {
		t.Errorf("unpacking kept %v", kept)
	}
}

func TestAForgedOrDamagedBundleChangesNothing(t *testing.T) {
	c := onHosts(t)
	host := joined(t, c, "h0")
	forger := copyOf(t, c)
	ok(t, os.Remove(forger.BundlePath()), forger.create(true), addUser(t, forger, "evil", "write"))
	offer(t, forger, host, bundle.Foreign)
	offer(t, onHosts(t), host, bundle.Foreign)
	ok(t, forger.WriteJoin("h0"), c.WriteJoin("h1"))
	for path, want := range map[string]string{
		forger.JoinPath("h0"): "not from the fleet", c.JoinPath("h1"): "the folder of h0", c.BundlePath(): "host add",
	} {
		_, err := host.Join(t.Context(), path, anyHost)
		wantError(t, err, want)
	}

	ok(t, addUser(t, c, "smf", "write"))
	text, id := c.WholeBundle().EncodeFor(), c.Bundle().ID()
	for i := 0; i < len(text); i += 7 {
		changed := slices.Clone(text)
		changed[i] ^= 1
		for _, bad := range [][]byte{changed, text[:min(i, len(text)-2)]} {
			if b, err := bundle.Parse(bytes.NewReader(bad)); err == nil && b.ID() != id {
				t.Fatalf("a change of byte %d is accepted", i)
			}
		}
	}
}

func TestASplitIsEndedByNamingBothParentsAndLosesNothing(t *testing.T) {
	a := onHosts(t)
	ok(t, addUser(t, a, "gone", "read"), addUser(t, a, "left", "read"))
	b, east, west := copyOf(t, a), joined(t, a, "h0"), joined(t, a, "h1")
	ok(t, addUser(t, a, "amf", "read"), removeUser(t, a, "left"), a.AddHost(t.Context(), Host{Name: "h5"}))
	editConfig(t, b, `roll_call = "auto"`, `roll_call = "manual"`)
	ok(t, apply(t, b, ApplyOptions{}), addUser(t, b, "smf", "write"), removeUser(t, b, "gone"))
	ok(t, b.AddHost(t.Context(), Host{Name: "h6"}), b.RevokeHost(t.Context(), "h4"), b.RenewCertificates(t.Context()))
	added := joined(t, b, "h6")
	offer(t, a, east, bundle.Newer)
	offer(t, b, west, bundle.Newer)
	offer(t, a, west, bundle.Split)
	offer(t, b, east, bundle.Split)

	ok(t, apply(t, a, splitFrom(b)))
	for _, folder := range []*Config{east, west, added, b} {
		offer(t, a, folder, bundle.Newer)
		wantUsers(t, folder, "amf", "smf")
		got := fmt.Sprint(folder.Members(), must(Load(folder.Dir)).RollCall)
		if got != "[{h0 } {h1 } {h2 } {h3 } {h5 } {h6 }]manual" {
			t.Errorf("it has %s", got)
		}
	}
	if !peersAccept(east, west) {
		t.Error("the hosts refuse each other")
	}
}

func TestOfWhatBothSidesOfASplitChangedOneIsKeptButARemovalWins(t *testing.T) {
	a := onHosts(t)
	ok(t, addUser(t, a, "smf", "read"))
	b := copyOf(t, a)
	editConfig(t, a, "max_store_mib = 2048", "max_store_mib = 100")
	editConfig(t, b, "max_store_mib = 2048", "max_store_mib = 200")
	ok(t, apply(t, a, ApplyOptions{}), apply(t, b, ApplyOptions{}), removeUser(t, a, "smf"))
	ok(t, b.ChangeUsers(t.Context(), "user set", func(l *users.List) error { l.Users[0].Role = "write"; return nil }))
	for keep, want := range map[Side]int64{"": 100, Mine: 100, Theirs: 200} {
		c, o := copyOf(t, a), splitFrom(b)
		o.Keep = keep
		ok(t, apply(t, c, o))
		if wantUsers(t, c); must(Load(c.Dir)).MaxStoreMiB != want {
			t.Errorf("keeping %s does not give %d", keep, want)
		}
	}
}

func TestASplitInFleetTomlIsMergedBySettingAndOnlyAddressesNeedAChoice(t *testing.T) {
	a := must(Init(t.TempDir(), Options{Groups: 1, Hosts: zonedHosts(6, 3)}))
	b := copyOf(t, a)
	editConfig(t, a, `roll_call = "auto"`, `roll_call = "manual"`)
	editConfig(t, a, "# round_interval_ms = 4", "round_interval_ms = 7")
	editConfig(t, b, "max_store_mib = 2048", "max_store_mib = 200")
	ok(t, apply(t, a, ApplyOptions{}), must(Load(a.Dir)).AddHost(t.Context(), Host{"east", "z0"}))
	ok(t, apply(t, b, ApplyOptions{}), must(Load(b.Dir)).AddHost(t.Context(), Host{"west", "z1"}))
	b = resized(t, must(Load(b.Dir)), 2)
	for _, sides := range [][2]*Config{{a, b}, {b, a}} {
		c := copyOf(t, sides[0])
		ok(t, apply(t, c, splitFrom(sides[1])))
		c = must(Load(c.Dir))
		got := fmt.Sprintln(c.Groups, c.RollCall, c.RoundIntervalMS, c.MaxStoreMiB, c.ZoneOf("east"), c.ZoneOf("west"))
		if must(c.Credentials(1, 0)); got != "2 manual 7 200 z0 z1\n" {
			t.Errorf("it has %s", got)
		}
	}
	a = resized(t, must(Load(a.Dir)), 3)
	o := splitFrom(b)
	wantError(t, apply(t, a, o), "--keep mine or --keep theirs")
	o.Keep = Theirs
	wantError(t, apply(t, a, o), "would drop groups")
	o.Keep = Mine
	ok(t, apply(t, a, o))
}

func TestAMergeShowsOnlyWhatItChangesForTheFleet(t *testing.T) {
	mine := onHosts(t)
	theirs := copyOf(t, mine)
	editConfig(t, theirs, `roll_call = "auto"`, `roll_call = "manual"`)
	ok(t, addUser(t, mine, "smf", "write"), apply(t, theirs, ApplyOptions{}))
	o := splitFrom(must(Load(theirs.Dir)))
	o.Show = func(d Difference) {
		if !strings.Contains(d.Before, `roll_call = "manual"`) || d.After != d.Before {
			t.Errorf("the fleet is said to go from\n%s\nto\n%s", d.Before, d.After)
		}
	}
	ok(t, must(Load(mine.Dir)).Apply(t.Context(), o))
}

func TestAThiefOfTheOperatorsKeyCannotKeepTheFleet(t *testing.T) {
	c := onHosts(t)
	ok(t, addUser(t, c, "dismissed", "write"), addUser(t, c, "smf", "write"))
	thief, colleague, host := thiefOf(t, c), copyOf(t, c), joined(t, c, "h0")
	wantError(t, thief.AddHost(t.Context(), Host{Name: "lair"}), "authority")
	wantError(t, thief.RenewOperator(t.Context()), "authority")
	ok(t, removeUser(t, colleague, "dismissed"))
	offer(t, colleague, thief, bundle.Newer)
	for i := range 3 {
		ok(t, addUser(t, thief, fmt.Sprint("evil", i), "write"))
	}
	offer(t, thief, host, bundle.Newer)
	running := must(host.Credentials(0, host.VotersOn("h0")[1].Slot)) // the first is a witness's

	ok(t, c.RenewOperator(t.Context(), host.WholeBundle()))
	offer(t, c, host, bundle.Newer)
	wantUsers(t, host, "smf") // a forced change brings no removed user back
	ok(t, addUser(t, thief, "again", "write"))
	offer(t, thief, host, bundle.Older)
	if running.StandingOf(thief.BundleLogin("", nil), nil) != Unknown ||
		running.Honours(must(thief.Permit(Voter{})), Voter{}) {
		t.Error("a running voter still accepts the stolen key")
	}

	// Nor can it build on the new bundle, or read it.
	stolen := bundle.Signer{Operator: must(thief.OperatorKey())}
	_, err := stolen.Sign(new(bundle.Contents), bundle.Change{}, c.WholeBundle())
	wantError(t, err, "no operator of its fleet")
	if _, err := c.WholeBundle().Open(stolen.Operator); !errors.Is(err, bundle.ErrNoPart) {
		t.Errorf("reading gave %v", err)
	}
}

func TestAnOperatorCannotStandInForTheAuthority(t *testing.T) {
	c := onHosts(t)
	beforeRevoking := c.WholeBundle()
	ok(t, c.RevokeHost(t.Context(), "h4"))
	host, operator := joined(t, c, "h0"), bundle.Signer{Operator: must(c.OperatorKey())}
	contents := must(c.WholeBundle().Open(operator.Operator))

	beforeRevoking.History = c.Bundle().History // an operator can claim any ancestors
	offerBundle(t, must(operator.Sign(contents, bundle.Change{}, beforeRevoking)), host, bundle.Split)

	before := contentsOf(host)
	for _, name := range []string{trustPath, operatorsPath, membersPath, hostKeyFile, routeKeysFile,
		routeKeyPath(0), "../escaped"} {
		contents.Public[name], contents.Shared[name] = []byte("{}"), []byte("{}")
	}
	offerBundle(t, must(operator.Sign(contents, bundle.Change{}, c.WholeBundle())), host, bundle.Newer)
	for _, name := range []string{bundleFile, headFile, packetsFile, reserveFile} {
		before[name] = contentsOf(host)[name]
	}
	if !maps.Equal(before, contentsOf(host)) {
		t.Error("it replaced one of the authority's files")
	}

	contents.Public[configFile] = []byte("nonsense")
	_, err := host.Take(t.Context(), must(operator.Sign(contents, bundle.Change{}, host.WholeBundle())), "")
	wantError(t, err, "cannot use the bundle's files")
}

func TestAHostThatWasAwayThroughTwoRotationsCatchesUpAndTheOldAuthorityIsPowerless(t *testing.T) {
	c := onHosts(t)
	away, present, thief := joined(t, c, "h0"), joined(t, c, "h1"), copyOf(t, c)
	for range 2 {
		for _, step := range []func(context.Context) error{c.BeginAuthority, c.SwitchAuthority, c.FinishAuthority} {
			ok(t, step(t.Context()))
			offer(t, c, present, bundle.Newer)
		}
	}
	if peersAccept(present, away) || !admits(present, away) {
		t.Error("it should be able to fetch, and to do nothing else")
	}
	offer(t, present, away, bundle.Newer)
	if !peersAccept(present, away) || !peersAccept(away, present) {
		t.Error("it has not caught up")
	}
	ok(t, thief.RenewOperator(t.Context()))
	offer(t, thief, away, bundle.Older)
	ok(t, thief.BeginAuthority(t.Context()))
	offer(t, thief, away, bundle.Foreign)
}

func TestNothingNewIsEncryptedToARevokedHostAndAllItsCertificatesAreRefused(t *testing.T) {
	c := onHosts(t)
	host, earlier := joined(t, c, "h0"), joined(t, c, "h4")
	ok(t, c.RenewCertificates(t.Context()))
	stolen := joined(t, c, "h4")
	ok(t, c.RevokeHost(t.Context(), "h4"), c.RenewCertificates(t.Context()), c.RenewRouteKeys(t.Context()))
	offer(t, c, host, bundle.Newer)
	_, err := stolen.Take(t.Context(), c.WholeBundle(), "")
	if !errors.Is(err, bundle.ErrNoPart) || admits(host, stolen) {
		t.Errorf("the stolen key gave %v", err)
	}
	ok(t, c.AddHost(t.Context(), Host{Name: "h4"}))
	offer(t, c, host, bundle.Newer)
	if peersAccept(host, stolen) || peersAccept(host, earlier) || !peersAccept(host, joined(t, c, "h4")) {
		t.Error("[revoked-host] only the new machine of that name should be accepted")
	}
	must(stolen.Join(t.Context(), c.JoinPath("h4"), anyHost))
	ok(t, c.RevokeHost(t.Context(), "h1"), c.RevokeHost(t.Context(), "h2"))
	wantError(t, c.RevokeHost(t.Context(), "h3"), "with 2 voters")
}

func TestAFolderIsRebuiltFromItsKeysWithTheFormedGroups(t *testing.T) {
	c := resized(t, onHosts(t), 2)
	ok(t, c.RecordFormed(0, 1), c.PublishRecords(t.Context(), "resize"))

	rebuilt := Folder(t.TempDir())
	ok(t, os.CopyFS(rebuilt.path(operatorDir), os.DirFS(c.path(operatorDir))))
	offer(t, onHosts(t), rebuilt, bundle.Foreign)
	offer(t, c, rebuilt, bundle.Newer)
	want := contentsOf(c)
	delete(want, formedFile)
	if rebuilt = must(Load(rebuilt.Dir)); !maps.Equal(contentsOf(rebuilt), want) {
		t.Errorf("it has %v", slices.Sorted(maps.Keys(contentsOf(rebuilt))))
	}
	if len(must(rebuilt.Formed())) != 2 {
		t.Error("it lacks the formed groups")
	}
}

func TestAHostFromBeforeBundlesAdoptsOnlyItsAuthoritys(t *testing.T) {
	c := must(Init(t.TempDir(), Options{Groups: 1, Hosts: onHosts(t).Hosts(), Unbundled: true}))
	host, thief := copyOf(t, c), copyOf(t, c)
	ok(t, os.RemoveAll(host.path(operatorDir)))

	// This thief has the operator's key and the host's files, and makes an authority.
	ok(t, os.WriteFile(thief.path(operatorDir, authorityFile), must(c.newAuthority()), secret))
	ok(t, thief.amend(t.Context(), "", func(d *draft) error { d.trustOnly(d.authority); return nil }))
	ok(t, apply(t, thief, ApplyOptions{}), apply(t, c, ApplyOptions{}))
	before := contentsOf(host)
	if taken := must(host.Take(t.Context(), thief.WholeBundle(), "h2")); taken.Relation != bundle.Foreign {
		t.Error("it took the thief's")
	}
	must(host.Take(t.Context(), c.WholeBundle(), "h2"))
	after := contentsOf(host)
	for _, name := range []string{bundleFile, headFile, reserveFile, packetsFile, hostKeyFile, membersPath} {
		delete(after, name)
	}
	for _, v := range slices.Concat(c.VotersOn("h0"), c.VotersOn("h1"), c.VotersOn("h3"), c.VotersOn("h4")) {
		delete(before, certificatePath(v))
	}
	if delete(before, passwordsPath); host.JoinedAs() != "h2" || !maps.Equal(before, after) {
		t.Errorf("it is %q, or its files have changed", host.JoinedAs())
	}
}

func TestAnEditThatPutsAGroupAtRiskIsRefused(t *testing.T) {
	c := onHosts(t)
	ok(t, c.AddHost(t.Context(), Host{Name: "h5"}), c.AddHost(t.Context(), Host{Name: "h6"}))
	for want, edits := range map[string][]string{
		"first run `muster host add hh`": {`"h0:`, `"hh:`},
		"2 voters on one host":           {`"h0:7000`, `"h1:7100`},
		"would change hosts at once":     {`"h0:`, `"h5:`, `"h1:`, `"h6:`},
		"and this fleet is":              {c.Name, "other"},
	} {
		edited := copyOf(t, c)
		for edit := range slices.Chunk(edits, 2) {
			editConfig(t, edited, edit[0], edit[1])
		}
		wantError(t, apply(t, edited, ApplyOptions{}), want)
		offer(t, edited, c, bundle.Same)
	}
}

func TestAFullDiskLeavesAFolderAsItWas(t *testing.T) {
	// A limit on the size of files stands in for it. That binds a whole process, so the test gets its own.
	const alone = "MUSTER_TEST_ALONE"
	if os.Getenv(alone) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), alone+"=1")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%s", err, out)
		}
		return
	}
	c := onHosts(t)
	host := joined(t, c, "h0")
	ahead := copyOf(t, c)
	ok(t, ahead.RenewCertificates(t.Context()))
	before := []map[string]string{contentsOf(c), contentsOf(host)}

	// Under this limit every file but the bundle can be written.
	var usual syscall.Rlimit
	signal.Ignore(syscall.SIGXFSZ)
	ok(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
	ok(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 4096, Max: usual.Max}))
	_, takeErr := host.Take(t.Context(), ahead.WholeBundle(), "")
	signErr := addUser(t, c, "smf", "write")
	ok(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual))
	for i, err := range []error{signErr, takeErr} {
		if wantError(t, err, "file too large"); !maps.Equal(before[i], contentsOf([]*Config{c, host}[i])) {
			t.Errorf("folder %d has changed", i)
		}
	}
	offer(t, ahead, host, bundle.Newer)
}

func TestAHostReplacesADamagedBundleAndPutsItsFilesBack(t *testing.T) {
	c := onHosts(t)
	host := joined(t, c, "h0")
	offer(t, c, host, bundle.Same)
	want := contentsOf(host)
	ok(t, os.RemoveAll(host.path(credentialsDir)), os.Truncate(host.path(configFile), 9))
	must(host.Unpack(t.Context()))
	ok(t, os.Truncate(host.BundlePath(), 100))
	offer(t, c, host, bundle.Newer)
	if !maps.Equal(contentsOf(host), want) {
		t.Error("it is not as it was")
	}
}

func TestMoreHostsThanOneAgeHeaderHolds(t *testing.T) {
	c, last := onHosts(t), ed25519.PrivateKey(nil)
	ok(t, c.amendMembers(t.Context(), "", func(d *draft, m members) error {
		for i := range 1030 {
			last = newKey()
			m[fmt.Sprint("x", i)] = member{Key: bundle.Public(last)}
		}
		d.setMembers(m)
		return nil
	}))
	for _, key := range []ed25519.PrivateKey{last, must(c.OperatorKey())} {
		if must(c.WholeBundle().Open(key)).Shared[usersPath] == nil {
			t.Error("a key cannot read the users")
		}
	}
}

// Hosts hold such files, so this one is never rewritten. Its keys are those of no fleet.
func TestAJoinFileOfVersion1CanBeRead(t *testing.T) {
	folder := Folder(t.TempDir())
	must(folder.Join(t.Context(), filepath.Join("testdata", "version-1.join"), anyHost))
	if folder.JoinedAs() != "db1" || must(Load(folder.Dir)).Groups != 1 {
		t.Errorf("it has %v", contentsOf(folder))
	}
}

// BenchmarkAChangeOfUsers is what the operator and one host each do in a fleet of 2,000 voters on 200 hosts.
func BenchmarkAChangeOfUsers(b *testing.B) {
	c := must(Init(b.TempDir(), Options{Groups: 400, Hosts: zonedHosts(200, 3)}))
	host := Folder(b.TempDir())
	ok(b, c.WriteJoin("h0"))
	must(host.Join(b.Context(), c.JoinPath("h0"), anyHost))
	must(host.Take(b.Context(), c.WholeBundle(), ""))
	for i := 0; b.Loop(); i++ {
		ok(b, c.ChangeUsers(b.Context(), "user add", func(l *users.List) error {
			l.Add(users.User{Name: fmt.Sprint("u", i), Role: "read", Hashes: hashesOf("")})
			return nil
		}))
		must(host.Take(b.Context(), c.Bundle(), ""))
	}
	b.ReportMetric(float64(len(c.Bundle().EncodeFor())), "bytes-sent")
	b.ReportMetric(float64(len(c.WholeBundle().Encode())), "bytes-whole")
}

func TestAChangeOfUsersLeavesAHostsPacketsAloneAndTheHostStillPassesThemOn(t *testing.T) {
	c := onHosts(t)
	host, colleague := joined(t, c, "h0"), copyOf(t, c)
	offer(t, c, host, bundle.Same)
	before := must(os.Stat(host.path(packetsFile)))
	ok(t, addUser(t, c, "smf", "write"))
	offerBundle(t, c.Bundle(), host, bundle.Newer)
	wantUsers(t, host, "smf")
	if differs(before, must(os.Stat(host.path(packetsFile)))) {
		t.Error("the packets were written again")
	}

	ok(t, c.AddHost(t.Context(), Host{Name: "h5"}))
	changed := c.WholeBundle().EncodeBeyond(host.Bundle())
	offerBundle(t, must(bundle.Parse(bytes.NewReader(changed))), host, bundle.Newer)
	ok(t, removeUser(t, c, "smf"))
	offerBundle(t, c.Bundle(), host, bundle.Newer)
	var passed bytes.Buffer
	ok(t, host.CopyBundle(&passed, host.Bundle()))
	if !bytes.Equal(passed.Bytes(), c.WholeBundle().Encode()) {
		t.Error("the host passes on another bundle than the operator's")
	}
	offerBundle(t, must(bundle.Parse(&passed)), colleague, bundle.Newer)

	ok(t, os.Truncate(host.path(packetsFile), before.Size()-100))
	offer(t, c, host, bundle.Same)
	if host.WholeBundle().Missing() > 0 {
		t.Error("damaged packets were not replaced")
	}
}

func TestAHostThatHasLostItsBundleTakesNoOlderOne(t *testing.T) {
	c := onHosts(t)
	ok(t, addUser(t, c, "smf", "write"))
	host, old := joined(t, c, "h0"), copyOf(t, c)
	ok(t, removeUser(t, c, "smf"))
	offer(t, c, host, bundle.Newer)
	want := contentsOf(host)
	ok(t, os.Remove(host.BundlePath()))
	offer(t, old, host, bundle.Older)
	_, err := host.Join(t.Context(), old.JoinPath("h0"), anyHost)
	wantError(t, err, "Another host will supply one")
	wantError(t, err, "all here but that, data/, witness/ and served/")
	wantUsers(t, host)

	ok(t, c.WriteJoin("h0"))
	must(host.Join(t.Context(), c.JoinPath("h0"), anyHost))
	if !maps.Equal(contentsOf(host), want) {
		t.Error("a join file that is not old did not put the bundle back")
	}
}

// Renames in two directories need not reach the disk in order, so any of a change's files may be the old one.
func TestAHostStartsOnWholeFilesAfterAPowerCutDuringAChange(t *testing.T) {
	c := onHosts(t)
	host, first := joined(t, c, "h0"), copyOf(t, c)
	before := contentsOf(host)
	ok(t, addUser(t, c, "smf", "write"), c.RenewRouteKeys(t.Context()))
	offer(t, c, host, bundle.Newer)
	after := contentsOf(host)
	delete(before, reserveFile)
	changed := slices.DeleteFunc(slices.Sorted(maps.Keys(before)), func(n string) bool { return before[n] == after[n] })
	for lost := range 1 << len(changed) {
		for i, name := range changed {
			if lost>>i&1 == 1 {
				ok(t, os.WriteFile(host.path(name), []byte(before[name]), secret))
			}
		}
		must(host.Join(t.Context(), first.JoinPath("h0"), anyHost))
		want, got := after, contentsOf(host)
		if got[bundleFile] == before[bundleFile] {
			want = before
		}
		for _, name := range changed {
			if name != packetsFile && got[name] != want[name] {
				t.Fatalf("after losing %b of %q, %s is not the bundle's", lost, changed, name)
			}
		}
		offer(t, c, host, host.Compare(c.Bundle()))
	}
}

func TestAddressesThatAMergeOnlyTookInConflictWithNoLaterChange(t *testing.T) {
	a := must(Init(t.TempDir(), Options{Groups: 1, Hosts: zonedHosts(6, 3)}))
	b := copyOf(t, a)
	ok(t, addUser(t, b, "smf", "read"))
	a = resized(t, a, 2)
	ok(t, apply(t, b, splitFrom(a)))
	a, b = resized(t, must(Load(a.Dir)), 3), must(Load(b.Dir))
	for _, sides := range [][2]*Config{{a, b}, {b, a}} {
		c := copyOf(t, sides[0])
		ok(t, apply(t, c, splitFrom(sides[1])))
		if wantUsers(t, c, "smf"); must(Load(c.Dir)).Groups != 3 {
			t.Error("the later resize is lost")
		}
	}
	wantError(t, apply(t, a, splitFrom(resized(t, b, 4))), "--keep mine or --keep theirs")
}

func TestAKeyThatIsRemovedDuringAMergeStaysRemoved(t *testing.T) {
	a := must(Init(t.TempDir(), Options{Groups: 1, Hosts: zonedHosts(6, 3)}))
	other := must(Init(t.TempDir(), Options{Groups: 1, Hosts: zonedHosts(6, 3)}))
	b := copyOf(t, a)
	ok(t, addUser(t, b, "smf", "read"))
	was, extra := must(os.ReadFile(a.path(operatorsPath))), must(os.ReadFile(other.path(operatorsPath)))
	ok(t, os.WriteFile(a.path(operatorsPath), []byte(string(was)+string(extra)), 0o644))
	ok(t, apply(t, a, ApplyOptions{}))
	c := copyOf(t, a)
	ok(t, addUser(t, c, "amf", "read"))
	ok(t, os.WriteFile(a.path(operatorsPath), was, 0o644))
	ok(t, apply(t, a, splitFrom(must(Load(b.Dir)))))
	has := func(c *Config) bool {
		return strings.Contains(string(must(os.ReadFile(c.path(operatorsPath)))), string(extra))
	}
	if has(a) || !has(c) {
		t.Fatal("only the third folder should still have the key")
	}
	ok(t, apply(t, c, splitFrom(must(Load(a.Dir)))))
	if has(c) {
		t.Error("the removed key is back")
	}
}

func TestABundleWithAnEarlierReleasesMovesIsStillTakenAndAmended(t *testing.T) {
	c := resized(t, onHosts(t), 2)
	other := copyOf(t, c)
	ok(t, c.amend(t.Context(), "resize", func(d *draft) error {
		d.files[movesFile] = []byte(`{"finished":{"first_groups":1}}`)
		return nil
	}))
	offer(t, c, other, bundle.Newer)
	offer(t, resized(t, must(Load(other.Dir)), 3), c, bundle.Newer)
}

func TestOnlyTheNewHostOfAnInterruptedGrowIsUninvited(t *testing.T) {
	c := onHosts(t)
	before, hosts := c.Groups, append(c.Hosts(), Host{Name: "new", Zone: c.Hosts()[0].Zone})
	require.NoError(t, c.Become(must(c.Resized(c.Extend(before+1, hosts), hosts))))
	c = must(Load(c.Dir))
	if got := c.Uninvited(before); !slices.Equal(got, []string{"new"}) {
		t.Errorf("join files would be written for %v", got)
	}
	require.NoError(t, c.WriteJoin("new"))
	if got := c.Uninvited(before); got != nil {
		t.Errorf("join files would be written again for %v", got)
	}
}

func TestAMergeKeepsOneSidesAddressesAndTheOthersNewGroups(t *testing.T) {
	moved := must(Init(t.TempDir(), Options{Groups: 1, Hosts: zonedHosts(6, 3)}))
	grown := resized(t, copyOf(t, moved), 2)
	addr := HostOf(moved.Addr(0, 1)) + ":9990"
	editConfig(t, moved, moved.Addr(0, 1), addr)
	ok(t, apply(t, moved, ApplyOptions{}))
	o := splitFrom(must(Load(moved.Dir)))
	o.CheckMerge = func(side, merged *Config) error {
		if side.Addr(0, 1) == addr && merged.Addr(0, 1) != addr {
			return fmt.Errorf("a voter serves at %s", addr)
		}
		return nil
	}
	o.Keep = Mine
	wantError(t, apply(t, grown, o), "a voter serves")
	o.Keep = Theirs
	ok(t, apply(t, grown, o))
	merged := must(Load(grown.Dir))
	if must(merged.Credentials(1, 0)); merged.Groups != 2 || merged.Addr(0, 1) != addr {
		t.Errorf("%d groups are in service, of %v", merged.Groups, merged.Voters)
	}
}

// With --offline the command takes no turn, and does just this in each folder.
func TestOpenBugTwoOfflineRotationsOfTheAuthorityCannotBeJoined(t *testing.T) {
	one := onHosts(t)
	other := copyOf(t, one)
	ok(t, one.BeginAuthority(t.Context()), other.BeginAuthority(t.Context()))
	openbug.Shows(t, one.Bundle().Compare(other.Bundle()) == bundle.Foreign, "each folder takes the other's files for another fleet's")
}

func TestOpenBugALostAuthorityCannotBeReplaced(t *testing.T) {
	c := onHosts(t)
	ok(t, os.Remove(c.path(operatorDir, authorityFile)))
	err := c.BeginAuthority(t.Context())
	openbug.Shows(t, err != nil, "no new authority can be made: %v", err)
}
