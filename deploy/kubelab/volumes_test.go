//go:build kubelab

package kubelab

import (
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/record"
)

func startAPodOnACopiedVolume(s *stage) {
	s.run(`volume=$(kubectl -n core get pvc data-g0-s1-0 -o jsonpath={.spec.volumeName})
		lab frozen cp -a pv/$volume pv/copy`)
	// The original restarts, so the copy is superseded however slow the machine is.
	s.awaitWhole()
	s.run("kubectl -n core delete pod g0-s1-0")
	s.awaitWhole()
	s.run(`{
		kubectl get pv z0-1 -o json | jq '.metadata = {name: "copy"} | del(.status, .spec.claimRef) | .spec.storageClassName = "copy" |
			.spec.local.path = "\(env.LAB)/pv/copy" | .spec.nodeAffinity.required.nodeSelectorTerms[0].matchExpressions[0].values += ["z1", "z2"]'
		jq -n '{apiVersion: "v1", kind: "PersistentVolumeClaim", metadata: {name: "copy"},
			spec: {storageClassName: "copy", accessModes: ["ReadWriteOnce"], resources: {requests: {storage: "8Gi"}}}}'
		kubectl -n core get pod g0-s1-0 -o json | jq '.metadata = {name: "copy"} |
			del(.status, .spec.nodeName, .spec.hostname, .spec.subdomain, .spec.topologySpreadConstraints) |
			(.spec.volumes[] | select(.name == "data")).persistentVolumeClaim.claimName = "copy"'
	} | kubectl -n core create -f -`)
	_, port, _ := fleet.SplitAddr(s.fleet.Addr(0, 1))
	addr := fleet.JoinAddr(s.await("kubectl -n core get pod copy -o json | jq -er .status.podIP"), port)
	s.forbid(record.OnePerSlot, "it was a copy", []string{addr}, func() {
		s.watch(addr, 0)
		s.await("kubectl -n core describe pod copy | grep -E 'refused: (another process holds|this storage is a superseded copy)'")
		s.awaitWrites()
		s.want(s.run("kubectl -n core get pod copy"), "0/1")
	})
	s.run("kubectl -n core delete pod/copy pvc/copy")
}

// restoreEveryDataVolume does what a tool that backs up a namespace would.
func restoreEveryDataVolume(s *stage) {
	const (
		eachVolume = `for v in $(kubectl -n core get pvc -l app=muster -o jsonpath={..volumeName}); do %s; done`
		stop       = "kubectl -n core scale statefulset -l app=muster --replicas 0; kubectl -n core wait --for delete pod -l app=muster --timeout 4m"
		start      = "kubectl -n core scale statefulset -l app=muster --replicas 1"
	)
	s.run("mkdir backup latest; lab frozen cp -a $("+eachVolume+") backup", "echo pv/$v")
	s.awaitWhole()
	s.awaitWrites()
	s.run(stop)
	s.run(eachVolume, "mv pv/$v latest; mv backup/$v pv")
	var addrs []string
	for v := range s.fleet.All() {
		addrs = append(addrs, s.fleet.Addr(v.Group, v.Slot))
	}
	s.forbid(record.NeverGuesses, "its group was rolled back", addrs, func() {
		s.run(start)
		for group := range s.fleet.Groups {
			s.await("kubectl -n core describe pod -l group=%d | grep 'recovery-required: .*rolled back'", group)
		}
		s.run(stop)
	})
	s.run(eachVolume, "rm -r pv/$v; mv latest/$v pv")
	s.run(start)
}
