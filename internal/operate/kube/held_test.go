package kube

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
)

func TestRollCallsAreHeldOnlyOnceEveryPodHasBeenReplaced(t *testing.T) {
	dir, bin := t.TempDir(), t.TempDir()
	f, err := fleet.Init(dir, fleet.Options{Groups: 2, Unenrolled: true, Unbundled: true, Voters: Addresses(2, "core", 7000)})
	check(t, err)
	before := decode(t, f, options)
	check(t, f.HoldRollCalls(t.Context()))
	f, err = fleet.Load(dir)
	check(t, err)
	held := decode(t, f, options)

	// As kubectl, the shell runs the file that its first argument names.
	check(t, os.Symlink("/bin/sh", filepath.Join(bin, "kubectl")), os.WriteFile(filepath.Join(bin, "get"), []byte("cat listed"), 0o600))
	t.Setenv("PATH", bin+":"+os.Getenv("PATH"))
	t.Chdir(bin)
	require.ErrorSays(t, CheckHeld(t.Context(), f), "cannot tell")
	withPodsOf := func(most, last cluster) error {
		var items []any
		for v := range f.Everyone() {
			items = append(items, get[*apps.StatefulSet](held, v.String()))
			if v == (fleet.Voter{Group: 1, Slot: 4}) {
				most = last
			}
			if most != nil {
				pod := core.Pod{ObjectMeta: get[*apps.StatefulSet](most, v.String()).Spec.Template.ObjectMeta}
				pod.Name = v.String() + "-0"
				items = append(items, pod)
			}
		}
		text, err := json.Marshal(object{"items": items})
		check(t, err, os.WriteFile("listed", text, 0o600))
		return CheckHeld(t.Context(), f)
	}
	require.ErrorSays(t, withPodsOf(before, before), "the pods g0-s0-0")
	require.ErrorSays(t, withPodsOf(held, before), "the pods g1-s4-0 must first restart")
	require.ErrorSays(t, withPodsOf(held, nil), "the pods g1-s4-0 must first restart")
	check(t, withPodsOf(held, held))
}
