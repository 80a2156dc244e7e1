//go:build kubelab

package kubelab

import "testing"

// The two ways to install, by their headings in the manual.
const (
	onTheHostsNetwork = "Installing"
	onThePodNetwork   = "Installing on the pod network"
)

// fenced changes the second of those so that the fleet needs no evidence of death. Its network is then the default.
var fenced = []string{"muster init", "muster init --roll-call fenced", " --network pod", ""}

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
		s.install(onThePodNetwork)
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
