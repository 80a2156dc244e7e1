package kube

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"example.com/muster/internal/config/fleet"
)

const (
	// sitesMap is the ConfigMap that holds a [fleet.Cluster]. The manifests mount it, but only `muster site` writes it.
	// The copy in the witnesses' namespace is the one that is read back, since nobody restores that.
	sitesMap  = "muster-sites"
	zoneLabel = "topology.kubernetes.io/zone"
	nodeLabel = "kubernetes.io/hostname"
)

// A Cluster is where a fleet's pods ran at one moment, and what `muster site` had said of those places.
type Cluster struct {
	fleet.Cluster
	// Record is what the pods are to read, which has them where they were when it was written.
	Record fleet.Cluster
	// Usable has the nodes that have voters, or could be given stand-ins.
	Usable []Node
	// Unplaced means that some stand-in has no node yet, so Nodes has the one that was planned.
	Unplaced bool

	config    *fleet.Config // on that cluster
	namespace string
	version   string // of sitesMap
}

// Revision changes whenever `muster site` changes its record.
func (c *Cluster) Revision() string { return c.version }

// ReadCluster asks Kubernetes.
func ReadCluster(ctx context.Context, f *fleet.Config) (*Cluster, error) {
	c, err := readRecord(ctx, f)
	if err != nil {
		return nil, err
	}
	var nodes, volumes struct{ Items []placed }
	if err := kubectlJSON(ctx, &nodes, "get", "node", "-o", "json"); err != nil {
		return nil, err
	}
	objects := nodes.Items
	for _, namespace := range namespaces(f, c.namespace) {
		var pods struct{ Items []placed }
		if err := kubectlJSON(ctx, &pods, "get", "pod", "-n", namespace, "-l", "app=muster", "-o", "json"); err != nil {
			return nil, err
		}
		objects = append(objects, pods.Items...)
	}
	next, complete := c.placedBy(objects)
	if !complete {
		if err := kubectlJSON(ctx, &volumes, "get", "persistentvolume", "-o", "json"); err != nil {
			return nil, err
		}
		next, _ = c.placedBy(append(objects, volumes.Items...))
	}
	c, err = c.with(next)
	c.Usable = nodesIn(objects, next)
	for _, addr := range c.config.SecondHomes {
		isPlaced := slices.ContainsFunc(objects, func(o placed) bool { return o.Metadata.Name == podAt(addr) && o.Spec.NodeName != "" })
		c.Unplaced = c.Unplaced || !isPlaced && !c.config.IsLost(fleet.HostOf(addr))
	}
	return c, err
}

// readRecord returns the cluster as `muster site` last left it.
func readRecord(ctx context.Context, f *fleet.Config) (*Cluster, error) {
	namespace, _, err := locate(f)
	c := &Cluster{config: f, namespace: namespace}
	if err != nil || !f.HasWitnesses() {
		return c, err
	}
	out, err := kubectl(ctx, nil, "get", "configmap", sitesMap, "-n", WitnessNamespace(namespace), "--ignore-not-found", "-o", "json")
	if err != nil || len(out) == 0 {
		return c, err
	}
	var found struct {
		Metadata struct{ ResourceVersion string }
		Data     map[string]string
	}
	if err := json.Unmarshal(out, &found); err != nil {
		return nil, err
	}
	var record fleet.Cluster
	if err := toml.Unmarshal([]byte(found.Data[path.Base(fleet.ClusterFile)]), &record); err != nil {
		return nil, fmt.Errorf("the ConfigMap %s is not as `muster site` wrote it: %w", sitesMap, err)
	}
	c.Record, c.version = record, found.Metadata.ResourceVersion
	return c.with(record)
}

func (c *Cluster) with(record fleet.Cluster) (*Cluster, error) {
	config, err := c.config.On(record)
	next := *c
	next.Cluster, next.config = record, config
	return &next, err
}

// placed has the fields of a node, a pod or a volume that say where it is.
type placed struct {
	Kind     string
	Metadata struct {
		Name   string
		Labels map[string]string
	}
	Spec struct {
		NodeName     string
		ClaimRef     struct{ Namespace, Name string }
		NodeAffinity struct {
			Required struct{ NodeSelectorTerms []term }
		} // a volume's

		NodeSelector        map[string]string
		Taints, Tolerations []taint
		Affinity            struct {
			NodeAffinity struct {
				RequiredDuringSchedulingIgnoredDuringExecution struct{ NodeSelectorTerms []term }
			}
		}
	}
}

type term struct{ MatchExpressions []requirement }

type requirement struct {
	Key      string   `json:"key"`
	Operator string   `json:"operator"`
	Values   []string `json:"values"`
}

// confinement returns the one node and the one zone in which a volume can be used. Either may be empty.
func (volume placed) confinement() (h fleet.Host) {
	terms := volume.Spec.NodeAffinity.Required.NodeSelectorTerms
	if len(terms) != 1 {
		return h
	}
	for _, r := range terms[0].MatchExpressions {
		switch {
		case r.Operator != "In" || len(r.Values) != 1:
		case r.Key == nodeLabel:
			h.Name = r.Values[0]
		case strings.HasSuffix(r.Key, "/zone"): // many drivers have a label of their own
			h.Zone = r.Values[0]
		}
	}
	return h
}

