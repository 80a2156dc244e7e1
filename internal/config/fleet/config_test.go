package fleet

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newFleet(t testing.TB, groups int) *Config {
	return must(Init(t.TempDir(), Options{Groups: groups}))
}

var wantError = require.ErrorSays

func TestLoadReadsWhatInitWrote(t *testing.T) {
	wrote := newFleet(t, 3)
	read := must(Load(wrote.Dir))
	if !reflect.DeepEqual(read, wrote) {
		t.Errorf("read %+v, wrote %+v", read, wrote)
	}
	for v := range read.All() {
		if got, want := read.Addr(v.Group, v.Slot), fmt.Sprint("127.0.0.1:", 7000+3*(5*v.Group+v.Slot)); got != want {
			t.Errorf("%v is at %s, want %s", v, got, want)
		}
	}
}

func TestBadConfigSaysWhatIsWrong(t *testing.T) {
	c := newFleet(t, 2)
	good := string(must(os.ReadFile(c.path(configFile))))
	for _, test := range []struct{ old, new, want string }{
		{`roll_call = "auto"`, `roll_call = "maybe"`, `roll_call is "maybe": it must be "auto" or "manual"`},
		{`roll_call = "auto"`, `rollcall = "auto"`, `fleet.toml:10: unknown setting "rollcall"`},
		{`roll_call = "auto"`, `roll_call = auto`, `fleet.toml:10: correct this line`},
		{`groups = 2`, `groups = "two"`, `fleet.toml:6: correct this line`},
		{`groups = 2`, `groups = 3`, `groups is 3 but voters lists 2`},
		{`groups = 2`, `groups = -1`, `it must be from 1 to 16384`},
		{`format = 1`, `format = 2`, `use the version that wrote the file`},
		{`name = "fleet`, `name = "My fleet`, `lower-case`},
		{`max_store_mib = 2048`, `max_store_mib = -1`, `max_store_mib is -1`},
		{`"127.0.0.1:7003", `, ``, `4 addresses for group 0`},
		{`127.0.0.1:7003`, `127.0.0.1`, `voter g0-s1: "127.0.0.1" is not a voter's address`},
		{`127.0.0.1:7003`, `127.0.0.1:65534`, `port from 1 to 65533`},
		{`127.0.0.1:7015`, `127.0.0.1:7002`, `g0-s0 and g1-s0 overlap`},
		{good, ``, `format`},
	} {
		ok(t, os.WriteFile(c.path(configFile), []byte(strings.Replace(good, test.old, test.new, 1)), public))
		_, err := Load(c.Dir)
		wantError(t, err, test.want)
	}
	if _, err := Load(t.TempDir()); !errors.Is(err, ErrNoFleet) {
		t.Errorf("an empty folder gave %v", err)
	}
}

func TestInitNeverOverwrites(t *testing.T) {
	c := newFleet(t, 1)
	_, err := Init(c.Dir, Options{Groups: 1})
	wantError(t, err, "exists already")

	ok(t, os.MkdirAll(c.DataDir(0, 0), 0o755), os.Remove(c.path(configFile)))
	_, err = Init(c.Dir, Options{Groups: 1})
	wantError(t, err, "has voters' data")
}

func TestOnlyLoopbackIsOpenByDefault(t *testing.T) {
	for _, test := range []struct {
		setting string
		hosts   []string
		want    bool
	}{
		{"auto", []string{"127.0.0.1", "localhost", "::1", "127.0.0.9"}, false},
		{"auto", []string{"10.0.0.1"}, true},
		{"auto", []string{"db1"}, true},
		{"auto", []string{"127.0.0.1", "0.0.0.0"}, true},
		{"auto", []string{""}, true},
		{"required", []string{"127.0.0.1"}, true},
		{"off", []string{"10.0.0.1"}, false},
	} {
		s := Settings{ClientTLS: test.setting, ClientPassword: test.setting}
		if s.NeedsTLS(test.hosts...) != test.want || s.NeedsPassword(test.hosts...) != test.want {
			t.Errorf("%q on %q: want %v", test.setting, test.hosts, test.want)
		}
	}
}

func TestFormedGroupsAccumulate(t *testing.T) {
	c := newFleet(t, 3)
	ok(t, c.RecordFormed(2), c.RecordFormed(0, 2))
	if got := must(c.Formed()); !maps.Equal(got, map[int]bool{0: true, 2: true}) {
		t.Errorf("formed: %v", got)
	}
}

func BenchmarkLoad400Groups(b *testing.B) {
	c := newFleet(b, 400)
	b.ReportAllocs()
	for b.Loop() {
		must(must(Load(c.Dir)).Credentials(0, 0))
	}
}
