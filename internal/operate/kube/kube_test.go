package kube

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	admission "k8s.io/api/admissionregistration/v1"
	apps "k8s.io/api/apps/v1"
	batch "k8s.io/api/batch/v1"
	core "k8s.io/api/core/v1"
	networking "k8s.io/api/networking/v1"
	policy "k8s.io/api/policy/v1"
	scheduling "k8s.io/api/scheduling/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"sigs.k8s.io/yaml"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/lab/require"
)

var options = Options{Image: "example.com/muster:1", Storage: "8Gi", CPU: "250m", StorageClass: "fast", Guards: true}

// cluster holds decoded manifests by kind and name.
type cluster map[string]meta.Object

func get[T meta.Object](c cluster, name string) T {
	var kind T
	return c[fmt.Sprintf("%T %s", kind, name)].(T)
}

var check = require.NoError

// apply generates a fleet's manifests and decodes them, allowing no unknown field.
func apply(t *testing.T) (*fleet.Config, cluster) {
	f := newFleet(t)
	return f, decode(t, f, options)
}

func newFleet(t *testing.T) *fleet.Config {
	f, err := fleet.Init(t.TempDir(), withWitnesses(2))
	check(t, err)
	return f
}

func decode(t *testing.T, f *fleet.Config, options Options) cluster {
	c, _ := decodeBoth(t, f, options)
	return c
}

// decodeBoth returns the objects of the witnesses' namespace apart from the rest.
func decodeBoth(t *testing.T, f *fleet.Config, options Options) (c, witnesses cluster) {
	var text bytes.Buffer
	check(t, Write(&text, f, options))
	c, witnesses = cluster{}, cluster{}
	for document := range bytes.SplitSeq(text.Bytes(), []byte("\n---\n")) {
		var kind meta.TypeMeta
		check(t, yaml.Unmarshal(document, &kind))
		object := map[string]meta.Object{
			"v1 ConfigMap": &core.ConfigMap{}, "v1 Secret": &core.Secret{}, "v1 Service": &core.Service{},
			"apps/v1 StatefulSet": &apps.StatefulSet{}, "policy/v1 PodDisruptionBudget": &policy.PodDisruptionBudget{},
			"networking.k8s.io/v1 NetworkPolicy": &networking.NetworkPolicy{}, "scheduling.k8s.io/v1 PriorityClass": &scheduling.PriorityClass{},
			"apps/v1 Deployment": &apps.Deployment{}, "admissionregistration.k8s.io/v1 ValidatingWebhookConfiguration": &admission.ValidatingWebhookConfiguration{},
			"batch/v1 CronJob":                    &batch.CronJob{},
			"monitoring.coreos.com/v1 PodMonitor": &podMonitor{},
		}[kind.APIVersion+" "+kind.Kind]
		check(t, yaml.UnmarshalStrict(document, object))
		key := fmt.Sprintf("%T %s", object, object.GetName())
		if f.HasWitnesses() && object.GetNamespace() == "core-witness" {
			witnesses[key] = object
			continue
		}
		if inNamespace := kind.Kind != "PriorityClass" && kind.Kind != "ValidatingWebhookConfiguration"; inNamespace != (object.GetNamespace() == "core") {
			t.Errorf("%s is in namespace %q", object.GetName(), object.GetNamespace())
		}
		c[key] = object
	}
	return c, witnesses
}

func (c cluster) project(volume *core.ProjectedVolumeSource) map[string][]byte {
	files := map[string][]byte{}
	for _, source := range volume.Sources {
		if found, ok := c["*v1.ConfigMap "+source.ConfigMap.Name].(*core.ConfigMap); ok {
			for name, text := range found.Data {
				files[name] = []byte(text)
			}
		}
	}
	return files
}

// mount lays out the files that a pod would see, and loads its fleet.
func (c cluster) mount(t *testing.T, pod core.PodSpec) *fleet.Config {
	volumes := map[string]map[string][]byte{}
	for _, v := range pod.Volumes {
		if v.Secret != nil {
			volumes[v.Name] = get[*core.Secret](c, v.Secret.SecretName).Data
		} else if v.Projected != nil {
			volumes[v.Name] = c.project(v.Projected)
		}
	}
	root := t.TempDir()
	for _, m := range pod.Containers[0].VolumeMounts {
		for name, data := range volumes[m.Name] {
			if m.SubPath != "" && name != m.SubPath {
				continue
			}
			path := filepath.Join(root, m.MountPath, strings.TrimPrefix(name, m.SubPath))
			check(t, os.MkdirAll(filepath.Dir(path), 0o755))
			check(t, os.WriteFile(path, data, 0o600))
		}
	}
	f, err := fleet.Load(filepath.Join(root, "fleet"))
	check(t, err)
	return f
}

