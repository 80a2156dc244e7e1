package kube

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
)

// A stand-in is a copy of its slot's StatefulSet as the cluster has it, so it keeps whatever the operator has changed there.
// It lacks its group's label, or it would count against the zone's two places, and keep a restarted voter out of its own zone.

// standInLabel names the slot of a stand-in's StatefulSet, pod and claim, and standInGroupLabel the group of its pod.
const (
	standInLabel      = "stand-in"
	standInGroupLabel = "stand-in-of"
	everyStandIn      = "app=muster," + standInLabel
)

// newStandInAddr returns a name that has never been used, so that its volume is empty. The ports are the slot's own.
func (c *Cluster) newStandInAddr(v fleet.Voter) string {
	_, port, _ := fleet.SplitAddr(c.config.Addr(v.Group, v.Slot))
	suffix := strings.ToLower(rand.Text()[:5])
	return fleet.JoinAddr(fmt.Sprintf("%v-%s-0.%s.%s.svc", v, suffix, fleet.StandInService, namespaceOf(v, c.namespace)), port)
}

// startStandIns makes a StatefulSet for each second home that has none.
func (c *Cluster) startStandIns(ctx context.Context) error {
	if len(c.SecondHomes) == 0 {
		return nil
	}
	var have []string
	for _, namespace := range namespaces(c.config, c.namespace) {
		out, err := kubectl(ctx, nil, "get", "statefulset", "-n", namespace, "-l", everyStandIn, "-o", "jsonpath={.items[*].metadata.name}")
		if err != nil {
			return err
		}
		have = append(have, strings.Fields(string(out))...)
	}
	var missing []fleet.Voter
	for _, m := range c.config.Relocations() {
		if !slices.Contains(have, setAt(c.config.SecondHome(m.Voter))) {
			missing = append(missing, m.Voter)
		}
	}
	return c.copyToStandIns(ctx, missing)
}

// copyToStandIns makes the stand-ins of some slots, or brings them up to date.
func (c *Cluster) copyToStandIns(ctx context.Context, voters []fleet.Voter) error {
	originals := map[any]object{}
	for namespace, names := range c.namesOf(voters) {
		var list struct{ Items []object }
		if err := kubectlJSON(ctx, &list, "get", "statefulset", "-n", namespace, "-l", anyOf("voter", names), "-o", "json"); err != nil {
			return err
		}
		for _, set := range list.Items {
			originals[field(set, "metadata")["name"]] = set
		}
	}
	var sets []object
	for _, v := range voters {
		set, found := originals[v.String()]
		if !found {
			return fmt.Errorf("the cluster has no StatefulSet %v to make a stand-in from: apply the manifests, and run this again", v)
		}
		sets = append(sets, c.standInFrom(set, v))
	}
	return applyObjects(ctx, sets...)
}

// standInFrom changes a slot's StatefulSet into that of its second home.
func (c *Cluster) standInFrom(set object, v fleet.Voter) object {
	addr, p := c.config.SecondHome(v), pod{Voter: v}
	own := object{"app": "muster", standInLabel: v.String()}
	delete(set, "status")
	set["metadata"] = object{"name": setAt(addr), "namespace": namespaceOf(v, c.namespace), "labels": own}
	spec := field(set, "spec")
	spec["replicas"], spec["serviceName"], spec["selector"] = 1, fleet.StandInService, object{"matchLabels": own}

	labels := field(spec, "template", "metadata", "labels")
	delete(labels, p.Kind())
	labels["role"], labels[standInLabel], labels[standInGroupLabel] = "stand-in", v.String(), p.Service()

	podSpec := field(spec, "template", "spec")
	for _, container := range elements(podSpec, "containers") {
		if container["name"] == "muster" {
			extend(container, "args", "--host="+fleet.HostOf(addr))
		}
	}
	c.confine(podSpec, p, c.config.HostAt(addr))
	if len(c.config.PodZones) > 0 {
		repin(podSpec, c.config.HostAt(addr).Zone)
	}
	return set
}

