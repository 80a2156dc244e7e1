//go:build full

package udsf

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestAGatewayWithItsOwnUserOutlastsAnOutageAndARestore(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	voters := f.Boot()[0]
	password, backup := filepath.Join(t.TempDir(), "password"), filepath.Join(f.EmptyDir(), "backup")
	must(t, os.WriteFile(password, []byte(f.MustRun("user", "add", "udsf", "--role", "write", "--prefix", "udsf:")), 0o600))
	g, c := newGateway(t, f, "--user", "udsf", "--user-password-file", password), newCallback(t)
	hears := func(change string) {
		await(t, change, func() bool { return slices.Contains(changes(c.heard())["1"], change) })
	}
	g.must(201, "PUT meta-schemas/ue", document(`{"schemaId":"ue","metaTags":[{"tagName":"supi","keyType":"UNIQUE_KEY"}]}`))
	g.must(201, "PUT subs-to-notify/all", subscriber(c, ""))
	c.status.Store(503)
	const meta = `{"schemaId":"ue","tags":{"supi":["7"]}}`
	g.must(201, "PUT records/1", mixed(meta, "v=kept"))
	await(t, "the notice is tried again", func() bool { return c.attempts.Load() > 1 })
	f.MustRun("backup", "--to", backup)

	rig.Pause(voters...)
	g.must(503, "GET records", nothing, "3gpp-Sbi-Max-Rsp-Time", "200")
	rig.Resume(voters...)
	lost := g.must(204, "PUT records/1", mixed("{}", "v=lost"))

	f.MustRun("restore", "--from", backup, "--confirm", rig.PlanIn(f.MustRun("restore", "--from", backup)))
	c.status.Store(204)
	hears("CREATED:kept")
	await(t, "the loss is reported", func() bool { return g.lost("missed") > 0 })
	await(t, "the record is found", func() bool {
		got, _ := g.try(t.Context(), "GET records"+where(compare("supi", "EQ", "7")), nothing)
		if got.status != 503 {
			is(t, got.found(), "[1]")
		}
		return got.status == 200
	})
	g.must(409, "PUT records/2", mixed(meta))
	g.must(412, "PUT records/1", mixed("{}"), "If-Match", lost.etag())
	g.must(204, "PUT records/1", mixed("{}", "v=later"), "If-Match", g.get("records/1").etag())
	hears("UPDATED:later")
}

func TestAFirstSubscriptionReportsNoLossForAnEarlierRestore(t *testing.T) {
	t.Parallel()
	other, backup := rigtest.New(t, rig.Options{}), filepath.Join(t.TempDir(), "backup")
	other.Boot()
	other.MustRun("backup", "--to", backup)
	other.Close() // so nothing says which consumers it had
	f := rigtest.New(t, rig.Options{})
	f.Boot()
	f.MustRun("restore", "--from", backup, "--confirm", rig.PlanIn(f.MustRun("restore", "--from", backup)), "--allow-unproved")
	g, c := newGateway(t, f), newCallback(t)
	await(t, "the timers that the restore may have lost are reported", func() bool { return g.lost("missed") > 0 })
	g.must(201, "PUT subs-to-notify/all", subscriber(c, ""))
	g.must(201, "PUT records/1", mixed("{}", "v=new"))
	await(t, "the notice", func() bool { return len(c.heard()) > 0 })
	if lost := g.lost("missed"); lost != 1 {
		t.Errorf("%v losses are reported", lost)
	}
}
