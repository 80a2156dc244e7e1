package kube

import (
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// WitnessNamespace returns where a fleet's witnesses run. It is apart, so that no backup or restore of the fleet's
// namespace touches their volumes, and so that they alone need the right to use the host's network.
func WitnessNamespace(namespace string) string { return namespace + "-witness" }

// Addresses returns the stable names that the voters' pods have in a namespace.
// Ports count up from basePort through the whole fleet, passing over nodePorts,
// so that any voter can run on any node's own network. The addresses of a
// smaller fleet are a prefix of a larger one's.
func Addresses(groups int, namespace string, basePort int) [][]string {
	return addresses(make([][]string, groups), 0, roster.Five, namespace, basePort, fleet.PortsPerVoter, nodePorts)
}

// WitnessAddresses is like Addresses for witnesses of five slots, but its ports count down.
func WitnessAddresses(witnesses int, namespace string, basePort int) [][]string {
	return MoreWitnessAddresses(nil, witnesses, roster.Five, namespace, basePort)
}

// MoreWitnessAddresses adds the rows and slots that some witnesses lack, at ports below all of theirs.
func MoreWitnessAddresses(present [][]string, witnesses int, shape roster.Shape, namespace string, basePort int) [][]string {
	const step = -fleet.PortsPerVoter
	rows, lowest := make([][]string, max(witnesses, len(present))), basePort
	copy(rows, present)
	for i, addr := range slices.Concat(present...) {
		if _, port, _ := fleet.SplitAddr(addr); i == 0 || port < lowest { // a migration may have put them above the base port
			lowest = port
		}
	}
	return addresses(rows, witness.Group(0), shape, namespace, lowest+step, step, slices.Concat(nodePorts, lowPorts))
}

// addresses fills the rows of the groups from first on.
func addresses(rows [][]string, first int, shape roster.Shape, namespace string, port, step int, taken []portRange) [][]string {
	for i := range rows {
		for slot := len(rows[i]); slot < shape.Slots(); slot++ {
			port = freePort(port, step, taken)
			host := podHost(fleet.Voter{Group: first + i, Slot: slot}, namespace)
			rows[i], port = append(slices.Clip(rows[i]), fleet.JoinAddr(host, port)), port+step
		}
	}
	return rows
}

func namespaceOf(v fleet.Voter, namespace string) string {
	if witness.Is(v.Group) {
		return WitnessNamespace(namespace)
	}
	return namespace
}

// podHost names the only pod of a voter's StatefulSet, in its group's Service.
func podHost(v fleet.Voter, namespace string) string {
	return fmt.Sprintf("%v-0.%s.%s.svc", v, fleet.GroupLabel(v.Group), namespaceOf(v, namespace))
}

// podAt returns the name of the pod at a voter's address, and setAt that of its StatefulSet.
func podAt(addr string) string {
	name, _, _ := strings.Cut(addr, ".")
	return name
}

func setAt(addr string) string { return strings.TrimSuffix(podAt(addr), "-0") }

// IsPodName reports whether a host has the form that podHost gives.
func IsPodName(host string) bool { return strings.HasSuffix(host, ".svc") }

// A pod is a voter and the place that fleet.toml gives it. The templates call its methods.
type pod struct {
	fleet.Voter
	Namespace                      string
	ClientPort, PeerPort, HTTPPort int
}

// seedGroups is how many groups stand behind the clients' Service. Kubernetes
// makes an EndpointSlice for each distinct port, so it should not be all of them.
const seedGroups = 3

func (p pod) IsSeed() bool    { return p.Group < seedGroups }
func (p pod) IsWitness() bool { return witness.Is(p.Group) }
func (p pod) Service() string { return fleet.GroupLabel(p.Group) }

// Kind names both the label and the flag of `muster serve` whose value is Number.
func (p pod) Kind() string {
	if p.IsWitness() {
		return "witness"
	}
	return "group"
}

func (p pod) Number() int {
	if w, ok := witness.Of(p.Group); ok {
		return w
	}
	return p.Group
}

// Partner is the other witness of a pair.
func (p pod) Partner() int { return p.Number() ^ 1 }

// Labels are those of its group, as the inside of a YAML map.
func (p pod) Labels() string { return fmt.Sprintf(`app: muster, %s: "%d"`, p.Kind(), p.Number()) }

// locate returns the namespace that fleet.toml's addresses were made for, and
// the pods of each data group and then of each witness.
func locate(f *fleet.Config) (namespace string, groups [][]pod, err error) {
	if labels := strings.Split(fleet.HostOf(f.Addr(0, 0)), "."); len(labels) > 2 {
		namespace = labels[2]
	}
	var pods []pod
	for v := range f.Everyone() {
		addr := f.Addr(v.Group, v.Slot)
		host, port, _ := fleet.SplitAddr(addr)
		if host != podHost(v, namespace) {
			return "", nil, fmt.Errorf("%v is at %s, which is not a pod's name: make the fleet with `muster init --kubernetes NAMESPACE`", v, addr)
		}
		pods = append(pods, pod{v, namespaceOf(v, namespace), port, port + fleet.PeerOffset, port + fleet.HTTPOffset})
	}
	slices.SortStableFunc(pods, func(a, b pod) int { return a.Group - b.Group })
	for len(pods) > 0 {
		slots := f.Shape(pods[0].Group).Slots()
		groups, pods = append(groups, pods[:slots:slots]), pods[slots:]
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
	return "app=muster," + anyOf("group", numbers)
}

// Waves returns selectors that take every voter's pod once, and never two of a group together.
func Waves(groups int) (selectors []string) {
	for slot := range fleet.Slots {
		for first := 0; first < groups; {
			end := min(first+waveSize(len(selectors)), groups)
			selectors = append(selectors, fmt.Sprintf("%s,slot=%d", Selector(first, end), slot))
			first = end
		}
	}
	return selectors
}

// waveSize has an upgrade try one pod, then four, and then at most forty at a time.
func waveSize(wave int) int { return []int{1, 4, 40}[min(wave, 2)] }
