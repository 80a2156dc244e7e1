package frontend

import (
	"fmt"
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
