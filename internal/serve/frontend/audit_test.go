package frontend

import (
	"log/slog"
	"strings"
	"testing"
)

func TestFailedLoginsAndRefusalsAreLoggedWithNoSecretOrKey(t *testing.T) {
	var logged strings.Builder
	f := newTenancy(t, true)
	f.service, f.backend = newService(1, Config{NeedPassword: true, Users: f.service.cfg.Users, Log: slog.New(slog.NewTextHandler(&logged, nil))})
	w := dial(f.service)
	f.expect(w, "GET secret", "NOAUTH")
	f.expect(w, "AUTH smf secret", "WRONGPASS")
	f.expect(w, "HELLO 3 AUTH secret smf", "WRONGPASS")
	f.expect(f.logIn("smf"), "GET secret", "NOPERM")
	f.expect(f.logIn("reader"), "SET secret secret", "NOPERM")
	f.expect(f.logIn("default"), "ALIAS.RESERVE a:secret secret", ".")
	f.expect(f.logIn("smf"), "ALIAS.GET a:secret", "NOPERM")

	var got []string
	for line := range strings.Lines(logged.String()) {
		_, fields, _ := strings.Cut(strings.Replace(line, ` from=""`, "", 1), "msg=audit ")
		got = append(got, fields)
	}
	const want = `event=login-failed who="" what="no credential"
event=login-failed who=smf what=password
event=login-failed who="" what=password
event=refused who=smf what=GET
event=refused who=reader what=SET
event=refused who=smf what=ALIAS.GET
`
	if strings.Join(got, "") != want {
		t.Error(logged.String())
	}
}
