//go:build full

package client_test

import (
	"context"
	"errors"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestAWriteThatOnlySomeGroupsHaveAppliedIsNotCalledUnapplied(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	groups := f.Boot()
	c := rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0]})
	must(0, c.Subscribe(t.Context(), "old"))
	rig.Kill(groups[1]...)

	for name, write := range map[string]func(*client.Client, context.Context, string) error{
		"old": (*client.Client).Unsubscribe, "new": (*client.Client).Subscribe,
	} {
		// The call is given up once group 0 has answered its write. This client has no connection to group 1 to lose.
		ctx, giveUp := context.WithCancel(t.Context())
		hook := func(_ context.Context, command client.Command) func(client.Result) {
			return func(r client.Result) {
				if command.Name != "EXPIRED.VERSION" && r.Err == nil {
					giveUp()
				}
			}
		}
		err := write(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0], Hook: hook}), ctx, name)
		if !errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrUnavailable) || !errors.Is(err, context.Canceled) {
			t.Errorf("for the %s consumer: %v", name, err)
		}
	}
}