// repin changes the zone to which the manifests have pinned a pod.
func repin(podSpec object, zone string) {
	required := field(podSpec, "affinity", "nodeAffinity", "requiredDuringSchedulingIgnoredDuringExecution")
	for _, term := range elements(required, "nodeSelectorTerms") {
		for _, rule := range elements(term, "matchExpressions") {
			if rule["key"] == zoneLabel {
				rule["values"] = []string{zone}
			}
		}
	}
	changeVariable(podSpec, "MUSTER_ZONE", zone)
}

func changeVariable(podSpec object, name, value string) {
	for _, container := range elements(podSpec, "containers") {
		for _, variable := range elements(container, "env") {
			if variable["name"] == name {
				variable["value"] = value
			}
		}
	}
}

// confine keeps a stand-in's pod in the zone of its planned node, and off the lost nodes, which Kubernetes may still think ready.
// The planned node itself is never barred: it may be returning, and counts as lost until this stand-in serves.
// The scheduler chooses the node, since it knows where there is room. If it must, it takes one that has another voter of the group.
func (c *Cluster) confine(podSpec object, p pod, planned fleet.Host) {
	delete(podSpec, "topologySpreadConstraints")
	changeVariable(podSpec, "MUSTER_SPREAD", "false")
	if len(c.Zones[planned.Zone]) > 0 {
		field(podSpec, "nodeSelector")[zoneLabel] = planned.Zone
	}
	apart := field(podSpec, "affinity", "podAntiAffinity")
	delete(apart, "requiredDuringSchedulingIgnoredDuringExecution")
	for _, labels := range []object{{"app": "muster", p.Kind(): fmt.Sprint(p.Number())}, {"app": "muster", standInGroupLabel: p.Service()}} {
		extend(apart, "preferredDuringSchedulingIgnoredDuringExecution",
			object{"weight": 100, "podAffinityTerm": object{"topologyKey": nodeLabel, "labelSelector": object{"matchLabels": labels}}})
	}
	for _, site := range c.Sites.That(fleet.Lost) {
		if _, isZone := c.Zones[site]; isZone || site == planned.Name {
			continue
		}
		required := field(podSpec, "affinity", "nodeAffinity", "requiredDuringSchedulingIgnoredDuringExecution")
		if len(elements(required, "nodeSelectorTerms")) == 0 {
			extend(required, "nodeSelectorTerms", object{})
		}
		for _, term := range elements(required, "nodeSelectorTerms") {
			extend(term, "matchFields", requirement{"metadata.name", "NotIn", []string{site}})
		}
	}
}

// stopStandIns deletes their volumes too. Those have been superseded, since each of the slots serves at its home.
func (c *Cluster) stopStandIns(ctx context.Context, voters []fleet.Voter) error {
	for namespace, names := range c.namesOf(voters) {
		if _, err := kubectl(ctx, nil, "delete", "statefulset,pvc", "--wait=false", "-n", namespace, "-l", "app=muster,"+anyOf(standInLabel, names)); err != nil {
			return err
		}
	}
	return nil
}

// StopFormerStandIns frees the ports and memory of those that have been replaced. Each of the slots must be held at its second home.
// Their volumes stay until the slot returns home.
func (c *Cluster) StopFormerStandIns(ctx context.Context, voters []fleet.Voter) error {
	voters = slices.DeleteFunc(slices.Clone(voters), func(v fleet.Voter) bool { return c.config.SecondHome(v) == "" })
	var spared []string
	for _, v := range voters {
		spared = append(spared, "metadata.name!="+setAt(c.config.SecondHome(v)))
	}
	for namespace, names := range c.namesOf(voters) {
		if _, err := kubectl(ctx, nil, "delete", "statefulset", "--wait=false", "-n", namespace,
			"-l", "app=muster,"+anyOf(standInLabel, names), "--field-selector", strings.Join(spared, ",")); err != nil {
			return err
		}
	}
	return nil
}

// namesOf returns the names of some voters, by namespace.
func (c *Cluster) namesOf(voters []fleet.Voter) map[string][]string {
	names := map[string][]string{}
	for _, v := range voters {
		namespace := namespaceOf(v, c.namespace)
		names[namespace] = append(names[namespace], v.String())
	}
	return names
}
