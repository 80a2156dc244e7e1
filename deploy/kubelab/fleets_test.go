//go:build kubelab

package kubelab

import "testing"

// The two ways to install, by their headings in the manual.
const (
	onTheHostsNetwork = "Installing"
	onThePodNetwork   = "Installing on the pod network"
)

// The second is fenced, and so needs no evidence of death. Its network is then the default. unfenced makes it need some.
var fenced, unfenced = []string{" --network pod", ""}, []string{"--roll-call fenced", "--roll-call auto"}

func TestFaultsOnTheHostsNetwork(t *testing.T) {
	onCluster(t, func(s *site) {
		s.install(onTheHostsNetwork)
		s.playFaults()
	})
}

func TestFaultsOnThePodNetwork(t *testing.T) {
	onCluster(t, func(s *site) {
		s.install(onThePodNetwork, fenced...)
		s.playFaults()
		s.play("restart beside a dark zone", restartBesideADarkZone)
		s.play("restore every data volume", restoreEveryDataVolume)
	})
}

func TestChangesOnTheHostsNetwork(t *testing.T) {
	onCluster(t, func(s *site) {
		s.install(onTheHostsNetwork)
		s.playChanges()
	})
}

func TestChangesOnThePodNetwork(t *testing.T) {
	onCluster(t, func(s *site) {
		s.install(onThePodNetwork, fenced...)
		s.playChanges()
	})
}

func TestSitesOnTheHostsNetwork(t *testing.T) {
	onCluster(t, func(s *site) {
		s.install(onTheHostsNetwork)
		s.play("drain a zone", drainAZone)
		s.playSites()
	})
}

func TestSitesOnThePodNetwork(t *testing.T) {
	onCluster(t, func(s *site) {
		s.install(onThePodNetwork, unfenced...)
		s.play("cut the power", cutThePowerAndChangeEveryAddress)
		s.playSites()
	})
}

func (s *site) playSites() {
	s.play("a zone stays dark", cutThePowerAndLeaveAZoneDark)
	s.play("a node stays down", cutThePowerAndLeaveANodeDown)
}

func (s *site) playFaults() {
	s.play("force-delete three pods", forceDeleteThreePods)
	s.play("copy a volume", startAPodOnACopiedVolume)
	s.play("stop DNS", stopDNS)
	s.play("lose a node", loseANode)
	s.play("lose a zone", loseAZone)
	s.play("cut the power", cutThePower)
}

func (s *site) playChanges() {
	s.play("connect", connectByOneName)
	s.play("drain", drainANode)
	s.play("prefer zones", changeTheZoneRule)
	s.play("bad images", tryBadImages)
	s.play("upgrade", upgrade)
	s.play("resize", resize)
}

func TestLoosePodsAreNotFormedAndAFleetOfOneZoneStaysThere(t *testing.T) {
	onCluster(t, func(s *site) {
		s.Cleanup(s.explainFailure)
		s.run("lab image muster:v1 %s/v1/muster", builds)
		s.run("kubectl cordon n3 n6 n9") // which leaves two zones
		out, _ := s.try("%s", s.steps(onTheHostsNetwork, "IMAGE", "localhost/muster:v1 --zones prefer", "--groups 3", "--groups 1"))
		s.want(out, "may have a majority in one zone")

		s.run(`kubectl uncordon n3 n6 n9
			kubectl label node --overwrite n1 n2 topology.kubernetes.io/zone=z0
			muster manifests --dir fleet --image localhost/muster:v1 --only-zone z0 | kubectl apply -f -
			kubectl delete pvc -A --all --wait=false
			kubectl delete pod -A -l app=muster --grace-period 1 --wait=false`)
		s.await("kubectl -n core exec operator-0 -- muster form --timeout 1m")
		s.awaitWhole()
		s.run(`kubectl get pod -A -l app=muster -o json | jq -e 'all(.items[]; .spec.nodeName | test("n[12369]"))'`)
	})
}
