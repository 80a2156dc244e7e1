package clienttest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/client/clienttest"
)

func TestASessionOutlivesAFailoverAndAnOutage(t *testing.T) {
	fleet := clienttest.Start(t, 2)
	sessions := client.JSON[string](fleet.Dial())
	if _, err := sessions.Create(t.Context(), "pdu:1", "smf-1", "attached"); err != nil {
		t.Fatal(err)
	}
	fleet.Failover("pdu:1")

	thaw := fleet.Freeze("pdu:1")
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := sessions.Get(ctx, "pdu:1"); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a read of a frozen group gave %v", err)
	}
	thaw()
	if s, err := sessions.Get(t.Context(), "pdu:1"); s.Value != "attached" {
		t.Errorf("read %+v: %v", s, err)
	}
}
