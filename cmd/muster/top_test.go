//go:build full

package main_test

import (
	"context"
	"os/exec"
	"strconv"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/keyspace"
)

// runAs runs a subcommand with a user's login in place of the operator's.
func (h *hosts) runAs(name, password string, args ...string) string {
	cmd := exec.Command(h.Binary, append(args, "--dir", h.Config.Dir)...)
	cmd.Env = append(cmd.Environ(), "MUSTER_USER="+name, "MUSTER_PASSWORD="+password)
	out, _ := rig.CombinedOutput(cmd)
	return out
}

func TestTopNamesTheLoadToThoseWhoMaySeeIt(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	const key = "smf:\x1b[2J"
	writer, monitor := h.user("add", "smf", "--role", "write", "--prefix", "smf:"), h.user("add", "prom", "--role", "monitor")
	store := client.Bytes(h.dial(h.as("smf", writer)))
	go func(ctx context.Context) {
		for ctx.Err() == nil {
			store.Get(ctx, key)
		}
	}(t.Context())

	h.Await("the operator sees the key", func() error {
		out, _ := h.Run("top", "--for", "200ms")
		return rig.Says(out, strconv.Quote(key))
	})
	for by, want := range map[string]string{"hash-slot": strconv.Itoa(keyspace.HashSlot([]byte(key))), "user": "smf", "client": "smf@127.0.0.1"} {
		h.Await("a monitor sees the "+by, func() error {
			return rig.Says(h.runAs("prom", monitor, "top", "--for", "200ms", "--json", "--by", by), `"name": "`+want+`"`)
		})
	}
	h.Await("a monitor is refused the keys", func() error { return rig.Says(h.runAs("prom", monitor, "top"), "may not see the names") })
	h.Await("and the consumers", func() error { return rig.Says(h.runAs("prom", monitor, "consumers"), "may not see the names") })
	wantText(t, h.runAs("smf", writer, "top", "--by", "user"), "no answer from 1 group")
	wantText(t, h.runAs("smf", writer, "consumers"), "need the role monitor")
}
