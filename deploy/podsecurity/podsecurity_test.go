// Package podsecurity checks the manifests with the library that Kubernetes' admission controller uses.
package podsecurity

import (
	"bytes"
	"slices"
	"testing"

	core "k8s.io/api/core/v1"
	"k8s.io/pod-security-admission/api"
	"k8s.io/pod-security-admission/policy"
	"sigs.k8s.io/yaml"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/kube"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pods returns the templates of all pods in a fleet's manifests, as the API server would complete them.
func pods(t *testing.T, o kube.Options) (pods []*core.PodTemplateSpec) {
	f, err := fleet.Init(t.TempDir(), fleet.Options{Groups: 1, AcceptsSharing: true, Voters: kube.Addresses(1, "core", 7000), WitnessVoters: kube.WitnessAddresses(1, "core", 7000)})
	check(t, err)
	var text bytes.Buffer
	check(t, kube.Write(&text, f, o))
	for document := range bytes.SplitSeq(text.Bytes(), []byte("\n---\n")) {
		type spec struct{ Template *core.PodTemplateSpec }
		var object struct {
			Spec struct {
				spec
				JobTemplate struct{ Spec spec }
			}
		}
		check(t, yaml.Unmarshal(document, &object))
		pods = append(pods, object.Spec.Template, object.Spec.JobTemplate.Spec.Template)
	}
	pods = slices.DeleteFunc(pods, func(pod *core.PodTemplateSpec) bool { return pod == nil })
	for _, pod := range pods {
		for i, port := range pod.Spec.Containers[0].Ports {
			if pod.Spec.HostNetwork {
				pod.Spec.Containers[0].Ports[i].HostPort = port.ContainerPort
			}
		}
	}
	return pods
}

func TestOnlyTheHostsNetworkKeepsAPodFromBeingRestricted(t *testing.T) {
	evaluator, err := policy.NewEvaluator(policy.DefaultChecks(), nil)
	check(t, err)
	restricted := api.LevelVersion{Level: api.LevelRestricted, Version: api.LatestVersion()}
	for _, podNetwork := range []bool{true, false} {
		all := pods(t, kube.Options{Image: "muster", PodNetwork: podNetwork, BackupSchedule: "@daily", BackupClaim: "backups"})
		if len(all) != 2*fleet.Slots+2 {
			t.Fatalf("there are %d pods, and not five voters of a group and five of a witness, the operator's and the backup's", len(all))
		}
		for _, pod := range all {
			var want []string
			if pod.Labels["app"] == "muster" && (!podNetwork || pod.Labels["witness"] != "") {
				want = []string{"host namespaces", "hostPort"}
			}
			got := policy.AggregateCheckResults(evaluator.EvaluatePod(restricted, &pod.ObjectMeta, &pod.Spec))
			if !slices.Equal(got.ForbiddenReasons, want) {
				t.Errorf("the pod %v is forbidden for %q, and not for %q", pod.Labels, got.ForbiddenDetail(), want)
			}
		}
	}
}
