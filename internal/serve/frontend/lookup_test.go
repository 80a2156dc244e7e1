package frontend

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"example.com/muster/internal/store/session"
)

func TestALookupLastsAsLongAsItsValue(t *testing.T) {
	f := newTenancy(t, true)
	w := f.logIn("default")
	f.expect(w, "SESSION.PUT ue v LOOKUP supi 7 - ID one", `^-NEEDS`)
	token := f.expect(w, "LOOKUP.RESERVE 7 supi ue", `^"`)
	f.expect(w, "SESSION.PUT other v LOOKUP supi 7 "+token, `^-NEEDS`) // as one does that was made with a retired key
	f.expect(w, "SESSION.PUT other v LOOKUP supi 7 "+token+" ID two", `^-NEEDS`)
	f.expect(w, "SESSION.PUT other v LOOKUP supi 7 nonsense", `^-ERR that is not a token`)
	f.expect(w, "EXISTS other", `^0`)
	f.expect(w, "SESSION.PUT ue v LOOKUP supi 7 "+token+" ID one", `^\[2,? 1\]`)
	f.expect(w, "SESSION.PUT ue v LOOKUP supi 7 - ID one", `^\[2,? 1\]`)
	f.expect(w, "SESSION.PUT ue w LOOKUP supi 7 -", `^\[3,? 0\]`)
	f.expect(w, "LOOKUP.KEYS 7 supi", `^\["ue"\]`)
	f.expect(w, "LOOKUP.KEYS 7 supi PREFIX x", `^\[\]`)
	f.expect(w, "LOOKUP.KEYS 7 su{pi", `^-ERR`)

	alias := string(session.LookupAlias([]byte("supi"), []byte("7"), []byte("ue")))
	f.expect(w, "SESSION.REVOKE ue "+alias+" "+token, `^-EXISTS`)
	f.expect(w, "SESSION.PUT ue w", `^\[`)
	f.expect(w, "ALIAS.RELEASE "+alias+" "+f.expect(w, "SESSION.REVOKE ue "+alias+" "+token, `^"`), `1`)
	f.expect(w, "LOOKUP.KEYS 7 supi", `^\[\]`)
	f.expect(w, "SESSION.PUT ue v LOOKUP supi 7 "+token, `^-NEEDS`)
	f.expect(w, "SESSION.PATCH ue 0 LOOKUP supi 7 "+token, `^-REVOKED`)
}

func TestSearchesShowOnlyAUsersOwnSessions(t *testing.T) {
	f := newTenancy(t, true)
	root, smf := f.logIn("default"), f.logIn("smf")
	for _, key := range []string{"a:{1}", "z:{1}"} {
		f.expect(root, "SESSION.PUT "+key+" v LOOKUP a:supi 7 "+f.expect(root, "LOOKUP.RESERVE 7 a:supi "+key, `^"`), `^\[`)
	}
	f.expect(smf, "LOOKUP.KEYS 7 a:supi", `^\["a:\{1\}"\]$`)
	f.expect(smf, "LOOKUP.KEYS 7 a:supi ONLY", `^\["a:\{1\}"\]$`)
	f.expect(smf, "SESSION.COUNT any 0 WHERE EQ a:supi 7", ` 1\]$`)
	f.expect(smf, "SESSION.FIND any 0 WHERE KEY z:{1}", `\[\]\]$`)
	f.expect(smf, "SESSION.FIND z:{1} 0 PREFIX z:{1}", `\[\]\]$`)
	for _, line := range []string{"LOOKUP.KEYS 7 supi", "LOOKUP.RESERVE 7 supi a:1", "LOOKUP.RESERVE 7 a:supi z:1", "SESSION.PUT a:1 v LOOKUP supi 7 -"} {
		f.expect(smf, line, `^-NOPERM`)
	}
}

func TestTheLimitsOnValues(t *testing.T) {
	f := newTenancy(t, true)
	w := f.logIn("default")
	tags := func(n int, format string) (options string) {
		for i := range n {
			options += fmt.Sprintf(format, i)
		}
		return options
	}
	f.expect(w, "SESSION.PUT k v"+tags(session.MaxValues, " TAG t %d"), `^\[1`)
	f.expect(w, "SESSION.PATCH k 0 ADDTAG t more", `^-ERR a session may have`)
	f.expect(w, "SESSION.PUT k v"+tags(session.MaxLabels+1, " TAG %d v"), `^-ERR a session may have`)
	f.expect(w, "SESSION.PUT k v"+tags(70, " TAG t %d"+strings.Repeat("v", 1000)), `^-ERR a session may have`)
	f.expect(w, "SESSION.PATCH k 0 SPLICE END 0 "+strings.Repeat("v", session.MaxValue/2), `^\[2`)
	f.expect(w, "SESSION.PATCH k 0 SPLICE END 0 "+strings.Repeat("v", session.MaxValue/2), `^-ERR the splices`)
}

func TestALookupListsAPlainTagOrSaysThatItCannot(t *testing.T) {
	for groups, want := range map[int]string{1: `^\["\{b\}1",? "\{b\}2"\]$`, 2: `^-ERR COMMON`} {
		f := &tenancy{T: t}
		f.service, f.backend = newService(groups, Config{})
		f.backend.store.RaiseLevel(session.SearchLevel) // the first with lookups: no upgrade need be finished
		w := dial(f.service)
		f.expect(w, "SESSION.CREATE {b}1 smf v TAG imsi b", `^\[`)
		f.expect(w, "SESSION.CREATE {b}2 smf v LOOKUP imsi b RESERVE", `^\[`)
		if got := f.expect(w, "LOOKUP.KEYS b imsi", ""); !regexp.MustCompile(want).MatchString(got) {
			t.Errorf("[reply] with %d groups, the lookup gives %s", groups, got)
		}
		f.expect(w, "LOOKUP.KEYS b imsi PREFIX {b} ONLY", `^\["\{b\}2"\]$`)
		for i := range session.MaxLookupKeys - 1 {
			f.expect(w, "LOOKUP.KEYS b imsi", want[:3])
			f.expect(w, fmt.Sprint("SESSION.CREATE {b}more", i, " smf v TAG imsi b"), `^\[`)
		}
		f.expect(w, "LOOKUP.KEYS b imsi", `^-ERR COMMON`)
	}
}
