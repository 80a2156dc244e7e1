package kube

import (
	"fmt"
	"slices"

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

// lowPorts are more of those, below the default base port. Only the witnesses, which count down, pass over them.
var lowPorts = []portRange{{6081, 6081, "Geneve"}, {6443, 6444, "the API server"}, {6641, 6644, "OVN"}}

// freePort returns the first client port that keeps clear of some ranges, going from a port in steps.
func freePort(port, step int, taken []portRange) int {
	for slices.ContainsFunc(taken, func(r portRange) bool { return r.overlaps(port) }) {
		port += step
	}
	return port
}

// overlaps reports whether a voter with this client port would bind one in the range.
func (r portRange) overlaps(port int) bool {
	return port <= r.last && r.first < port+fleet.PortsPerVoter
}

// checkHostPorts returns an error unless any of the pods can share any node's network.
func checkHostPorts(pods []pod) error {
	const remedy = "change its port in fleet.toml, or for a data group pass --network pod"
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