func TestEachPodHasItsNameAndOnlyItsOwnKey(t *testing.T) {
	f, c := apply(t)
	for v := range f.All() {
		set := get[*apps.StatefulSet](c, v.String())
		if name := fmt.Sprintf("%s-0.%s.%s.svc:%d", set.Name, set.Spec.ServiceName, set.Namespace, 7000+3*(5*v.Group+v.Slot)); name != f.Addr(v.Group, v.Slot) {
			t.Errorf("%v is named %s", v, name)
		}
		inPod := c.mount(t, set.Spec.Template.Spec)
		for other := range f.All() {
			if _, err := inPod.Credentials(other.Group, other.Slot); (err == nil) != (other == v) {
				t.Errorf("in the pod of %v, loading the credentials of %v gave %v", v, other, err)
			}
		}
		if _, err := inPod.OperatorKey(); err == nil {
			t.Errorf("%v can sign orders", v)
		}
	}
}

func TestOperatorCanOrderButNobodyCanCertify(t *testing.T) {
	f, c := apply(t)
	inPod := c.mount(t, get[*apps.StatefulSet](c, "operator").Spec.Template.Spec)
	_, err := inPod.OperatorKey()
	check(t, err)
	_, err = inPod.Operators()
	check(t, err)
	authority := require.File(t, f.Dir, "operator", "authority.pem")
	_, key, _ := bytes.Cut(authority, []byte("-----BEGIN PRIVATE KEY-----"))
	for _, object := range c {
		if secret, ok := object.(*core.Secret); ok {
			for name, data := range secret.Data {
				if bytes.Contains(data, key) {
					t.Errorf("%s of %s holds the authority's key", name, secret.Name)
				}
			}
		}
	}
}

func TestSelectorsPickExactlyTheGroup(t *testing.T) {
	f, c := apply(t)
	for v := range f.All() {
		set := get[*apps.StatefulSet](c, v.String()).Spec
		service := get[*core.Service](c, set.ServiceName).Spec
		if !service.PublishNotReadyAddresses {
			t.Errorf("%v cannot be reached before it is ready", v)
		}
		for what, selector := range map[string]labels.Set{
			"service":       service.Selector,
			"budget":        get[*policy.PodDisruptionBudget](c, set.ServiceName).Spec.Selector.MatchLabels,
			"anti-affinity": set.Template.Spec.Affinity.PodAntiAffinity.RequiredDuringSchedulingIgnoredDuringExecution[0].LabelSelector.MatchLabels,
			"zone spread":   set.Template.Spec.TopologySpreadConstraints[0].LabelSelector.MatchLabels,
		} {
			for other := range f.All() {
				pod := labels.Set(get[*apps.StatefulSet](c, other.String()).Spec.Template.Labels)
				if selector.AsSelector().Matches(pod) != (other.Group == v.Group) {
					t.Errorf("the %s of %v is wrong about %v", what, v, other)
				}
			}
		}
	}
}

func TestOtherAddressesAreRefused(t *testing.T) {
	f, err := fleet.Init(t.TempDir(), fleet.Options{Groups: 1})
	check(t, err)
	if err := Write(&bytes.Buffer{}, f, options); err == nil || !strings.Contains(err.Error(), "--kubernetes") {
		t.Errorf("got %v", err)
	}
}

func TestNoSecretHoldsAClientsPassword(t *testing.T) {
	f, c := apply(t)
	password, err := f.Password()
	check(t, err)
	for _, object := range c {
		if secret, ok := object.(*core.Secret); ok {
			for name, data := range secret.Data {
				if bytes.Contains(data, []byte(password)) {
					t.Errorf("%s of %s holds the password", name, secret.Name)
				}
			}
		}
	}
	voter, err := c.mount(t, get[*apps.StatefulSet](c, "g0-s0").Spec.Template.Spec).Credentials(0, 0)
	check(t, err)
	operator, err := c.mount(t, get[*apps.StatefulSet](c, "operator").Spec.Template.Spec).Login()
	check(t, err)
	for _, login := range []fleet.Login{{Password: password}, operator} {
		if user := voter.Authenticate(login, false); user == nil || !user.May(users.Operate) {
			t.Errorf("%q cannot give orders", login.User)
		}
	}
}

func TestTheBackupJobCanSignAndItsMistakesAreFoundEarly(t *testing.T) {
	f, o := newFleet(t), options
	o.BackupSchedule, o.BackupClaim, o.PullSecrets = "30 2 * * *", "backups", []string{"registry"}
	c := decode(t, f, o)
	pod := get[*batch.CronJob](c, "backup").Spec.JobTemplate.Spec.Template.Spec
	_, err := c.mount(t, pod).OperatorKey()
	check(t, err)
	if len(pod.ImagePullSecrets) != 1 {
		t.Errorf("the job has the pull secrets %v", pod.ImagePullSecrets)
	}
	for _, bad := range []Options{
		{BackupSchedule: "@daily"}, {BackupClaim: "backups"}, {BackupSchedule: "daily", BackupClaim: "backups"},
		{BackupSchedule: "@daily", BackupClaim: "backups", BackupRecipients: []string{"AGE-SECRET-KEY-1"}},
	} {
		if Write(&bytes.Buffer{}, f, bad) == nil {
			t.Errorf("%+v is accepted", bad)
		}
	}
}

