// Package kubelab holds no code. Its tests install Muster on a real Kubernetes cluster, by the steps in
// docs/operate/kubernetes.md, and put it through faults under a load that is recorded and checked.
//
// Each test has a cluster of its own on this machine: a control plane, CoreDNS, and nine nodes in three zones, each with a
// kubelet and containerd. It stays in its own namespaces and control groups, has no route out, and uses no registry.
// That needs root, version 1 of control groups, and the programs that .ci/install provides, so `go test` leaves it out:
//
//	source .ci/install
//	sudo env PATH="$kubernetes/bin:$PATH" go test -tags kubelab -timeout 30m ./deploy/kubelab
//
// The tag finds faults that only a cluster shows. Turn it on after changing the manifests, as CI does on a large machine. See
// journal/kubernetes-lab.md.
package kubelab
