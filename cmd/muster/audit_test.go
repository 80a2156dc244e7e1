//go:build full

package main_test

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
)

func TestOrdersAndRefusalsOverHTTPAreLoggedWithWhoMadeThem(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	monitor := h.user("add", "prom", "--role", "monitor")
	h.MustRun("backup", "--to", filepath.Join(h.Root, "backup"), "--unencrypted")
	h.Await("a monitor is refused", func() error { return rig.Says(h.runAs("prom", monitor, "top"), "may not see") })
	h.runAs("prom", "MUSTERWRONGWRONGWRONGWRONG", "status")

	var logged string
	h.Await("the logs have it all", func() error {
		logs, err := filepath.Glob(filepath.Join(h.Root, "*", "logs", "*.log"))
		must(t, err)
		logged = ""
		for _, path := range logs {
			logged += string(require.File(t, path))
		}
		return rig.Says(logged, "what=form", "user add prom", `what="POST /v1/backup"`,
			`event=refused who=prom from=127.0.0.1 what="GET /v1/top"`, "event=login-failed who=prom ")
	})
	operators := string(require.File(t, filepath.Join(h.Config.Dir, "credentials", "operators.pem")))
	wantText(t, operators, regexp.MustCompile(`event=order who="operator (\S+)"`).FindStringSubmatch(logged)[1])
	if strings.Contains(logged, monitor) || strings.Contains(logged, "MUSTERWRONGWRONGWRONGWRONG") {
		t.Error("a password is in the logs")
	}
}
