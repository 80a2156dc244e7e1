package rig

import "slices"

// What Kubernetes does to pods and nodes, for a fleet with Options.Pods. The
// nodes are the Network's Hosts. The script plays the scheduler.

// witnessesApart asks for the layout that the manual advises. The rig has no scheduler, and restores no node.
var witnessesApart = []string{"--witness-nodes", "muster=witness", "--witness-storage-class", "witness"}

// Apply runs `muster manifests` with these flags. As in a cluster, the result
// applies to the pods that are made from now on.
func (f *Fleet) Apply(flags ...string) {
	f.t.Helper()
	if !f.SharedNodes {
		flags = slices.Concat(witnessesApart, flags)
	}
	var err error
	f.manifests, err = parseManifests(f.MustRun("manifests", slices.Concat([]string{"--image", "muster"}, flags)...))
	f.must(err)
}

// OnNode returns a place on another machine. It has that machine's IP address,
// unless the manifests give a pod one of its own.
func (f *Fleet) OnNode(place Place, node string) Place {
	f.t.Helper()
	place.Node, place.Host = node, node
	if f.Pods && !f.manifests.pod(place).HostNetwork {
		var err error
		place.Host, err = f.Network.AddHost()
		f.must(err)
	}
	return place
}

// Delete kills pods, if they still run, and takes away the IP addresses that
// were their own. Those go first, so that no peer sees a connection close.
func (f *Fleet) Delete(pods ...*Process) {
	f.t.Helper()
	var own []string
	for _, p := range pods {
		if p.Host != p.Node {
			own = append(own, p.Host)
		}
	}
	if len(own) > 0 {
		f.must(f.Network.Unplug(own...))
	}
	Kill(pods...)
}

// CutPower unplugs machines and kills all that ran on them, which it returns.
// Network.Plug brings a machine back. Unlike a real power cut, this loses no
// write that was not synced.
func (f *Fleet) CutPower(nodes ...string) (killed []*Process) {
	f.t.Helper()
	for _, p := range f.processes {
		if p.Running() && slices.Contains(nodes, p.Node) {
			killed = append(killed, p)
		}
	}
	f.must(f.Network.Unplug(nodes...))
	f.Delete(killed...)
	return killed
}
