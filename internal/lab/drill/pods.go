package drill

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/rig"
)

// These scenes play Kubernetes' part for pods that run with the arguments, files
// and kind of network that the manifests give them. A new pod keeps its name and
// its volume, and lands on any node that anti-affinity allows.
func podScenes() []scene {
	return []scene{
		{title: "the leader's node is lost", play: (*stage).loseNode},
		{title: "three pods are killed, and made again on other nodes", play: func(s *stage, g group) {
			s.remakeKilled(g, s.killPods(s.draw(3, g)))
		}},
		{title: "five pods are evicted together", play: func(s *stage, g group) { s.remake(g, s.evict(s.draw(5, g))) }},
		{title: "the site loses power, and the pods land anywhere", play: (*stage).cutSite},
		{title: "the site loses power, and the old nodes return last", play: (*stage).cutSiteForLong},
		{title: "the leader's pod is force-deleted while its process lives", play: (*stage).forceDeleteLeader},
		{title: "a superseded process keeps the leader's name, and another pod restarts twice", play: (*stage).outliveLeader},
		{title: "the leader's name never resolves", play: (*stage).namelessLeader},
		{title: "a pod starts on an old snapshot of its volume", play: (*stage).oldSnapshot},
		{title: "every pod is deleted, one slot at a time", play: func(s *stage, _ group) { s.roll() }},
		{title: "on the pod network, three pods are evicted and then killed", play: (*stage).onPodNetwork},
	}
}

func (s *stage) loseNode(g group) {
	node := s.Leader(g...).Node
	s.mark(record.Fault, "cut the power of node %s", node)
	s.remake(g, s.CutPower(node), node)
	s.must(s.Network.Plug(node))
}

func (s *stage) cutSite(g group) {
	s.mark(record.Fault, "cut the power of every node")
	dead := s.CutPower(s.Network.Hosts...)
	s.linger()
	s.mark(record.Repair, "every node returns")
	s.must(s.Network.Plug(s.Network.Hosts...))
	s.remakeKilled(g, dead)
}

// cutSiteForLong starts new pods while the old nodes might be running, cut off.
func (s *stage) cutSiteForLong(g group) {
	old := hosts(g)
	s.mark(record.Fault, "cut the power of the nodes in use")
	dead := s.CutPower(old...)
	pods := s.schedule(dead, old...)
	s.forbid(record.NeverGuesses, "the old voters might have been alive", pods...)
	s.expectLatch(pods...)
	s.expectAdvice("Waiting helps only if the old voters' IP addresses come back")

	s.liftBans(pods...)
	s.mark(record.Repair, "the old nodes return")
	s.must(s.Network.Plug(old...))
	// A node with no voter on it cannot confirm that the old ones are gone.
	s.evict(pods)
	for i, p := range dead {
		pods[i] = s.startHolder(p.Place.Lagging(s.nameLag()))
	}
	s.mark(record.Repair, "schedule %v on them", pods)
	s.expectRejoin(pods...)
	s.expectService(g)
}

// forceDeleteLeader moves the leader's name to a copy that is refused.
func (s *stage) forceDeleteLeader(g group) {
	old := s.Leader(g...)
	pod := s.Start(s.placePod(old.Place).On(old.Backup()))
	s.mark(record.Fault, "start %v under the name of %v, on a copy of its volume", pod, old)
	winner, loser := s.settleRace(old, pod)
	s.forbidRetired(loser)
	s.sleep(longestNameLag)
	s.expectService(g)
	s.work(g)
	if loser == pod {
		s.liftBans(pod)
		s.mark(record.Repair, "muster replace, with the pod's name")
		s.MustRun("replace", "--group", fmt.Sprint(pod.Group), "--slot", fmt.Sprint(pod.Slot), "--with", pod.NamedAddr())
		s.expect(record.OnePerSlot, pod.Name+" takes the slot", rig.AreReady(pod))
		g[pod.Slot], loser = pod, winner
		s.forbidRetired(loser)
		s.expectRefusal(loser)
	}
	s.clearAway(loser)
}

func (s *stage) outliveLeader(g group) {
	old := g[s.Config.Preference(g[0].Group)[0]]
	s.mark(record.Fault, "SIGSTOP %v, and force-delete its pod", old)
	old.Pause()
	heir := s.startHolder(s.placePod(old.Place).On(old.Backup()))
	s.Supplant(heir)
	s.expect(record.OnePerSlot, heir.Name+" takes the slot", rig.AreReady(heir))
	s.forbidRetired(old)
	s.mark(record.Repair, "SIGCONT %v", old)
	old.Resume()
	s.expectRefusal(old)
	s.PromotePreferred(g)

	pod := s.schedule(s.killPods(s.draw(1, g.without(heir))))
	s.sleep(longestNameLag / 5) // about long enough to be admitted, and not seated
	s.remake(g, s.killPods(pod))
	s.clearAway(old)
}

