package kube

import (
	"slices"

	"example.com/muster/internal/config/fleet"
)

// A stand-in is confined to a zone, and keeps its slot's other rules for nodes, such as that of --witness-nodes.
// So whoever chooses the zone must know which of its nodes those rules allow.

// A Node is one of the cluster's, in a zone that has voters.
type Node struct {
	fleet.Host
	BarsGroups, BarsWitnesses bool
	// Spare means that it has no voter's pod, and takes new pods.
	Spare bool
}

// A taint is also a toleration, of which only the same two fields matter here.
type taint struct{ Key, Effect string }

// nodesIn returns the nodes that have a record's pods, and the spare ones.
func nodesIn(objects []placed, record fleet.Cluster) (nodes []Node) {
	podOf := func(kind string) (pod placed) {
		if i := slices.IndexFunc(objects, func(o placed) bool { return o.Kind == "Pod" && o.Metadata.Labels[kind] != "" }); i >= 0 {
			pod = objects[i]
		}
		return pod
	}
	ofGroup, ofWitness, used := podOf("group"), podOf("witness"), map[string]bool{}
	for _, node := range record.Nodes {
		used[node] = true
	}
	for _, o := range objects {
		if o.Kind != "Node" {
			continue
		}
		n := Node{Host: fleet.Host{Name: o.Metadata.Name, Zone: o.Metadata.Labels[zoneLabel]}, Spare: !used[o.Metadata.Name]}
		bars := func(pod placed) bool { return !pod.selects(o) || n.Spare && !pod.tolerates(o) }
		n.BarsGroups, n.BarsWitnesses = bars(ofGroup), bars(ofWitness)
		if !n.Spare || len(record.Zones[n.Zone]) > 0 && !(n.BarsGroups && n.BarsWitnesses) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// selects reports whether a pod's rules allow a node's labels, apart from its zone.
func (pod placed) selects(node placed) bool {
	isBroken := func(r requirement) bool { return r.Key != zoneLabel && !r.allows(node.Metadata.Labels) }
	for key, value := range pod.Spec.NodeSelector {
		if isBroken(requirement{key, "In", []string{value}}) {
			return false
		}
	}
	terms := pod.Spec.Affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution.NodeSelectorTerms
	return len(terms) == 0 || slices.ContainsFunc(terms, func(t term) bool { return !slices.ContainsFunc(t.MatchExpressions, isBroken) })
}

// tolerates is false of a node that is cordoned or down, whatever the pod would put up with once it ran there.
func (pod placed) tolerates(node placed) bool {
	return !slices.ContainsFunc(node.Spec.Taints, func(t taint) bool {
		isTolerated := slices.ContainsFunc(pod.Spec.Tolerations, func(o taint) bool {
			return (o.Key == "" || o.Key == t.Key) && (o.Effect == "" || o.Effect == t.Effect)
		})
		return t.Effect != "PreferNoSchedule" && !isTolerated
	})
}

// allows is true for the operators that compare numbers.
func (r requirement) allows(labels map[string]string) bool {
	value, exists := labels[r.Key]
	switch isIn := exists && slices.Contains(r.Values, value); r.Operator {
	case "In":
		return isIn
	case "NotIn":
		return !isIn
	case "Exists":
		return exists
	case "DoesNotExist":
		return !exists
	}
	return true
}
