//go:build full

package client_test

import (
	"errors"
	"testing"
	"time"

	"example.com/muster/client"
)

func TestAFencedOwnerCannotWriteWithAFenceThatItHasRead(t *testing.T) {
	ctx, key, oldName, heirName := t.Context(), unique("fenced"), unique("old"), unique("heir")
	c := must(client.Dial(ctx, client.Options{Addrs: []string{voterAddr()}, Owner: oldName}))
	defer c.Close()
	old := client.Bytes(c)
	heir := old.As(heirName)
	must(old.Create(ctx, key, oldName, nil))
	must(c.FenceOwner(ctx, oldName, client.Fencing{Heirs: []string{heirName}, TTL: time.Hour}))
	read := must(old.Get(ctx, key))
	fence, errs := read.Fence, map[string]error{}

	_, errs["Update"] = old.Update(ctx, key, fence, nil)
	_, errs["Update with an alias"] = old.Update(ctx, key, fence, nil, client.Alias(unique("alias")))
	_, errs["Handover"] = old.Handover(ctx, key, fence, "third")
	_, errs["Handover to itself"] = old.Handover(ctx, key, fence, oldName)
	_, errs["HandoverWith"] = old.HandoverWith(ctx, key, fence, "third", nil)
	_, errs["Touch"] = old.Touch(ctx, key, fence, time.Hour)
	_, errs["Touch with no name"] = old.As("").Touch(ctx, key, fence, time.Hour)
	_, errs["Patch"] = old.Patch(ctx, key, fence, client.Append([]byte("x")))
	_, errs["Schedule"] = old.Schedule(ctx, key, fence, client.CancelTimer("t"))
	_, errs["Delete"] = old.Delete(ctx, key, fence)
	_, errs["Modify"] = old.Modify(ctx, key, fence, func(*client.Session[[]byte]) error { return nil })
	_, errs["TakeOver"] = old.TakeOver(ctx, client.Filter{Owner: heirName}, func(client.Info) string { return oldName })
	_, errs["FenceOwner"] = c.FenceOwner(ctx, heirName, client.Fencing{Heirs: []string{"third"}, TTL: time.Hour})
	transaction, batch, pipeline := old.Transaction(), old.Batch(), old.Pipeline()
	transaction.Update(key, fence, nil)
	_, errs["Transaction"] = transaction.Commit(ctx)
	batch.Touch(key, fence, time.Hour)
	errs["Batch"] = batch.Send(ctx)[0].Err
	pipeline.Delete(ctx, 0, key, fence)
	pipeline.Flush()
	<-pipeline.Ready()
	for o := range pipeline.Outcomes() {
		errs["Pipeline"] = o.Err
	}
	for path, err := range errs {
		if !errors.Is(err, client.ErrFenced) {
			t.Errorf("%s: %v", path, err)
		}
	}
	if _, err := old.TakeOver(ctx, client.Filter{Owner: heirName}, func(client.Info) string { return "third" }); !errors.Is(err, client.ErrRejected) {
		t.Errorf("a take-over for a third owner: %v", err)
	}

	// Nothing has changed, and those who may write still can.
	must(heir.Update(ctx, key, fence, nil, client.IfVersion(read.Version)))
	taken := must(old.As("third").Handover(ctx, key, fence, "third"))
	must(old.As("third").Delete(ctx, key, taken.Fence))
	must(old.As("").Delete(ctx, key, must(heir.Create(ctx, key, heirName, nil)).Fence))
	_, _, _ = heir.Put(ctx, key, nil, client.TTL(time.Hour))
	must(heir.Patch(ctx, key, 0, client.Append([]byte("x"))))
}
