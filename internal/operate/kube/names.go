package kube

import (
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
)

// A portRange includes both its ends.
type portRange struct {
	first, last int
	owner       string
}

// nodePorts are ports that a Kubernetes node is likely to use itself. The list
// cannot be complete: a voter whose port is taken says so, and does not start.
var nodePorts = []portRange{
	{7472, 7473, "MetalLB"},
	{7946, 7946, "MetalLB"},
	{8472, 8472, "VXLAN"},
	{9099, 9100, "Calico and node_exporter"},
	{10248, 10259, "the kubelet, kube-proxy and the control plane"},
}

// firstServicePort begins the ports that a node gives to NodePort services, and
// above those to outgoing connections. Neither kind may be bound by a voter.
const firstServicePort = 30000

// Addresses returns the stable names that the voters' pods have in a namespace.
// Ports count up from basePort through the whole fleet, passing over nodePorts,
// so that any voter can run on any node's own network. The addresses of a
// smaller fleet are a prefix of a larger one's.
func Addresses(groups int, namespace string, basePort int) [][]string {
	voters := make([][]string, groups)
	port := basePort
	for group := range voters {
		for slot := range fleet.Slots {
			for slices.ContainsFunc(nodePorts, func(r portRange) bool { return r.overlaps(port) }) {
				port += fleet.PortsPerVoter
			}
			voters[group] = append(voters[group], fleet.JoinAddr(podHost(fleet.Voter{Group: group, Slot: slot}, namespace), port))
			port += fleet.PortsPerVoter
		}
	}
	return voters
}

// overlaps reports whether a voter with this client port would bind one in the range.
func (r portRange) overlaps(port int) bool {
	return port <= r.last && r.first < port+fleet.PortsPerVoter
}

// podHost names the only pod of a voter's StatefulSet, in its group's Service.
func podHost(v fleet.Voter, namespace string) string {
	return fmt.Sprintf("%v-0.g%d.%s.svc", v, v.Group, namespace)
}

// A pod is a voter and the ports that fleet.toml gives it.
type pod struct {
	fleet.Voter
	ClientPort, PeerPort, HTTPPort int
}

// locate returns the namespace that fleet.toml's addresses were made for, and
// the pods by group and slot.
func locate(f *fleet.Config) (namespace string, groups [][]pod, err error) {
	if labels := strings.Split(fleet.HostOf(f.Addr(0, 0)), "."); len(labels) > 2 {
		namespace = labels[2]
	}
	groups = make([][]pod, f.Groups)
	for v := range f.All() {
		addr := f.Addr(v.Group, v.Slot)
		host, port, _ := fleet.SplitAddr(addr)
		if host != podHost(v, namespace) {
			return "", nil, fmt.Errorf("%v is at %s, which is not a pod's name: make the fleet with `muster init --kubernetes NAMESPACE`", v, addr)
		}
		groups[v.Group] = append(groups[v.Group], pod{v, port, port + fleet.PeerOffset, port + fleet.HTTPOffset})
	}
	return namespace, groups, nil
}

// Namespace returns the namespace of a fleet whose voters have the names of pods.
func Namespace(f *fleet.Config) (namespace string, ok bool) {
	namespace, _, err := locate(f)
	return namespace, err == nil
}

// Selector selects the objects of the groups from first up to, but not including, end.
func Selector(first, end int) string {
	var numbers []string
	for group := first; group < end; group++ {
		numbers = append(numbers, fmt.Sprint(group))
	}
	return "app=muster,group in (" + strings.Join(numbers, ",") + ")"
}

// Waves returns selectors that take every voter's pod once, and never two of a group together. An upgrade
// that goes through them in order tries one pod, then four, and then at most forty at a time.
func Waves(groups int) (selectors []string) {
	sizes := []int{1, 4, 40}
	for slot := range fleet.Slots {
		for first := 0; first < groups; {
			end := min(first+sizes[min(len(selectors), len(sizes)-1)], groups)
			selectors = append(selectors, fmt.Sprintf("%s,slot=%d", Selector(first, end), slot))
			first = end
		}
	}
	return selectors
}

// checkHostPorts returns an error unless any of the pods can share any node's network.
func checkHostPorts(pods []pod) error {
	const remedy = "change its port in fleet.toml, or pass --network pod"
	owners := map[int]pod{}
	for _, p := range pods {
		if p.HTTPPort >= firstServicePort {
			return fmt.Errorf("%v has port %d, and a node keeps those from %d for itself: %s", p, p.HTTPPort, firstServicePort, remedy)
		}
		for _, r := range nodePorts {
			if r.overlaps(p.ClientPort) {
				return fmt.Errorf("%v has ports %d to %d, which a node needs for %s: %s", p, p.ClientPort, p.HTTPPort, r.owner, remedy)
			}
		}
		for port := p.ClientPort; port <= p.HTTPPort; port++ {
			if other, taken := owners[port]; taken {
				return fmt.Errorf("%v shares port %d with %v, and on the host's network every voter needs three of its own: %s", p, port, other, remedy)
			}
			owners[port] = p
		}
	}
	return nil
}
