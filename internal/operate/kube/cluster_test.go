package kube

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pelletier/go-toml/v2"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/labels"
	"sigs.k8s.io/yaml"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/roster"
)

var firstVoter fleet.Voter

// seeing returns a cluster once it has been shown some objects, in YAML.
func seeing(t *testing.T, c *Cluster, texts ...string) *Cluster {
	objects := make([]placed, len(texts))
	for i, text := range texts {
		check(t, yaml.Unmarshal([]byte(text), &objects[i]))
	}
	record, _ := c.placedBy(objects)
	next, err := c.with(record)
	check(t, err)
	return next
}

func nodeIn(name, zone string) string {
	return fmt.Sprintf("{kind: Node, metadata: {name: %s, labels: {%s: %s}}}", name, zoneLabel, zone)
}

func podOn(name, node string) string {
	return fmt.Sprintf("{kind: Pod, metadata: {name: %s}, spec: {nodeName: %s}}", name, node)
}

// withANodeLost has lost n1, and the slot that was there has a stand-in in the west.
func withANodeLost(t *testing.T, f *fleet.Config) *Cluster {
	c := seeing(t, &Cluster{config: f, namespace: "core"}, nodeIn("n1", "east"), nodeIn("n2", "west"), podOn("g0-s0-0", "n1"), podOn("g1-s0-0", "n2"))
	c, err := c.changed(fleet.Sites{"n1": fleet.Lost}, map[fleet.Voter]fleet.Host{firstVoter: {Name: "n2", Zone: "west"}}, nil)
	check(t, err)
	return c
}

func TestAPodHasAPlaceEvenIfItsNodeHasBeenDeleted(t *testing.T) {
	f := newFleet(t)
	c := seeing(t, withANodeLost(t, f), nodeIn("n3", "north"), podOn("g0-s0-0", "n3"), podOn("g0-s1-0", "n3"),
		`{kind: PersistentVolume, spec: {claimRef: {namespace: core, name: data-g0-s2-0}, nodeAffinity: {required: {nodeSelectorTerms: `+
			`[{matchExpressions: [{key: topology.ebs.csi.aws.com/zone, operator: In, values: [south]}]}]}}}}`)
	for v, want := range map[fleet.Voter]fleet.Host{
		firstVoter: {Name: "n1", Zone: "east"}, // or `site return n1` would leave its stand-in running
		{Slot: 1}:  {Name: "n3", Zone: "north"},
		{Slot: 2}:  {Name: "g0-s2-0", Zone: "south"},
		{Group: 1}: {Name: "n2", Zone: "west"},
	} {
		if got := c.config.HostAt(f.Addr(v.Group, v.Slot)); got != want {
			t.Errorf("%v is at %v, want %v", v, got, want)
		}
	}
}

func TestAReplacedStandInKeepsItsPlaceUntilItsSiteReturns(t *testing.T) {
	c := withANodeLost(t, newFleet(t))
	first := c.SecondHomes["g0-s0"]
	c = seeing(t, c, nodeIn("n3", "west"), podOn(podAt(first), "n3"))
	c, err := c.changed(c.Sites.With("west", fleet.Lost), map[fleet.Voter]fleet.Host{firstVoter: {Name: "n4", Zone: "east"}}, nil)
	check(t, err)
	c = seeing(t, c)
	if got := c.config.HostAt(first); got != (fleet.Host{Name: "n3", Zone: "west"}) {
		t.Errorf("it is at %v", got)
	}
	c, err = c.changed(c.Sites.With("west", fleet.InService), nil, nil)
	check(t, err)
	if node, kept := seeing(t, c).Nodes[fleet.HostOf(first)]; kept {
		t.Errorf("the record still has it on %s", node)
	}
}

func TestOpenBugAStandInTakesThePortsThatItsSlotsPodNeeds(t *testing.T) {
	f, manifests := apply(t)
	original := get[*apps.StatefulSet](manifests, "g0-s0")
	set := standInOf(t, withANodeLost(t, f), original)
	pod, ports := set.Spec.Template.Spec, original.Spec.Template.Spec.Containers[0].Ports
	clashes := slices.ContainsFunc(pod.Containers[0].Ports, func(p core.ContainerPort) bool { return slices.Contains(ports, p) })
	openbug.Shows(t, pod.HostNetwork && clashes, "the slot's own pod cannot move to the node of its stand-in")
}

