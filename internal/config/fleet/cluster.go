package fleet

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"

	"github.com/pelletier/go-toml/v2"
)

// ClusterFile is where a pod's folder has a [Cluster], if `muster site` has written one.
const ClusterFile = "cluster/sites.toml"

// A Cluster is what `muster site` keeps on Kubernetes. On hosts it keeps the same in fleet.toml,
// but a pod's fleet.toml belongs to the manifests, and applying those must not undo it.
type Cluster struct {
	Sites       Sites               `toml:"sites,omitempty"`
	SecondHomes map[string]string   `toml:"second_homes,omitempty"`
	Zones       map[string][]string `toml:"zones,omitempty"`
	// Nodes has the node of each voter's pod, by the host of its address.
	Nodes map[string]string `toml:"nodes,omitempty"`
}

// On returns the configuration as it is on a cluster. The two are written by different commands and reach a pod at
// different times, so it leaves out the second homes of slots that are not in service, as after a shrink.
func (c *Config) On(cluster Cluster) (*Config, error) {
	next := *c
	next.Sites, next.SecondHomes, next.nodes = cluster.Sites, maps.Clone(cluster.SecondHomes), cluster.Nodes
	maps.DeleteFunc(next.SecondHomes, func(name, _ string) bool {
		v, isSlot := parseVoter(name)
		return isSlot && c.HasVoter(v) != nil
	})
	if len(cluster.Zones) > 0 {
		next.Zones = cluster.Zones
	}
	return &next, next.check()
}

// onOwnCluster reads the folder's ClusterFile, if it has one.
func (c *Config) onOwnCluster() (*Config, error) {
	path := c.path(ClusterFile)
	text, err := readIfAny(path)
	if err != nil || len(text) == 0 {
		return c, err
	}
	var cluster Cluster
	if err := toml.NewDecoder(bytes.NewReader(text)).Decode(&cluster); err != nil {
		return nil, explainTOML(path, err)
	}
	next, err := c.On(cluster)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return next, nil
}

// IsScheduled reports whether a cluster has said where the voters run, so that no plan of ours can move them.
func (c *Config) IsScheduled() bool { return len(c.nodes) > 0 }

// LastingZoneOf is ZoneOf for a voter. It leaves out the zones of a
// Cluster without homes, which has them only while a site is out of service.
func (c *Config) LastingZoneOf(machine string) string {
	if c.IsScheduled() && len(c.KeyHomes) == 0 {
		return ""
	}
	return c.ZoneOf(machine)
}

// machine returns the machine behind the host of an address, which for a pod is its node.
func (c *Config) machine(host string) Host {
	name := cmp.Or(c.nodes[host], host)
	return Host{name, cmp.Or(c.ZoneOf(name), c.pinnedZoneAt(host))}
}