func (s *stage) namelessLeader(g group) {
	old := g[s.Config.Preference(g[0].Group)[0]]
	s.evict(group{old})
	pod := s.startHolder(s.placePod(old.Place).Lagging(rig.Never))
	s.mark(record.Fault, "start %v, of which DNS never learns", pod)
	s.expectRejoin(pod)
	s.PromotePreferred(g)
	s.expectService(g)
	s.work(g)
}

func (s *stage) oldSnapshot(g group) {
	p := s.victim(g)
	snapshot := p.Backup()
	s.remake(g, s.evict(group{p}))
	dead := s.killPods(group{g[p.Slot]})
	s.mark(record.Fault, "restore the snapshot")
	s.Restore(p.Data, snapshot)
	pod := s.schedule(dead)[0]
	s.forbid(record.OnePerSlot, "its volume was superseded", pod)
	s.expectRefusal(pod)
	s.expectAdvice("muster replace")
	s.liftBans(pod)
	s.mark(record.Repair, "muster replace --all")
	s.MustRun("replace", "--all")
	s.AwaitReady(pod)
}

// roll is the upgrade in docs/operate/deploy.md.
func (s *stage) roll() {
	for slot := range fleet.Slots {
		var pods group
		for _, g := range s.everyGroup() {
			pods = append(pods, g[slot])
		}
		pods = s.schedule(s.evict(pods))
		s.MustRun("status", "--wait", s.Patience.String())
		s.expectRejoin(pods...)
	}
}

// onPodNetwork shows what docs/operate/deploy.md says that this form costs.
func (s *stage) onPodNetwork(g group) {
	s.mark(record.Note, "apply the manifests with --network pod")
	s.Apply("--network", "pod")
	defer s.Apply()
	s.roll()
	s.remake(g, s.evict(s.draw(3, g)))

	s.schedule(s.killPods(s.draw(3, g)))
	s.forbid(record.NeverGuesses, "the old voters might have been alive", g...)
	s.expectLatch(g...)
	s.expectAdvice("A deleted pod's own IP address never does", "muster recover")
	s.recover(g)
	s.expectService(g)
}

// evict deletes pods as a drain does, and returns them.
func (s *stage) evict(pods group) group {
	s.mark(record.Fault, "SIGTERM %v", pods)
	s.Term(pods...)
	s.Delete(pods...)
	return pods
}

// killPods deletes pods with no grace period, and returns them.
func (s *stage) killPods(pods group) group {
	s.mark(record.Fault, "kill -9 %v", pods)
	s.Delete(pods...)
	s.liftBans(pods...)
	return pods
}

// schedule starts new pods on the volumes of dead ones, avoiding some nodes.
func (s *stage) schedule(dead group, avoid ...string) (pods group) {
	for _, p := range dead {
		pods = append(pods, s.startHolder(s.placePod(p.Place, avoid...)))
	}
	s.mark(record.Repair, "schedule %v", pods)
	return pods
}

// remake schedules new pods, and expects all to be well with no operator.
func (s *stage) remake(g, dead group, avoid ...string) {
	s.schedule(dead, avoid...)
	s.expectRejoin(s.everyone()...)
	s.expectService(g)
}

// remakeKilled is remake for pods that left no shutdown notice. Those that may not leave stay on their nodes.
func (s *stage) remakeKilled(g, dead group) {
	var leaving group
	for _, p := range dead {
		if s.letLeave(p) {
			leaving = append(leaving, p)
		} else {
			s.mark(record.Repair, "schedule %v on its old node", s.startHolder(p.Place.Lagging(s.nameLag())))
		}
	}
	s.remake(g, leaving)
}

// placePod draws another node, on which nothing of the pod's group is running.
func (s *stage) placePod(old rig.Place, avoid ...string) rig.Place {
	nodes := slices.DeleteFunc(slices.Clone(s.Network.Hosts), func(node string) bool {
		return node == old.Node || slices.Contains(avoid, node) || slices.ContainsFunc(s.Processes(), func(p *rig.Process) bool {
			return p.Node == node && p.Group == old.Group && p.Running()
		})
	})
	return s.OnNode(old, nodes[s.placing.IntN(len(nodes))]).Lagging(s.nameLag())
}

// expectAdvice expects `muster status` to tell an operator these things.
func (s *stage) expectAdvice(phrases ...string) {
	s.expect(record.NeverGuesses, "muster status says what to do", func() error {
		out, err := s.Run("status")
		return cmp.Or(err, rig.Says(out, phrases...))
	})
}
