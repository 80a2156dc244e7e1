package client_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
)

func TestReadyValuesEndWithTheirPool(t *testing.T) {
	t.Parallel()
	c, ctx, name := connect(), t.Context(), rand.Text()
	defer c.Close()
	pool, sessions := c.Pool(name), client.Bytes(c)
	old := fmt.Sprintf("%d.%d.%d.", name[0], name[1], name[2]) // which no other pool has, since this one leaves strays
	require.NoError(t, pool.Create(ctx, old+"1", old+"100", 0))
	carried, unused := must(pool.Take(ctx, name+"a")), must(pool.Take(ctx, name+"b"))
	stamp := must(sessions.Create(ctx, carried.Key, "smf", nil, carried.Option()))
	ready := pool.KeepReady(ctx, 4, rand.Text)
	calmFleet().Await("four values are ready", func() error {
		if _, free, err := pool.Info(ctx); err != nil || free > 94 {
			return fmt.Errorf("%d are free: %v", free, err)
		}
		return nil
	})
	must(c.Raw().Write(ctx, [][]byte{[]byte("DEL"), []byte(name)}))
	require.NoError(t, pool.Create(ctx, "10.1.0.1", "10.1.0.100", 0))
	for range 8 {
		if value := must(ready.Take(ctx)).Value; !strings.HasPrefix(value, "10.1.") {
			t.Fatalf("%s was kept ready", value)
		}
	}

	// A session keeps its value, and no other can have one of the old range.
	must(sessions.Update(ctx, carried.Key, stamp.Fence, nil, client.Alias(carried.Alias)))
	if _, err := sessions.Create(ctx, name+"c", "smf", nil, unused.Option()); !errors.Is(err, client.ErrAliasTaken) {
		t.Errorf("a value that was taken earlier gives %v", err)
	}
	if _, err := sessions.Create(ctx, name+"c", "smf", nil, client.Alias(pool.Alias(old+"99"))); !errors.Is(err, client.ErrRejected) {
		t.Errorf("a chosen value gives %v", err)
	}
}

func TestABatchNamesAValueThatIsInQuarantine(t *testing.T) {
	t.Parallel()
	c, ctx, name := connect(), t.Context(), rand.Text()
	defer c.Close()
	pool, sessions := c.Pool(name), client.Bytes(c)
	require.NoError(t, pool.Create(ctx, "1", "1", time.Hour))
	value := client.Alias(pool.Alias("1"))
	must(sessions.Delete(ctx, name+"a", must(sessions.Create(ctx, name+"a", "smf", nil, value)).Fence))
	for range 2 { // the first begins the quarantine
		batch := sessions.Batch()
		batch.Create(name+"b", "smf", nil, value)
		err := batch.Send(ctx)[0].Err
		if taken, ok := errors.AsType[*client.AliasError](err); !ok || taken.Alias != pool.Alias("1") {
			t.Fatalf("the write ends with %v", err)
		}
	}
}

func TestATransactionPassesAValueOnByTheOptionOfItsTake(t *testing.T) {
	t.Parallel()
	c, ctx, name := connect(), t.Context(), "{"+rand.Text()+"}"
	defer c.Close()
	pool, sessions := c.Pool(rand.Text()), client.Bytes(c)
	require.NoError(t, pool.Create(ctx, "1", "2", time.Hour))
	value, anothers := must(pool.Take(ctx, name+"a")), must(pool.Take(ctx, name+"c"))
	tx := sessions.Transaction()
	tx.Delete(name+"a", must(sessions.Create(ctx, name+"a", "smf", nil, value.Option())).Fence)
	tx.Create(name+"b", "smf", nil, value.Option())
	must(tx.Commit(ctx))
	if heir := must(sessions.Lookup(ctx, value.Alias)); heir.Key != name+"b" {
		t.Errorf("the value leads to %s", heir.Key)
	}
	if _, err := sessions.Create(ctx, name+"d", "smf", nil, anothers.Option()); !errors.Is(err, client.ErrAliasTaken) {
		t.Errorf("a value that was taken for another key gives %v", err)
	}
}

// Each run has addresses of its own, since it leaves strays.
func TestANewPoolIsRefusedTheAddressesThatAnotherHasLeftReserved(t *testing.T) {
	t.Parallel()
	c, ctx, name := connect(), t.Context(), rand.Text()
	defer c.Close()
	address := func(n int) string { return fmt.Sprintf("fd00:%x:%x:%d::/64", name[:2], name[2:4], n) }
	first := c.Pool(name)
	require.NoError(t, first.Create(ctx, address(1), address(9), 0))
	taken := must(first.Take(ctx, name+"a"))
	must(client.Bytes(c).Create(ctx, taken.Key, "smf", nil, taken.Option()))
	must(c.Raw().Write(ctx, [][]byte{[]byte("DEL"), []byte(name)}))
	require.NoError(t, first.Create(ctx, address(5), address(9), 0))
	for i := range 8 { // in any group
		if err := c.Pool(fmt.Sprint(name, i)).Create(ctx, address(1), address(4), 0); !errors.Is(err, client.ErrRejected) {
			t.Fatalf("a pool with %s gives %v", taken.Value, err)
		}
		unchecked := bytes.Fields(fmt.Appendf(nil, "POOL.CREATE %s%d %s %s", name, i, address(1), address(4)))
		if reply := must(c.Raw().Write(ctx, unchecked)); !bytes.Contains(reply, []byte("still reserved")) {
			t.Fatalf("a voter answers %q", reply)
		}
	}
	require.NoError(t, c.Pool(name+"rest").Create(ctx, address(2), address(4), 0))
	must(c.Raw().Write(ctx, [][]byte{[]byte("DEL"), []byte(name)}))
	require.NoError(t, first.Create(ctx, address(1), address(1), 0))
}
