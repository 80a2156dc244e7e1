package frontend

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/store/session"
)

func TestOneUserCannotTakeEveryPlaceForAFence(t *testing.T) {
	f := newTenancy(t, true)
	f.setUsers(user("smf", "write", "smf:"), user("amf", "write", "amf:"))
	smf, amf := f.logIn("smf"), f.logIn("amf")
	for i := range session.MaxFencedOwners / 2 {
		f.expect(smf, fmt.Sprint("OWNER.FENCE smf: owner", i), `^\["0" 0\]`)
	}
	f.expect(smf, "OWNER.FENCE smf: another", "its share")
	f.expect(smf, "MULTI", "OK")
	f.expect(smf, "OWNER.FENCE smf: another", "QUEUED")
	f.expect(smf, "EXEC", "its share")
	f.expect(smf, "OWNER.FENCE smf: owner0 HEIR heir", `^\["0" 0\]`)
	f.expect(amf, "OWNER.FENCE amf: another", `^\["0" 0\]`)
}

// twoWriters returns connections of the users smf and amf, each of which has its name as its prefix.
func twoWriters(t *testing.T, maxBytes int64) (f *tenancy, smf, amf *wire) {
	f = newTenancy(t, true)
	f.service.cfg.MaxBytes = maxBytes
	f.setUsers(user("smf", "write", "smf:"), user("amf", "write", "amf:"))
	return f, f.logIn("smf"), f.logIn("amf")
}

func TestSubscriptionsInFlightCountTowardAUsersShare(t *testing.T) {
	for _, family := range []string{"EXPIRED", "EVENTS"} {
		for _, together := range []bool{false, true} {
			f, smf, amf := twoWriters(t, 0)
			var input []byte
			for i := range session.MaxConsumers {
				input = append(input, frame(family+".SUBSCRIBE", "0", fmt.Sprint("smf:", i))...)
			}
			want := session.MaxConsumers - 4
			if together {
				input, want = slices.Concat(frame("MULTI"), input, frame("EXEC")), 0
			}
			smf.send(input)
			smf.serve(f.backend)
			store := f.backend.store
			if taken := len(store.Consumers(0)) + len(store.Consumers(session.Selective)); taken != want || len(f.service.claimed) > 0 {
				t.Errorf("%s: %d places are taken, and %d claimed", family, taken, len(f.service.claimed))
			}
			f.expect(amf, family+".SUBSCRIBE 0 amf:billing", "OK")
		}
	}
}

func TestWhateverAUserFillsTheStoreWithItLeavesRoom(t *testing.T) {
	for what, command := range map[string]string{
		"reservations": "POOL.TAKE smf:ips smf:%d",
		"replies":      "SESSION.PUT smf:a v ID %d",
		"expiries":     "SET smf:%d " + megabyte[:200] + " PX 1",
	} {
		f, smf, amf := twoWriters(t, 256<<10)
		f.expect(smf, "POOL.CREATE smf:ips 1 1000000", "OK")
		f.expect(amf, "EXPIRED.SUBSCRIBE 0 amf:billing", "OK")
		f.expect(amf, "SET amf:a "+megabyte[:4000], "OK")
		for i := 0; !strings.Contains(f.expect(smf, fmt.Sprintf(command, i), ""), "OOM"); i++ {
			if i > 20000 {
				t.Fatalf("%s do not fill the store", what)
			}
			f.backend.store.Advance(f.backend.Now() + ms)
		}
		f.expect(amf, "SET amf:"+what+" v", "OK")
	}
}

func TestAUserLeavesRowsForItsNeighbour(t *testing.T) {
	f, smf, amf := twoWriters(t, 32<<20)
	f.service.maxRows = 16
	f.expect(smf, "POOL.CREATE smf:ips 1 1000", "OK")
	for i := range 15 {
		f.expect(smf, fmt.Sprint("POOL.TAKE smf:ips smf:", i), "@pool")
	}
	for _, line := range []string{"POOL.TAKE smf:ips smf:a", "ALIAS.RESERVE smf:b smf:a", "SESSION.CREATE smf:{a} smf v ALIAS smf:{a}b RESERVE"} {
		f.expect(smf, line, "OOM")
	}
	f.expect(smf, "ALIAS.RESERVE smf:ips{smf:ips}@pool:1 smf:0", `^"`)
	f.expect(amf, "ALIAS.RESERVE amf:b amf:a", `^"`)

	for i := range 14 {
		f.expect(smf, fmt.Sprint("SET smf:", i, " v"), "OK")
	}
	f.expect(smf, "HSET smf:a f v", "OOM")
	f.expect(smf, "SET smf:0 w", "OK")
	f.expect(amf, "SET amf:a v", "OK")
}

func TestIDsCountForAsLongAsTheirRepliesAreKept(t *testing.T) {
	var ids recentIDs
	kept := session.IDMemory(0)
	if got := [...]int64{ids.add(1, 0, 0), ids.add(2, kept, 0), ids.add(0, kept*5/4, 0), ids.add(0, 9*kept, 0)}; got != [...]int64{1, 3, 2, 0} {
		t.Errorf("the counts are %d", got)
	}
}

func TestOneUsersRevocationSparesAnothersToken(t *testing.T) {
	f, smf, amf := twoWriters(t, 0)
	f.backend.store.RaiseLevel(session.SparedTokensLevel)
	earlier, revoked := f.expect(amf, "ALIAS.RESERVE amf:{a} amf:k", `^"`), f.expect(smf, "ALIAS.RESERVE smf:{a} smf:k", `^"`)
	f.expect(smf, "SESSION.REVOKE smf:k smf:{a} "+revoked, `^"`)
	f.expect(smf, "SESSION.CREATE smf:k smf v ALIAS smf:{a} "+revoked, "^-REVOKED")
	f.expect(amf, "SESSION.CREATE amf:k amf v ALIAS amf:{a} "+earlier, `^\[`)
}