func standInOf(t *testing.T, c *Cluster, original *apps.StatefulSet) (set apps.StatefulSet) {
	convert := func(from, to any) {
		text, err := json.Marshal(from)
		check(t, err, yaml.UnmarshalStrict(text, to))
	}
	var asJSON object
	convert(original, &asJSON)
	convert(c.standInFrom(asJSON, firstVoter), &set)
	return set
}

func TestAVoterReadsFromItsFolderThatItsNodeIsLost(t *testing.T) {
	f := newFleet(t)
	c, path := withANodeLost(t, f), filepath.Join(f.Dir, fleet.ClusterFile)
	text, err := toml.Marshal(c.Cluster)
	check(t, err, os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, text, 0o600))
	inPod, err := fleet.Load(f.Dir)
	check(t, err)
	if got := inPod.Leadership(0, nil).Shunned; got != [roster.MaxSlots]bool{true} || inPod.SecondHome(firstVoter) != c.SecondHomes["g0-s0"] {
		t.Errorf("it shuns %v, and has the second homes %v", got, inPod.SecondHomes)
	}
	if zone := inPod.LastingZoneOf("n2"); zone != "" {
		t.Errorf("it would still report the zone %s once its peers had none, and `status` would fail", zone)
	}
	check(t, os.WriteFile(path, []byte(`sites.east = "asleep"`), 0o600))
	_, err = fleet.Load(f.Dir)
	require.ErrorSays(t, err, fleet.ClusterFile)
}

func TestAStandInHasItsOwnNameAndTakesNoPlaceFromItsGroup(t *testing.T) {
	f, manifests := apply(t)
	c, original := withANodeLost(t, f), get[*apps.StatefulSet](manifests, "g0-s0")
	set := standInOf(t, c, original)

	pod, host := set.Spec.Template.Spec, fmt.Sprintf("%s-0.%s.%s.svc", set.Name, set.Spec.ServiceName, set.Namespace)
	if host != fleet.HostOf(c.SecondHomes["g0-s0"]) || !slices.Contains(pod.Containers[0].Args, "--host="+host) {
		t.Errorf("%s runs with %v, and the second homes are %v", host, pod.Containers[0].Args, c.SecondHomes)
	}
	isPickedBy := func(selector labels.Set) bool {
		return selector.AsSelector().Matches(labels.Set(set.Spec.Template.Labels))
	}
	if !isPickedBy(set.Spec.Selector.MatchLabels) || !isPickedBy(get[*core.Service](manifests, set.Spec.ServiceName).Spec.Selector) ||
		isPickedBy(original.Spec.Template.Spec.TopologySpreadConstraints[1].LabelSelector.MatchLabels) {
		t.Errorf("its labels are %v", set.Spec.Template.Labels)
	}
	avoided := pod.Affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution.NodeSelectorTerms[0].MatchFields[0]
	if pod.NodeSelector[zoneLabel] != "west" || avoided.Operator != core.NodeSelectorOpNotIn || avoided.Values[0] != "n1" {
		t.Errorf("it runs on %v, with %v", pod.NodeSelector, avoided)
	}
}

func TestAStandInMayRunOnTheReturningNodeThatWasPlannedForIt(t *testing.T) {
	f, manifests := apply(t)
	c := withANodeLost(t, f)
	c, err := c.changed(c.Sites.With("n2", fleet.Lost), map[fleet.Voter]fleet.Host{firstVoter: {Name: "n2", Zone: "west"}}, nil)
	check(t, err)
	pod := standInOf(t, c, get[*apps.StatefulSet](manifests, "g0-s0")).Spec.Template.Spec
	avoided := pod.Affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution.NodeSelectorTerms[0].MatchFields
	if len(avoided) != 1 || avoided[0].Values[0] != "n1" {
		t.Errorf("it avoids %v", avoided)
	}
}

func TestARolloutBesideALostSiteLeavesEachGroupAMajority(t *testing.T) {
	spare := func(voters, firstVacant int) error {
		serving := map[fleet.Voter]bool{}
		for slot := range voters {
			serving[fleet.Voter{Slot: slot}] = true
		}
		return checkSpare([]pod{{Voter: firstVoter}}, serving, func(v fleet.Voter) bool { return v.Slot >= firstVacant })
	}
	check(t, spare(5, 5), spare(4, 4))
	require.ErrorSays(t, spare(4, 5), "g0-s4 does not serve")
	require.ErrorSays(t, spare(3, 3), "only three voters")
}

