package kube

import (
	"fmt"
	"io"
	"slices"
	"testing"

	apps "k8s.io/api/apps/v1"

	"example.com/muster/internal/config/fleet"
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
