package kube

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/witness"
)

func withWitnesses(groups int) fleet.Options {
	settings := fleet.Settings{Witnesses: 2}
	return fleet.Options{
		Groups: groups, Settings: settings, Unbundled: true, AcceptsSharing: true,
		Voters: Addresses(groups, "core", 7000), WitnessVoters: WitnessAddresses(settings.WitnessesFor(groups), "core", 7000),
	}
}

func TestWitnessesRunApartFromTheDataAndOnTheHostsNetwork(t *testing.T) {
	f, err := fleet.Init(t.TempDir(), withWitnesses(2))
	check(t, err)
	data, witnesses := decodeBoth(t, f, Options{PodNetwork: true, StorageClass: "fast", WitnessStorageClass: "plain"})
	if data.pod("g1-s0").HostNetwork {
		t.Error("a data voter is on the host's network")
	}
	for v := range fleet.VotersOf(witness.Group(0), witness.Group(2)) {
		set := get[*apps.StatefulSet](witnesses, v.String())
		pod, claim := set.Spec.Template.Spec, set.Spec.VolumeClaimTemplates[0]
		name := fmt.Sprintf("%s-0.%s.%s.svc:%d", set.Name, set.Spec.ServiceName, set.Namespace, pod.Containers[0].Ports[0].ContainerPort)
		if name != f.Addr(v.Group, v.Slot) || !pod.HostNetwork {
			t.Errorf("%v is at %s, and on the host's network: %v", v, name, pod.HostNetwork)
		}
		if claim.Labels["velero.io/exclude-from-backup"] != "true" || *claim.Spec.StorageClassName != "plain" {
			t.Errorf("%v claims %+v", v, claim)
		}
		_, err := witnesses.mount(t, pod).Credentials(v.Group, v.Slot)
		check(t, err)
	}
}

func TestTheWitnessesOfALargeFleetKeepClearOfOtherPorts(t *testing.T) {
	f, err := withWitnesses(1000).Draft("")
	check(t, err)
	_, groups, err := locate(f)
	check(t, err, checkHostPorts(slices.Concat(groups...)))
	const apiServer = 6443
	if slices.ContainsFunc(slices.Concat(groups...), func(p pod) bool { return p.ClientPort <= apiServer && apiServer <= p.HTTPPort }) {
		t.Error("a witness has the API server's port")
	}
}

func TestManifestsKeepWitnessesOffTheGroupsNodesAndStorageUnlessSharingIsAccepted(t *testing.T) {
	options := withWitnesses(2)
	options.AcceptsSharing = false
	f, err := fleet.Init(t.TempDir(), options)
	check(t, err)
	for _, o := range []Options{
		{},
		{WitnessNodes: "muster=witness"},
		{WitnessStorageClass: "plain"},
		{WitnessNodes: "muster=witness", WitnessStorageClass: "plain", StorageClass: "plain"},
		{WitnessNodes: "witness", WitnessStorageClass: "plain"},
		{WitnessNodes: "pool=witness", WitnessStorageClass: "plain", NodeSelector: map[string]string{"pool": "data"}},
	} {
		if Write(io.Discard, f, o) == nil {
			t.Errorf("%+v is accepted", o)
		}
	}
	data, witnesses := decodeBoth(t, f, Options{WitnessNodes: "muster=witness", WitnessStorageClass: "plain"})
	for operator, set := range map[string]*apps.StatefulSet{"In": get[*apps.StatefulSet](witnesses, "w1-s2"), "NotIn": get[*apps.StatefulSet](data, "g1-s2")} {
		rule := set.Spec.Template.Spec.Affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution.NodeSelectorTerms[0].MatchExpressions[0]
		if rule.Key != "muster" || string(rule.Operator) != operator || !slices.Equal(rule.Values, []string{"witness"}) {
			t.Errorf("%s runs where %+v", set.Name, rule)
		}
	}
}

