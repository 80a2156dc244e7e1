package kube

import (
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	networking "k8s.io/api/networking/v1"
	scheduling "k8s.io/api/scheduling/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/users"
)

// podMonitor has the fields of the Prometheus Operator's type that the manifests use.
type podMonitor struct {
	meta.TypeMeta   `json:",inline"`
	meta.ObjectMeta `json:"metadata"`
	Spec            struct {
		NamespaceSelector   struct{ MatchNames []string }
		Selector            meta.LabelSelector
		PodMetricsEndpoints []struct {
			Port, Interval, Scheme string
			Relabelings            []struct{ TargetLabel, Replacement string }
			BasicAuth              struct{ Username, Password core.SecretKeySelector }
			TLSConfig              struct {
				ServerName string
				CA         struct{ Secret core.SecretKeySelector }
			}
		}
	}
}

func (c cluster) pod(name string) core.PodSpec {
	return get[*apps.StatefulSet](c, name).Spec.Template.Spec
}

func TestByDefaultAnyVoterCanBindAnyNodesAddress(t *testing.T) {
	f, c := apply(t)
	for v := range f.All() {
		pod := c.pod(v.String())
		if !pod.HostNetwork || pod.DNSPolicy != core.DNSClusterFirstWithHostNet {
			t.Errorf("%v is not on the host's network, or cannot resolve pods' names", v)
		}
		_, port, _ := fleet.SplitAddr(f.Addr(v.Group, v.Slot))
		for _, p := range pod.Containers[0].Ports {
			offset := map[string]int{"peer": fleet.PeerOffset, "gossip": fleet.PeerOffset, "http": fleet.HTTPOffset}[p.Name]
			if int(p.ContainerPort) != port+offset {
				t.Errorf("%v listens from %d, and declares %+v", v, port, p)
			}
		}
	}
}

func TestALargeFleetKeepsClearOfTheNodesPorts(t *testing.T) {
	f, err := withWitnesses(400).Draft("")
	check(t, err)
	_, groups, err := locate(f)
	check(t, err)
	pods := slices.Concat(groups...)
	check(t, checkHostPorts(pods))
	const kubelet = 10250
	if slices.ContainsFunc(pods, func(p pod) bool { return p.ClientPort <= kubelet && kubelet <= p.HTTPPort }) {
		t.Error("a voter has the kubelet's port")
	}
}

func TestPortsThatANodeCannotGiveNeedThePodNetwork(t *testing.T) {
	for port, want := range map[int]string{7001: "shares port 7001 with g0-s0", 10249: "kubelet", 29999: "keeps those from 30000"} {
		f := newFleet(t)
		f.Voters[1][0] = fleet.JoinAddr(fleet.HostOf(f.Addr(1, 0)), port)
		if err := Write(io.Discard, f, Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("port %d: got %v, want %q", port, err, want)
		}
		if decode(t, f, Options{PodNetwork: true}).pod("g1-s0").HostNetwork {
			t.Error("the pod is on the host's network")
		}
	}
}

// A plugin that enforces a policy by rejecting would make a live voter look dead.
func TestNoPolicyClosesThePeerPort(t *testing.T) {
	rules := get[*networking.NetworkPolicy](decode(t, newFleet(t), Options{PodNetwork: true}), "muster").Spec.Ingress
	for _, rule := range rules {
		for _, port := range rule.Ports {
			if open := len(rule.From) == 0; open != (port.Port.StrVal == "peer") {
				t.Errorf("port %v is open to all: %v", port.Port, open)
			}
		}
	}
}

func TestMemoryFollowsTheSizeOfTheStore(t *testing.T) {
	f := newFleet(t)
	for _, c := range []struct {
		storeMiB             int64
		flag, request, limit string
	}{{32, "", "256Mi", "256Mi"}, {64, "", "384Mi", "384Mi"}, {2048, "", "4352Mi", "8320Mi"}, {2048, "9Gi", "9Gi", "9Gi"}} {
		f.MaxStoreMiB = c.storeMiB
		got := decode(t, f, Options{Memory: c.flag}).pod("g0-s0").Containers[0].Resources
		if !got.Requests.Memory().Equal(resource.MustParse(c.request)) || !got.Limits.Memory().Equal(resource.MustParse(c.limit)) {
			t.Errorf("got %v, want %+v", got, c)
		}
	}
}

func TestAVolumeKeepsItsSizeUntilTheStoreOutgrowsIt(t *testing.T) {
	f := newFleet(t)
	f.VolumeGiB = 9
	for mib, o := range map[int64]Options{128: {}, 2500: {}, 3000: {Storage: "9Gi"}} {
		f.MaxStoreMiB = mib
		got := get[*apps.StatefulSet](decode(t, f, o), "g0-s0").Spec.VolumeClaimTemplates[0].Spec.Resources.Requests.Storage()
		if !got.Equal(resource.MustParse("9Gi")) {
			t.Errorf("for %d MiB of sessions: got %v", mib, got)
		}
	}
	f.MaxStoreMiB = 3000
	if err := Write(io.Discard, f, Options{}); err == nil || !strings.Contains(err.Error(), "pass --storage 9Gi") {
		t.Errorf("volumes that are too small: %v", err)
	}
}

func TestAVolumeHoldsAFullStoreAndItsLog(t *testing.T) {
	f := newFleet(t)
	for mib, want := range map[int64]string{128: "8Gi", 2048: "16Gi", 10_000: "79Gi"} {
		f.MaxStoreMiB = mib
		got := get[*apps.StatefulSet](decode(t, f, Options{}), "g0-s0").Spec.VolumeClaimTemplates[0].Spec.Resources.Requests.Storage()
		if !got.Equal(resource.MustParse(want)) {
			t.Errorf("for %d MiB of sessions: got %v, want %s", mib, got, want)
		}
	}
}

