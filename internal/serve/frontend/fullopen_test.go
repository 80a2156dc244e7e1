package frontend

import (
	"testing"

	"example.com/muster/internal/config/users"
)

func TestANamedUserGetsIntoAnOpenVoterThatTheDefaultUserHasFilled(t *testing.T) {
	f := newTenancy(t, false)
	f.service.cfg.MaxClients = 4
	var leaked []*wire
	for range 4 {
		leaked = append(leaked, dial(f.service))
	}
	refused, patient, named := dial(f.service), dial(f.service), dial(f.service)
	f.expect(refused, "PING", "^-ERR max number of clients")
	f.expect(named, "AUTH smf smf", `^\+OK`)
	f.expect(named, "ACL WHOAMI", "smf")
	if !refused.closed || countClosed(leaked) != 1 {
		t.Errorf("the newcomer is closed (%t), and %d of those before it", refused.closed, countClosed(leaked))
	}
	leaked[0].conn.Closed(nil)
	f.expect(patient, "ACL WHOAMI", users.Default)
}
