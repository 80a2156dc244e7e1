package fleet

import (
	"context"
	"os"
	"testing"

	"example.com/muster/internal/config/bundle"
)

// moveFirstSlot gives it a new home. Its voter follows only if told to.
func moveFirstSlot(t *testing.T, c *Config, to string, follows bool) {
	t.Helper()
	ctx := WithSlotsCheck(t.Context(), func(_ context.Context, _ *Config, former []FormerSlot) []FormerSlot {
		if !follows {
			return nil
		}
		return former
	})
	next := must(Load(c.Dir))
	if HostOf(next.Addr(0, 0)) != to {
		next = next.Relocated(Relocation{Voter: Voter{}, To: to})
	}
	ok(t, must(Load(c.Dir)).Publish(ctx, "rebalance", next))
}

func TestACertificateStopsWorkingOnceItsHostHasGivenTheSlotUp(t *testing.T) {
	c := onHosts(t)
	ok(t, c.AddHost(t.Context(), Host{Name: "new"}))
	from := HostOf(c.Addr(0, 0))
	host, peer := joined(t, c, from), must(c.Credentials(0, 1))
	old := must(host.Credentials(0, 0)).certificate.get().home.Leaf
	ok(t, os.MkdirAll(host.DataDir(0, 0), 0o700))
	check := func() error { return second(c.verify(old, peer.trust)) }

	moveFirstSlot(t, c, "new", false)
	if err := check(); err != nil {
		t.Fatalf("while its voter keeps the slot: %v", err)
	}
	moveFirstSlot(t, c, "new", true)
	wantError(t, check(), "withdrawn")
	if isCut := new(Revocations).Reread(peer); !isCut(old) || isCut(peer.certificate.get().home.Leaf) {
		t.Error("a running voter does not end just that certificate's connections")
	}
	must(must(Load(c.Dir)).Credentials(0, 0))
	offer(t, c, host, bundle.Newer)
	if _, err := os.Stat(host.path(certificatePath(Voter{}))); err == nil {
		t.Error("the host keeps the file")
	}

	moveFirstSlot(t, c, from, false)
	offer(t, c, host, bundle.Newer)
	must(must(Load(host.Dir)).Credentials(0, 0))
}

func second[T any](_ T, err error) error { return err }

func TestAHostIsNoHeirWhileItMayStillHoldASlot(t *testing.T) {
	c := withSpares(t)
	from, spare := HostOf(c.Addr(0, 0)), "f"
	inherits := func() (slots []Voter) { return must(Load(c.Dir)).certifiedByHost()[from] }
	moveFirstSlot(t, c, spare, false)
	if slots := inherits(); len(slots) > 0 {
		t.Errorf("it has the certificates of %v", slots)
	}
	moveFirstSlot(t, c, spare, true)
	if slots := inherits(); len(slots) != 1 {
		t.Errorf("once its voter has left, it has the certificates of %v", slots)
	}
}

func TestAMergeKeepsACertificateWithdrawn(t *testing.T) {
	a := onHosts(t)
	ok(t, a.AddHost(t.Context(), Host{Name: "new"}))
	b, old := copyOf(t, a), must(a.Credentials(0, 0)).certificate.get().home.Leaf
	moveFirstSlot(t, a, "new", true)
	ok(t, addUser(t, b, "smf", "read"), apply(t, b, splitFrom(a)))
	wantError(t, second(b.verify(old, must(b.watchTrust()))), "withdrawn")
}