func TestPodsInTwoZonesArePinnedAndAStandInLeavesALostOne(t *testing.T) {
	options := withWitnesses(2)
	options.PodZones = []string{"east", "west"}
	f, err := fleet.Init(t.TempDir(), options)
	check(t, err)
	data, witnesses := decodeBoth(t, f, Options{})
	pinOf := func(set *apps.StatefulSet) string {
		pod := set.Spec.Template.Spec
		rule := pod.Affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution.NodeSelectorTerms[0].MatchExpressions[0]
		if rule.Key != zoneLabel || rule.Operator != "In" || len(pod.TopologySpreadConstraints) > 0 ||
			!slices.Contains(pod.Containers[0].Env, core.EnvVar{Name: "MUSTER_ZONE", Value: rule.Values[0]}) {
			t.Errorf("%s is not just pinned, or is not told its zone: %+v", set.Name, pod)
		}
		return rule.Values[0]
	}
	eastern := map[int]int{}
	for v := range f.Everyone() {
		in := data
		if witness.Is(v.Group) {
			in = witnesses
		}
		zone, addr := pinOf(get[*apps.StatefulSet](in, v.String())), f.Addr(v.Group, v.Slot)
		if zone == "east" {
			eastern[v.Group]++
		}
		if !witness.Is(v.Group) && f.FarSite(v.Group)(roster.Process{Addr: addr}) != (zone == "west") {
			t.Errorf("%v is pinned to %s, and its leader thinks otherwise", v, zone)
		}
	}
	if want := map[int]int{0: 3, 1: 3, witness.Group(0): 2, witness.Group(1): 2}; !maps.Equal(eastern, want) {
		t.Errorf("the east has %v", eastern)
	}

	c := seeing(t, &Cluster{config: f, namespace: "core"}, nodeIn("n1", "east"), nodeIn("n2", "west"), podOn("g0-s0-0", "n1"), podOn("g0-s4-0", "n2"))
	c, err = c.changed(fleet.Sites{"east": fleet.Lost}, map[fleet.Voter]fleet.Host{firstVoter: {Name: "n2", Zone: "west"}}, nil)
	var set object
	var standIn apps.StatefulSet
	check(t, err, json.Unmarshal(binfmt.JSON(get[*apps.StatefulSet](data, "g0-s0")), &set))
	check(t, json.Unmarshal(binfmt.JSON(c.standInFrom(set, firstVoter)), &standIn))
	if zone := pinOf(&standIn); zone != "west" {
		t.Errorf("the stand-in is pinned to %s", zone)
	}
}

func TestPodsThatMayBeInTwoZonesByChanceAreFoundOut(t *testing.T) {
	f, err := fleet.Init(t.TempDir(), withWitnesses(1))
	check(t, err)
	data, _ := decodeBoth(t, f, Options{LooseZones: true})
	if env := data.pod("g0-s0").Containers[0].Env; !slices.ContainsFunc(env, func(v core.EnvVar) bool {
		return v.Name == "MUSTER_ZONE" && v.ValueFrom.FieldRef.FieldPath == "metadata.labels['"+zoneLabel+"']"
	}) {
		t.Errorf("a pod is not told its zone: %v", env)
	}
	for second, want := range map[string]error{"east": nil, "west": fleet.ErrUnpinned} {
		c := seeing(t, &Cluster{config: f, namespace: "core"}, nodeIn("n1", "east"), nodeIn("n2", second), podOn("g0-s0-0", "n1"), podOn("g0-s4-0", "n2"))
		if err := c.config.CheckPinned(); err != want {
			t.Errorf("pods in east and %s gave %v", second, err)
		}
	}
}

func TestAWitnessOfSixHasSixPodsAndLosesOneToADrain(t *testing.T) {
	options := withWitnesses(2)
	options.WitnessVoters = MoreWitnessAddresses(options.WitnessVoters[:1], 2, roster.Six, "core", 7000)
	f, err := fleet.Init(t.TempDir(), options)
	check(t, err)
	data, witnesses := decodeBoth(t, f, Options{})
	for _, v := range f.VotersIn(f.WitnessGroups()...) {
		_, err := witnesses.mount(t, witnesses.pod(v.String())).Credentials(v.Group, v.Slot)
		check(t, err)
	}
	ofGroup, ofWitness := get[*policy.PodDisruptionBudget](data, "g1"), get[*policy.PodDisruptionBudget](witnesses, "w1")
	if group, witness := ofGroup.Spec.MinAvailable.IntValue(), ofWitness.Spec.MinAvailable.IntValue(); group != 4 || witness != 5 {
		t.Errorf("a drain must leave %d voters of a group, and %d of a witness", group, witness)
	}
}