func TestAGatewayCanVerifyVotersAndHoldsNoneOfTheFleetsKeys(t *testing.T) {
	o := options
	o.UDSF = UDSF{Storages: []string{"core/amf"}, Flags: []string{"--nrf=https://nrf"}}
	c := decode(t, newFleet(t), o)
	pod := get[*apps.Deployment](c, "udsf").Spec.Template.Spec
	if args := pod.Containers[0].Args; !slices.Contains(args, "--client-ca=/udsf/ca.crt") || !slices.Contains(args, o.UDSF.Flags[0]) {
		t.Errorf("the arguments are %q", args)
	}
	source := pod.Volumes[0].Projected.Sources[1].Secret
	if len(source.Items) != 1 || !bytes.HasPrefix(get[*core.Secret](c, source.Name).Data[source.Items[0].Key], []byte("-----BEGIN CERTIFICATE")) {
		t.Errorf("it is given %v", source)
	}
}

func TestAGatewaysReplicasAreOneInstance(t *testing.T) {
	f, o := newFleet(t), options
	o.UDSF = UDSF{Storages: []string{"core/amf"}}
	args := func() string {
		return strings.Join(get[*apps.Deployment](decode(t, f, o), "udsf").Spec.Template.Spec.Containers[0].Args, " ")
	}
	if first, again := args(), args(); first != again || !strings.Contains(first, "--instance=") || strings.Contains(first, "--replicated") {
		t.Errorf("the arguments are %q, and then %q", first, again) // 85a9e87a would refuse --replicated
	}
	env := get[*apps.Deployment](decode(t, f, o), "udsf").Spec.Template.Spec.Containers[0].Env
	if !slices.Contains(env, core.EnvVar{Name: "MUSTER_UDSF_REPLICATED", Value: "true"}) {
		t.Errorf("the environment is %v", env)
	}
}

func TestAGatewayServesOnWhileItsServiceForgetsIt(t *testing.T) {
	o := options
	o.UDSF = UDSF{Storages: []string{"core/amf"}}
	hooks := get[*apps.Deployment](decode(t, newFleet(t), o), "udsf").Spec.Template.Spec.Containers[0].Lifecycle
	if hooks == nil || hooks.PreStop.Sleep.Seconds == 0 {
		t.Error("it gets SIGTERM while nodes still send it new connections")
	}
}

func TestNoZoneMayHaveAMajorityUnlessThatIsAskedFor(t *testing.T) {
	strict := decode(t, newFleet(t), Options{}).pod("g1-s2").TopologySpreadConstraints[1]
	enforced := strict.WhenUnsatisfiable == core.DoNotSchedule && strict.MaxSkew == 2 && *strict.MinDomains > fleet.Slots
	if !enforced || strict.LabelSelector.MatchLabels["group"] != "1" {
		t.Errorf("by default: %+v", strict)
	}
	// kubectl cannot remove one of the two constraints without damaging the other.
	loose := decode(t, newFleet(t), Options{LooseZones: true}).pod("g1-s2")
	term := loose.Affinity.PodAntiAffinity.PreferredDuringSchedulingIgnoredDuringExecution[0].PodAffinityTerm
	if len(loose.TopologySpreadConstraints) > 0 || term.TopologyKey != core.LabelTopologyZone || term.LabelSelector.MatchLabels["group"] != "1" {
		t.Errorf("with loose zones: %+v", loose)
	}
}

func TestWavesBeginWithOnePodAndTakeEachOnce(t *testing.T) {
	for _, groups := range []int{1, 3, 90} {
		taken := map[fleet.Voter]bool{}
		for i, text := range Waves(groups) {
			selector, err := labels.Parse(text)
			check(t, err)
			inWave := map[int]bool{}
			for n := range groups * fleet.Slots {
				v := fleet.Voter{Group: n / fleet.Slots, Slot: n % fleet.Slots}
				if !selector.Matches(labels.Set{"app": "muster", "group": fmt.Sprint(v.Group), "slot": fmt.Sprint(v.Slot)}) {
					continue
				}
				if taken[v] || inWave[v.Group] || len(inWave) >= []int{1, 4, 40}[min(i, 2)] {
					t.Fatalf("wave %d of %d groups, %s, takes %v", i, groups, text, v)
				}
				taken[v], inWave[v.Group] = true, true
			}
		}
		if len(taken) != groups*fleet.Slots {
			t.Errorf("%d pods of %d groups are taken", len(taken), groups)
		}
	}
}
