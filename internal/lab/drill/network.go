package drill

import (
	"slices"

	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/rig"
)

// Packets are dropped in silence, between hosts. Clients still reach every host.
func networkScenes() []scene {
	scenes := []scene{
		{title: "the leader is cut off", play: func(s *stage, g group) {
			leader := group{s.Leader(g...)}
			s.isolate(leader)
			s.outlast(g, leader)
		}},
		{title: "the leader and a follower are cut off together", play: func(s *stage, g group) {
			leader := s.Leader(g...)
			minority := append(s.draw(1, g.without(leader)), leader)
			s.isolate(minority)
			s.outlast(g, minority)
		}},
		{title: "the leader's packets are lost, but it still gets the others'", play: func(s *stage, g group) {
			leader := group{s.Leader(g...)}
			s.drop(leader, g.without(leader...))
			s.outlast(g, leader)
		}},
		{title: "packets to the leader are lost, but the others still get its", play: func(s *stage, g group) {
			leader := group{s.Leader(g...)}
			s.drop(g.without(leader...), leader)
			s.outlast(g, leader)
		}},
		{title: "the leader reaches just one voter, which reaches all", play: (*stage).bridge},
		{title: "the group splits three ways", play: (*stage).splitThreeWays},
		{title: "a copy takes the slot of a leader that is cut off", play: (*stage).copyOfCutOff},
		{title: "a copy takes over its original's IP address, and later gives it back", play: (*stage).copyAtSameAddress},
		{title: "a voter and its copy both listen on 0.0.0.0", play: (*stage).copyOfWildcard},
		{title: "DNS stops answering, and the leader restarts with a new IP address", play: (*stage).restartWithoutDNS},
	}
	for i := range scenes {
		scenes[i].needsNetwork = true
	}
	return scenes
}

// outlast expects the majority to serve without a minority, and all to once it is back.
func (s *stage) outlast(g, minority group) {
	s.forbid(record.NeverGuesses, "it could not reach a quorum", minority...)
	s.expect(record.NeverGuesses, "the majority serves", rig.AreReady(g.without(minority...)...))
	s.expect(record.NeverGuesses, "the minority knows that it has no quorum", rig.AreIn(rig.NoQuorum, minority...))
	s.work(g)
	s.liftBans(minority...)
	s.heal()
	s.expectRejoin(g...)
}

func (s *stage) bridge(g group) {
	leader := s.Leader(g...)
	far := s.draw(3, g.without(leader))
	s.drop(group{leader}, far)
	s.drop(far, group{leader})
	s.expect(record.NeverGuesses, "the majority serves", rig.AreReady(far...))
	s.work(g)
	s.heal()
	s.expectRejoin(g...)
}

func (s *stage) splitThreeWays(g group) {
	drawn := s.draw(5, g)
	s.isolate(drawn[:2])
	s.isolate(drawn[2:4])
	s.forbid(record.NeverGuesses, "no side had a majority", g...)
	s.expect(record.NeverGuesses, "all know that they have no quorum", rig.AreIn(rig.NoQuorum, g...))
	s.linger()
	s.liftBans(g...)
	s.heal()
	s.expectRejoin(g...)
}

func (s *stage) copyOfCutOff(g group) {
	old := s.Leader(g...)
	s.isolate(group{old})
	heir := s.startHolder(s.placeCopyElsewhere(old.Place).On(old.Backup()))
	s.mark(record.Fault, "start %v on a copy of it", heir)
	s.expect(record.OnePerSlot, heir.Name+" takes the slot", rig.AreReady(heir))
	s.forbidRetired(old)
	s.work(g)
	s.heal()
	s.expectRefusal(old)
	s.linger()
	s.clearAway(old)
}

// copyAtSameAddress makes a live original look dead, which one slot may.
func (s *stage) copyAtSameAddress(g group) {
	old := s.victim(g)
	old = s.moveTo(old, s.Elsewhere(old.Place)) // off the machine that it shares with other groups
	backup := old.Backup()
	restore, err := s.Network.Duplicate(old.Host)
	s.must(err)
	heir := s.startHolder(old.Place.On(backup))
	s.mark(record.Fault, "start %v on a copy of %v, at the same IP address and ports", heir, old)
	s.expect(record.OnePerSlot, heir.Name+" takes the slot", rig.AreReady(heir))
	s.work(g)

	s.moveTo(heir, s.Elsewhere(heir.Place))
	s.mark(record.Repair, "give %v its address back", old)
	s.forbidRetired(old)
	s.must(restore())
	s.expectRefusal(old)
	s.clearAway(old)
}

// copyOfWildcard gives two live processes the same bound address. The name lags,
// so that neither can work out its own IP address from it.
func (s *stage) copyOfWildcard(g group) {
	original := s.victim(g)
	place := s.Elsewhere(original.Place).Lagging(longestNameLag)
	place.Wildcard = true
	original = s.moveTo(original, place)
	copied := s.Start(s.Elsewhere(place).On(original.Backup()))
	s.mark(record.Fault, "start %v on a copy of %v, with the same flags", copied, original)
	winner, loser := s.settleRace(original, copied)
	s.forbidRetired(loser)
	s.linger()
	s.clearAway(loser)
	s.moveTo(winner, s.Home(winner.Group, winner.Slot).On(winner.Data))
}

// restartWithoutDNS judges by the Go client. The recorder's go-redis remembers no address,
// so it finds the new leader only if it happens to have a connection to a follower.
func (s *stage) restartWithoutDNS(g group) {
	writers := s.startWriters()
	defer writers.stop()
	s.expectWritesThroughout(writers, "every group saves the Go client's writes", s.opts.Linger)
	leader := s.Leader(g...)
	s.mark(record.Fault, "stop DNS")
	defer s.Network.StopDNS()()
	s.kill(leader)
	s.expectRejoin(s.startHolder(s.Elsewhere(leader.Place)))
	s.expectWritesThroughout(writers, "every group saves writes without DNS", max(s.opts.Linger, shortestDNSOutage))
	s.mark(record.Repair, "start DNS")
}

// isolate cuts the hosts of some processes off from all other hosts.
func (s *stage) isolate(side group) {
	inside := hosts(side)
	outside := slices.DeleteFunc(slices.Clone(s.Network.Hosts), func(host string) bool { return slices.Contains(inside, host) })
	s.mark(record.Fault, "cut off %v", side)
	s.must(s.Network.Partition(inside, outside))
}

func (s *stage) drop(from, to group) {
	s.mark(record.Fault, "drop packets from %v to %v", from, to)
	s.must(s.Network.Drop(hosts(from), hosts(to)))
}

func (s *stage) heal() {
	s.mark(record.Repair, "heal the network")
	s.must(s.Network.Heal())
}

func hosts(processes group) []string {
	var all []string
	for _, p := range processes {
		all = append(all, p.Host)
	}
	return all
}