func TestBadOptionsAreRefused(t *testing.T) {
	f := newFleet(t)
	for want, o := range map[string]Options{
		"write one value":          {OnlyZone: "east,west"},
		"lower max_store_mib":      {Memory: "256Mi"},
		`"8GB" is not a quantity`:  {Storage: "8GB"},
		`"a=b:Never" is not a tai`: {Tolerations: []string{"a=b:Never"}},
	} {
		if err := Write(io.Discard, f, o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestSchedulingOptionsReachEveryPod(t *testing.T) {
	f := newFleet(t)
	c := decode(t, f, Options{
		PullSecrets: []string{"registry"}, NodeSelector: map[string]string{"pool": "1"},
		Tolerations: []string{"dedicated=muster:NoSchedule"}, StorageClass: "local",
	})
	for _, name := range []string{"operator", "g1-s4"} {
		pod := c.pod(name)
		get[*scheduling.PriorityClass](c, pod.PriorityClassName)
		dedicated := core.Toleration{Key: "dedicated", Operator: "Equal", Value: "muster", Effect: "NoSchedule"}
		if pod.ImagePullSecrets[0].Name != "registry" || pod.NodeSelector["pool"] != "1" || !slices.Contains(pod.Tolerations, dedicated) {
			t.Errorf("%s has %+v", name, pod)
		}
	}
	if got := *get[*apps.StatefulSet](c, "g1-s4").Spec.VolumeClaimTemplates[0].Spec.StorageClassName; got != "local" {
		t.Errorf("a voter has the storage class %s", got)
	}
}

func TestThePodMonitorHasWhatAScrapeNeeds(t *testing.T) {
	f := newFleet(t)
	c := decode(t, f, Options{PodMonitor: true})
	endpoint := get[*podMonitor](c, "muster").Spec.PodMetricsEndpoints[0]
	value := func(s core.SecretKeySelector) string { return string(get[*core.Secret](c, s.Name).Data[s.Key]) }
	voter, err := c.mount(t, get[*apps.StatefulSet](c, "g1-s0").Spec.Template.Spec).Credentials(1, 0)
	check(t, err)
	user := voter.Authenticate(fleet.Login{User: value(endpoint.BasicAuth.Username), Password: value(endpoint.BasicAuth.Password)}, false)
	if user == nil || !user.May(users.Observe) || user.May(^(users.Observe | users.Connect)) ||
		!strings.Contains(value(endpoint.TLSConfig.CA.Secret), "CERTIFICATE") || endpoint.TLSConfig.ServerName != f.ServerName() {
		t.Errorf("got %+v", endpoint)
	}
}

func TestThePartWithoutSecretsAndTheSecretsMakeTheWhole(t *testing.T) {
	f := newFleet(t)
	public, secret := decode(t, f, Options{NoSecrets: true}), decode(t, f, Options{OnlySecrets: true})
	for name := range public {
		if strings.Contains(name, "Secret") {
			t.Errorf("%s would be committed", name)
		}
	}
	whole := decode(t, f, Options{})
	if len(public)+len(secret) != len(whole) {
		t.Error("the parts overlap")
	}
	if maps.Copy(public, secret); !reflect.DeepEqual(public, whole) {
		t.Error("the parts differ from the whole")
	}
}

func TestOnlyAPodThatMustSpreadSaysThatItIsSpread(t *testing.T) {
	for want, o := range map[bool]Options{true: {}, false: {LooseZones: true}} {
		pod := decode(t, newFleet(t), o).pod("g1-s2")
		says := slices.Contains(pod.Containers[0].Env, core.EnvVar{Name: "MUSTER_SPREAD", Value: "true"})
		if says != want || (len(pod.TopologySpreadConstraints) > 0) != want {
			t.Errorf("with %+v: %+v", o, pod)
		}
	}
}

func TestAFleetOfOneZoneCannotLeaveIt(t *testing.T) {
	f := newFleet(t)
	for zone, want := range map[string]core.NodeSelectorRequirement{
		"east": {Key: zoneLabel, Operator: core.NodeSelectorOpIn, Values: []string{"east"}},
		noZone: {Key: zoneLabel, Operator: core.NodeSelectorOpDoesNotExist},
	} {
		c := decode(t, f, Options{OnlyZone: zone})
		for v := range f.All() {
			pod := c.pod(v.String())
			rules := pod.Affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution.NodeSelectorTerms[0].MatchExpressions
			if !reflect.DeepEqual(rules[len(rules)-1], want) || len(pod.TopologySpreadConstraints) > 0 ||
				!slices.Contains(pod.Containers[0].Env, core.EnvVar{Name: "MUSTER_ZONE", Value: zone}) {
				t.Errorf("in %s, %v has %+v", zone, v, pod)
			}
		}
		if len(c.pod("operator").Affinity.PodAntiAffinity.RequiredDuringSchedulingIgnoredDuringExecution) > 0 {
			t.Error("the second operator's pod would wait for another zone")
		}
	}
	f.PodZones = []string{"east", "west"}
	if err := Write(io.Discard, f, Options{OnlyZone: "east"}); err == nil || !strings.Contains(err.Error(), "leave out --only-zone") {
		t.Errorf("beside pod_zones: %v", err)
	}
}
