package kube

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"k8s.io/apimachinery/pkg/api/validation"

	"example.com/muster/internal/lab/require"
)

// A thousand groups take too long to make, so two groups' files are padded to that size.
func TestTheFilesOfAThousandGroupsFitAPlainApply(t *testing.T) {
	f := newFleet(t)
	pad := func(name, line string) string {
		text := string(require.File(t, f.Dir, name)) + strings.Repeat(line+"\n", 1000)
		check(t, os.WriteFile(filepath.Join(f.Dir, name), []byte(text), 0o600))
		return text
	}
	row := `# ["` + strings.Join(Addresses(1000, "packet-core", 7000)[999], `", "`) + `"], # group 999`
	settings, routes := pad("fleet.toml", row), pad("routes.pub", strings.Repeat("0", 64))
	c := decode(t, f, options)
	for name, object := range c {
		applied, err := json.Marshal(object)
		check(t, err)
		if err := validation.ValidateAnnotationsSize(map[string]string{"kubectl.kubernetes.io/last-applied-configuration": string(applied)}); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	if files := c.project(c.pod("g0-s0").Volumes[0].Projected); string(files["fleet.toml"]) != settings || string(files["routes.pub"]) != routes {
		t.Error("a pod sees other files than the folder has")
	}
	plain := !NeedsServerSideApply(f)
	pad("fleet.toml", row)
	if !plain || !NeedsServerSideApply(f) {
		t.Error("two thousand groups should need a server-side apply, and one thousand not")
	}
}
