//go:build full

package test

import (
	"fmt"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestSweepersFreeAliasesAcrossGroupsThatNeedPasswords(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{ClientPassword: "required"}})
	f.Boot()
	password, err := f.Config.Password()
	must(t, err)
	c := rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0], Password: password})
	for _, key := range []string{"{a}ue", "{b}ue"} { // one of each group
		_, err := c.Reserve(t.Context(), key, "{a}of "+key)
		must(t, err)
	}
	for _, alias := range []string{"{a}of {a}ue", "{a}of {b}ue"} {
		f.Await("the reservation is swept", func() error {
			reply, err := c.Raw().Read(t.Context(), [][]byte{[]byte("ALIAS.GET"), []byte(alias)})
			if err == nil && reply[1] != '-' {
				return fmt.Errorf("it is %q", reply)
			}
			return err
		})
	}
}