func TestARolloutStopsNoVoterWhileAnotherOfItsGroupIsBehind(t *testing.T) {
	wave, serving := []pod{{Voter: firstVoter}}, map[fleet.Voter]bool{firstVoter: true}
	require.ErrorSays(t, checkUpToDate(wave, serving, []fleet.Voter{{Slot: 3}}), "g0-s3 is behind")
	check(t, checkUpToDate(wave, serving, []fleet.Voter{firstVoter, {Group: 1, Slot: 3}}))
}

func TestAShrinkBesideAStandInLeavesFilesThatAVoterStartsOn(t *testing.T) {
	f, retired := newFleet(t), fleet.Voter{Group: 1}
	c, err := withANodeLost(t, f).changed(fleet.Sites{"n1": fleet.Lost, "n2": fleet.Lost}, map[fleet.Voter]fleet.Host{retired: {Name: "n3"}}, nil)
	check(t, err)
	c.config, err = f.Resized(f.Voters[:1], nil)
	check(t, err)
	c, err = c.with(c.Cluster)
	check(t, err)
	if len(c.config.SecondHomes) != 1 || c.config.SecondHome(firstVoter) == "" {
		t.Errorf("the second homes are %v", c.config.SecondHomes)
	}
	_, err = c.changed(c.Sites, nil, nil) // the operator's pod still has that group, so this folder may be an old copy
	require.ErrorSays(t, err, "latest folder")
	_, err = c.changed(c.Sites, nil, []fleet.Voter{retired})
	check(t, err)
}

func TestANodeTakesOnlyTheVotersThatTheManifestsAllowThere(t *testing.T) {
	f, err := fleet.Init(t.TempDir(), withWitnesses(1))
	check(t, err)
	data, witnesses := decodeBoth(t, f, Options{WitnessNodes: "muster=witness", StorageClass: "fast", WitnessStorageClass: "plain"})
	var objects []placed
	add := func(text []byte, err error) {
		objects = append(objects, placed{})
		check(t, err, yaml.Unmarshal(text, &objects[len(objects)-1]))
	}
	for _, set := range []*apps.StatefulSet{get[*apps.StatefulSet](data, "g0-s0"), get[*apps.StatefulSet](witnesses, "w0-s0")} {
		add(json.Marshal(object{"kind": "Pod", "metadata": set.Spec.Template.ObjectMeta, "spec": set.Spec.Template.Spec}))
	}
	const down = "{key: node.kubernetes.io/unreachable, effect: NoSchedule}"
	for _, n := range [][4]string{
		{"n1", "east", "", down}, {"n2", "east", "muster: witness"}, {"spare", "east"}, {"down", "east", "", down}, {"elsewhere", "north"},
	} {
		add(fmt.Appendf(nil, "{kind: Node, metadata: {name: %s, labels: {%s: %s, %s}}, spec: {taints: [%s]}}", n[0], zoneLabel, n[1], n[2], n[3]), nil)
	}
	got := nodesIn(objects, fleet.Cluster{Nodes: map[string]string{"a": "n1", "b": "n2"}, Zones: map[string][]string{"east": {"n1", "n2"}}})
	if want := []Node{
		{Host: fleet.Host{Name: "n1", Zone: "east"}, BarsWitnesses: true},
		{Host: fleet.Host{Name: "n2", Zone: "east"}, BarsGroups: true},
		{Host: fleet.Host{Name: "spare", Zone: "east"}, BarsWitnesses: true, Spare: true},
	}; !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestStoppingFormerStandInsSparesThePresentOne(t *testing.T) {
	c, dir := withANodeLost(t, newFleet(t)), t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "kubectl"), []byte("#!/bin/sh\necho \"$*\" >>\"$PATH/calls\"\n"), 0o700))
	t.Setenv("PATH", dir)
	check(t, c.StopFormerStandIns(t.Context(), []fleet.Voter{{Slot: 1}}), c.StopFormerStandIns(t.Context(), []fleet.Voter{firstVoter}))
	want := "delete statefulset --wait=false -n core -l app=muster,stand-in in (g0-s0) --field-selector metadata.name!=" + setAt(c.SecondHomes["g0-s0"])
	if got := string(require.File(t, dir, "calls")); got != want+"\n" {
		t.Errorf("it runs %q", got)
	}
}

func TestOpenBugARolloutBesideALostZoneGivesUpItsLastOperatorsPod(t *testing.T) {
	serving, untried := podState{name: "operator-0", outdated: true}, podState{name: "operator-1", trouble: "Pending", unschedulable: true}
	deleted, _ := judgeOperators([]podState{serving, untried}, true)
	openbug.Shows(t, slices.Contains(deleted, serving), "the only pod that runs is deleted before any has run the new image")
}
