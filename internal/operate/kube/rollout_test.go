package kube

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
)

func TestARolloutTakesEachVoterOnceAndThoseThatAreDownFirst(t *testing.T) {
	f, err := withWitnesses(90).Draft("")
	check(t, err)
	_, groups, err := locate(f)
	check(t, err)
	down, left := fleet.Voter{Group: 70, Slot: 3}, map[fleet.Voter]bool{}
	for v := range f.Everyone() {
		left[v] = v != down
	}
	waves := planWaves(slices.Concat(groups...), left)
	for i, wave := range waves {
		inWave := map[int]bool{}
		for _, p := range wave {
			if _, ok := left[p.Voter]; !ok || inWave[p.Group] || len(wave) > []int{1, 4, 40}[min(i, 2)] {
				t.Fatalf("wave %d is %v", i, wave)
			}
			inWave[p.Group] = true
			delete(left, p.Voter)
		}
	}
	if len(left) > 0 || waves[0][0].Voter != down {
		t.Errorf("the waves begin with %v, and leave out %v", waves[0], left)
	}
}

func TestARolloutRefusesManifestsThatItCannotApplyVoterByVoter(t *testing.T) {
	f := newFleet(t)
	var whole bytes.Buffer
	check(t, Write(&whole, f, options))
	t.Setenv("PATH", "") // no cluster may be asked
	for _, text := range [][]byte{nil, whole.Bytes()[:whole.Len()/2], bytes.ReplaceAll(whole.Bytes(), []byte(", voter: "), []byte(", name: "))} {
		require.ErrorSays(t, (&Rollout{Fleet: f, Manifests: text}).Run(t.Context()), "exactly this fleet's 20")
	}
	require.ErrorSays(t, (&Rollout{Fleet: f, Manifests: whole.Bytes()}).Run(t.Context()), `"kubectl": executable file not found`)
}

func TestARolloutBesideALostZoneNeedsOnlyOneOperatorsPod(t *testing.T) {
	pending, ready := podState{name: "operator-1", trouble: "Pending", unschedulable: true}, podState{name: "operator-0"}
	old := podState{name: "operator-0", outdated: true}
	for _, c := range []struct {
		states      []podState
		hasLostSite bool
		stuck       []podState
		isDone      bool
	}{
		{[]podState{ready, pending}, true, nil, true},
		{[]podState{pending, ready}, true, nil, true},
		{[]podState{old, pending}, true, []podState{old}, false},
		{[]podState{pending, pending}, true, nil, false},
		{[]podState{old, {trouble: "ErrImagePull"}}, true, nil, false},
		{[]podState{old, pending}, false, nil, false},
	} {
		if stuck, err := judgeOperators(c.states, c.hasLostSite); !slices.Equal(stuck, c.stuck) || (err == nil) != c.isDone {
			t.Errorf("%+v: it deletes %v, and says %v", c, stuck, err)
		}
	}
}

func TestARolloutDeletesTheOldPodsThatStandInsHaveRelieved(t *testing.T) {
	var items []string
	for slot, s := range []struct{ revision, ready string }{{"old", "False"}, {"old", "True"}, {"new", "False"}, {"old", "False"}} {
		items = append(items, fmt.Sprintf(`{"kind": "StatefulSet", "metadata": {"name": "g0-s%d"}, "spec": {"replicas": 1}, "status": {"updateRevision": "new"}},
			{"metadata": {"name": "g0-s%[1]d-0", "labels": {"controller-revision-hash": %q}}, "status": {"conditions": [{"type": "Ready", "status": %q}]}}`,
			slot, s.revision, s.ready))
	}
	dir := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\nif [ $1 = get ]; then echo '{\"items\": [%s]}'; else echo \"$*\" >>\"$PATH/changes\"; fi\n", strings.Join(items, ","))
	check(t, os.WriteFile(filepath.Join(dir, "kubectl"), []byte(script), 0o700))
	t.Setenv("PATH", dir)
	r := Rollout{Fleet: newFleet(t), namespace: "core"}
	check(t, r.renewLostPods(t.Context(), []fleet.Voter{{Slot: 0}, {Slot: 1}, {Slot: 2}}))
	if got := string(require.File(t, dir, "changes")); got != "delete pod --ignore-not-found --wait=false -n core g0-s0-0\n" {
		t.Errorf("it runs %q", got)
	}
}

func TestARolloutReplacesThePodThatServesAfterAnUnfinishedReturn(t *testing.T) {
	f, dir := newFleet(t), t.TempDir()
	c := withANodeLost(t, f)
	home, standIn := f.Addr(0, 0), c.config.SecondHome(firstVoter)
	t.Setenv("PATH", dir)
	for serves, idle := range map[string]string{home: standIn, standIn: home} {
		const item = `{"kind": "StatefulSet", "metadata": {"name": %q}, "spec": {"replicas": 1}, "status": {"updateRevision": "new"}},
			{"metadata": {"name": %q, "labels": {"controller-revision-hash": %q}}, "status": {"conditions": [{"type": "Ready", "status": %q}]}}`
		items := map[string]string{
			serves: fmt.Sprintf(item, setAt(serves), podAt(serves), "new", "True"),
			idle:   fmt.Sprintf(item, setAt(idle), podAt(idle), "old", "False"),
		}
		script := fmt.Sprintf(`#!/bin/sh
			case "$*" in
			exec*) echo '{"groups": [{"slots": [{"addr": %q, "condition": %q}]}]}' ;;
			get*stand-in*) echo '{"items": [%s]}' ;;
			get*) echo '{"items": [%s]}' ;;
			*) echo "$*" >"$PATH/change" ;;
			esac`, serves, admin.Follower, items[standIn], items[home])
		check(t, os.WriteFile(filepath.Join(dir, "kubectl"), []byte(script), 0o700))
		r := Rollout{Fleet: f, cluster: c, namespace: "core", operator: "operator-0"}
		states, err := r.checkServing(t.Context(), []pod{{Voter: firstVoter, Namespace: "core"}})
		check(t, err, r.renewLostPods(t.Context(), []fleet.Voter{firstVoter}))
		if change := string(require.File(t, dir, "change")); states[0].name != podAt(serves) || !strings.HasSuffix(change, " "+podAt(idle)+"\n") {
			t.Errorf("while %s serves, it awaits %s, and runs %q", serves, states[0].name, change)
		}
	}
}
