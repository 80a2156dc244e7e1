//go:build full

package test

import (
	"os"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// awaitOpenAliases makes no repair. It waits only because a new leader may have yet to apply the last one.
func (p *guardedFleet) awaitOpenAliases() {
	p.t.Helper()
	p.Await("the fleet is healthy, and so open to aliases", func() error {
		_, err := p.Run("status")
		return err
	})
}

// The operator's pod on Kubernetes has the operator's key, and no client's password.
func TestAFolderWithNoPasswordRepairsTheAliasesThatItsRecoverHasClosed(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Settings: fleet.Settings{ClientPassword: "required", ClientTLS: "required"}})
	p := &guardedFleet{Fleet: f, t: t, groups: f.Boot()}
	secure, password, err := f.Config.ClientCredentials("127.0.0.1")
	must(t, err)
	dial := func() *client.Store[[]byte] {
		return client.Bytes(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0], TLS: secure, Password: password}))
	}
	must(t, os.Remove(f.Config.PasswordsPath()))

	p.loseDisks(0)
	p.awaitOpenAliases()
	_, err = dial().Create(t.Context(), "ue", "smf", nil, client.Alias("address"))
	must(t, err)
	f.MustRun("recover", "--group", "0", "--aliases")
	if found, err := dial().Lookup(t.Context(), "address"); err != nil || found.Key != "ue" {
		t.Errorf("the look-up found %q and %v", found.Key, err)
	}
}

// Without TLS the operator's key proves nothing, so the first recover here cannot make the repair.
func TestARecoverThatLosesNothingRepairsTheAliasesThatAnEarlierOneLeftClosed(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Settings: fleet.Settings{ClientPassword: "required", RollCall: "manual"}})
	p := &guardedFleet{Fleet: f, t: t, groups: f.Boot()}
	passwords := f.Config.PasswordsPath()
	must(t, os.Rename(passwords, passwords+".aside"))
	p.loseDisks(0)
	f.MustFail("set MUSTER_PASSWORD", "recover", "--group", "0", "--aliases")
	must(t, os.Rename(passwords+".aside", passwords))

	rig.Kill(p.groups[0]...)
	p.start(0)
	p.AwaitState(rig.RecoveryRequired, p.groups[0]...)
	p.recover()
	p.awaitOpenAliases()
}
