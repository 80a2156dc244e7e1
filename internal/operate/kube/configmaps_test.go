package kube

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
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

// The operator's pods decide a take-over by their copy of the files, which Kubernetes never updates.
func TestAnyEditOfTheFilesReplacesTheOperatorsPodsAndNoVoter(t *testing.T) {
	f, before := apply(t)
	changed := func() (names []string) {
		after := decode(t, f, options)
		for _, object := range after {
			if set, ok := object.(*apps.StatefulSet); ok && !reflect.DeepEqual(set.Spec, get[*apps.StatefulSet](before, set.Name).Spec) {
				names = append(names, set.Name)
			}
		}
		before = after
		return names
	}
	if names := changed(); len(names) > 0 {
		t.Errorf("the same files change %v", names)
	}
	for _, name := range []string{"fleet.toml", "routes.pub"} {
		check(t, os.WriteFile(filepath.Join(f.Dir, name), append(require.File(t, f.Dir, name), '\n'), 0o600))
		if names := changed(); !slices.Equal(names, []string{"operator"}) {
			t.Errorf("an edit of %s changes %v", name, names)
		}
	}
}
