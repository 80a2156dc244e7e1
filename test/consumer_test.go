//go:build full

package test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestAConsumerOutlastsAnOutageThatIsLongerThanTheWindowForIDsAllows(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Settings: fleet.Settings{IDWindowSeconds: 30}})
	voters := f.Boot()[0]
	c := rigtest.Dial(t, client.Options{Addrs: []string{voters[0].Addr()}})
	store, expired := client.Bytes(c), errors.New("a session has expired")
	must(t, c.Subscribe(t.Context(), "billing"))
	ended := make(chan error, 1)
	go func() {
		ended <- store.Consume(t.Context(), client.Consumer[[]byte]{
			Name: "billing", Expired: func(context.Context, client.Session[[]byte]) error { return expired },
		})
	}()

	rig.Kill(voters...)
	time.Sleep(17 * time.Second) // with this window, a command is given up after 15
	rig.RestartAll(voters)
	f.AwaitReady(voters...)
	_, err := store.Create(t.Context(), "session", "smf", nil, client.TTL(time.Millisecond))
	must(t, err)
	if err := <-ended; err != expired {
		t.Fatalf("the consumer ended with: %v", err)
	}
}
