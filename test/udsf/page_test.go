//go:build full

package udsf

import (
	"os/exec"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestThePageGetsANewUserToAStoredRecord(t *testing.T) {
	rigtest.Need(t, "curl", "curl")
	g := calm(t, "--storage", "core/amf")
	_, script, _ := strings.Cut(string(require.File(t, "../../docs/start/udsf.md")), "muster udsf --listen 127.0.0.1:8080 --storage core/amf &\n")
	script, _, _ = strings.Cut(script, "```")
	out := rigtest.Output(t, exec.Command("sh", "-ec", "export no_proxy='*'\n"+strings.Replace(script, "http://127.0.0.1:8080", g.root, 1)))
	says(t, out, `{"count":1,"references":["`+g.root+`/nudsf-dr/v1/core/amf/records/ue1"]}`)
	is(t, g.get("/nudsf-dr/v1/core/amf/records/ue1"), `meta={"tags":{"supi":["imsi-1"]}} state=attached`)
}