// placedBy returns the record with each pod's present place, and whether all those are known.
//
// A pod of a lost site belongs to it until it returns, wherever it has been moved. A pod with no node, as
// when its node has been deleted, is where it last was, or else is a place by itself in the zone of its volume.
func (c *Cluster) placedBy(objects []placed) (_ fleet.Cluster, complete bool) {
	zones, nodes, volumes := map[string]string{}, map[string]string{}, map[string]fleet.Host{}
	for zone, nodes := range c.Zones {
		for _, node := range nodes {
			zones[node] = zone
		}
	}
	for _, o := range objects {
		switch o.Kind {
		case "Node":
			zones[o.Metadata.Name] = o.Metadata.Labels[zoneLabel]
		case "Pod":
			nodes[o.Metadata.Name] = o.Spec.NodeName
		default:
			volumes[o.Spec.ClaimRef.Namespace+"/"+o.Spec.ClaimRef.Name] = o.confinement()
		}
	}
	next, complete := c.Cluster, true
	next.Nodes, next.Zones = map[string]string{}, map[string][]string{}
	put := func(host, node string) {
		next.Nodes[host] = node
		if zone := zones[node]; zone != "" && !slices.Contains(next.Zones[zone], node) {
			next.Zones[zone] = append(next.Zones[zone], node)
		}
	}
	for v := range c.config.Everyone() {
		for _, addr := range c.config.Homes(v) {
			host, name := fleet.HostOf(addr), podAt(addr)
			node, volume := cmp.Or(nodes[name], c.Nodes[host]), volumes[namespaceOf(v, c.namespace)+"/data-"+name]
			if c.config.IsLost(host) {
				node = c.Nodes[host]
			}
			complete = complete && node != ""
			node = cmp.Or(node, volume.Name, name)
			zones[node] = cmp.Or(zones[node], volume.Zone)
			put(host, node)
		}
	}
	for _, host := range slices.Sorted(maps.Keys(c.Nodes)) {
		if c.config.IsLost(host) { // a stand-in that has been replaced is no home, but its roster may still seat it
			put(host, c.Nodes[host])
		}
	}
	return next, complete
}

// Change sets the sites' states, starts stand-ins in the zones of some places, and stops others.
// It also starts any that an interrupted call has left out. It fails if another has been made since c was read.
func (c *Cluster) Change(ctx context.Context, sites fleet.Sites, start map[fleet.Voter]fleet.Host, stop []fleet.Voter) error {
	next, err := c.changed(sites, start, stop)
	if err != nil {
		return err
	}
	if err := c.stopStandIns(ctx, stop); err != nil {
		return err
	}
	if err := next.writeRecord(ctx); err != nil {
		return err
	}
	return next.startStandIns(ctx)
}

func (c *Cluster) changed(sites fleet.Sites, start map[fleet.Voter]fleet.Host, stop []fleet.Voter) (*Cluster, error) {
	next := fleet.Cluster{Sites: sites, SecondHomes: map[string]string{}, Zones: maps.Clone(c.Zones), Nodes: maps.Clone(c.Nodes)}
	maps.Copy(next.SecondHomes, c.SecondHomes)
	for _, v := range stop {
		delete(next.SecondHomes, v.String())
	}
	for v, place := range start {
		if err := c.config.HasVoter(v); err != nil {
			return nil, err
		}
		addr := c.newStandInAddr(v)
		next.SecondHomes[v.String()], next.Nodes[fleet.HostOf(addr)] = addr, place.Name
		if nodes := next.Zones[place.Zone]; len(nodes) > 0 && !slices.Contains(nodes, place.Name) { // it was spare
			next.Zones[place.Zone] = append(slices.Clone(nodes), place.Name)
		}
	}
	after, err := c.with(next)
	if err == nil && len(after.config.SecondHomes) < len(next.SecondHomes) { // the record would lack their nodes
		err = fmt.Errorf("a group has stand-ins, and is not in service in %s: apply that folder's manifests, or use the fleet's latest folder", c.config.Dir)
	}
	return after, err
}

// PromptKubelets has them pass on the record now. A kubelet updates a pod's files when the pod changes, and otherwise
// about once a minute. A failure costs only that time, so it is not reported.
func (c *Cluster) PromptKubelets(ctx context.Context) {
	for _, namespace := range namespaces(c.config, c.namespace) {
		_, _ = kubectl(ctx, nil, "annotate", "pod", "--overwrite", "-n", namespace, "-l", "app in (muster,muster-operator)", "muster.internal/sites="+c.version)
	}
}

func (c *Cluster) writeRecord(ctx context.Context) error {
	record := c.Cluster
	if len(c.Sites)+len(c.SecondHomes)+len(c.config.KeyHomes) == 0 {
		record = fleet.Cluster{} // nothing needs the places, and they would grow stale
	}
	text, err := toml.Marshal(record)
	if err != nil {
		return err
	}
	write := func(namespace, version string) error {
		return applyObjects(ctx, object{
			"apiVersion": "v1", "kind": "ConfigMap", "data": object{path.Base(fleet.ClusterFile): string(text)},
			"metadata": object{"name": sitesMap, "namespace": namespace, "resourceVersion": version},
		})
	}
	if err := write(WitnessNamespace(c.namespace), c.version); err != nil {
		return err
	}
	return write(c.namespace, "")
}
