package voter

import (
	"errors"
	"fmt"
	"time"

	"example.com/muster/internal/replica"
	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
	"example.com/muster/internal/voter/evidence"
)

// A claimant is a process that holds no slot, and asks the leader for one until it is admitted.
type claimant struct {
	*env
	shared
	since, nextClaim time.Duration

	// shutdown is the notice of this process's previous boot key, and fork is a fork
	// that it has seen. Both go in its manifest.
	shutdown *ShutdownNotice
	fork     *Fork
	// salvage and diskError are set only while it has no subdirectory.
	salvage   *salvage
	diskError error
	// damage is what the last scan of the logs found.
	damage string
	// retired means that it has just lost the slot on this storage. It expects to be
	// refused, so it does not scan the logs unless it is admitted.
	retired bool

	leader   roster.Process   // whoever ruled last
	refusal  evidence.Grounds // why it was last refused
	namesake bool             // it had a voter's name when it was refused
	order    *Order           // an operator's replace, to send with its claims
}

// A salvage is what a member had in memory when its disk failed. If the directory
// was deleted or swapped for an old one, this may be the only good copy.
type salvage struct {
	*replica.Replica
	manifest manifest
	// stored is where the data directory's log should end, at the least.
	stored storage.Position
	// unacknowledged means that it was a learner which had yet to store its first snapshot.
	unacknowledged bool
}

// intactIn reports whether a data directory still holds all that the member acknowledged.
func (s *salvage) intactIn(c *contents) bool {
	manifestKept := c.Holds(s.manifest.seal()) && (c.Seated || !s.manifest.Seated)
	return manifestKept && c.Damage == "" && c.Last.Compare(s.stored) >= 0
}

func (c *claimant) afterDiskFailure(err error, memory *salvage) {
	c.diskError, c.salvage, c.nextClaim = err, memory, c.now+c.timing.Retry
}

// afterRetirement delays its disk work, so that its former clients are redirected to leader first.
func (c *claimant) afterRetirement(leader roster.Process) {
	c.retired, c.leader, c.nextClaim = true, leader, c.now+c.timing.Retry
	c.coordinator.surveyAt(c.coordinator.next + c.timing.Retry)
}

func (c *claimant) obey(replace *Order) { c.order, c.nextClaim = replace, c.now }

func (c *claimant) work() {
	if !c.due(c.nextClaim) {
		return
	}
	c.nextClaim = c.now + c.claimInterval()
	if c.dir.own == nil {
		if c.diskError = c.makeSubdirectory(); c.diskError != nil {
			c.log.Error("cannot write the data directory; free some space or mend the disk", "error", c.diskError)
			c.dir.discard()
			c.dir.failed(c.diskError)
			c.nextClaim = max(c.nextClaim, c.now+c.timing.Retry) // a slow attempt must leave time to answer for its status
			return
		}
		// However long that took, a leader gets time to answer before a survey reads the log again.
		c.coordinator.surveyAt(max(c.coordinator.next, c.now+c.timing.Retry))
		c.log.Info("claiming the slot", "boot", c.self.Boot.String())
	}
	found, err := c.dir.readManifests()
	if err != nil {
		c.voter.diskFailed(err)
		return
	}
	if found.Damage == "" {
		found.Damage = c.damage
	}
	c.tellEveryone(&Claim{Seal: c.dir.seal(), Level: c.cfg.Level, Storage: found.Summary, Order: c.order, DiskTime: c.disk.DiskTime(), WriteTime: c.disk.WriteTime()})
	if c.fork != nil {
		c.tellEveryone(c.fork)
	}
}

// claimInterval grows while no leader answers. After a power cut every process
// is a claimant, and their claims must leave the machine to the roll calls.
func (c *claimant) claimInterval() time.Duration {
	if c.refusal != "" || c.diskError != nil || c.coordinator.latched() {
		return c.timing.Refused
	}
	unanswered := c.now - max(c.since, c.coordinator.leaderAt)
	return max(c.timing.Retry, min(unanswered/4, c.timing.Refused/2))
}

// refusedInterval allows for a slow disk. Each claim from the incumbent's own
// directory has it write a new seal, and it must have time left for its work.
func (c *claimant) refusedInterval() time.Duration { return c.timing.Refused + c.disk.Slack() }

// makeSubdirectory writes out any salvage, and then a new seal.
func (c *claimant) makeSubdirectory() error {
	if c.dir.wasFull {
		if err := c.dir.checkRoom(); err != nil {
			return err
		}
	}
	first := manifest{Seals: []roster.Seal{c.dir.newSeal()}, Shutdown: c.shutdown, Fork: c.fork}
	if s := c.salvage; s != nil {
		if err := c.writeSalvage(s); err != nil {
			return err
		}
		first.Term, c.salvage = s.manifest.Term, nil
	}
	if c.retired {
		return c.dir.begin(first)
	}
	found, err := c.dir.beginAndScan(first)
	if c.dir.own != nil && errors.Is(err, storage.ErrChanging) {
		// A slow reader may never keep up with a live voter in the same directory.
		// It claims on the seals alone, and if it is admitted, join reads the log.
		return nil
	}
	c.damage = found.Damage
	if c.damage != "" {
		c.log.Error("storage is damaged; it will be rebuilt from the other voters", "damage", c.damage)
	}
	return err
}

// writeSalvage writes the log first and the seals last, so that a salvage that
// is interrupted is never taken for a complete one.
//
// If the directory has lost no acknowledged entry, as when the disk was only full, the copy
// is deleted again. It has shown that there is room for the one that joining
// will make, and keeping it would take that room.
func (c *claimant) writeSalvage(s *salvage) error {
	if err := c.dir.begin(manifest{Term: s.manifest.Term, Seals: []roster.Seal{c.dir.newSeal()}}); err != nil {
		return err
	}
	found, err := c.dir.scanLogs()
	needless := err == nil && s.intactIn(&found)
	if s.Applied.Index > 0 {
		snapshot, view := s.Snapshot(c.limits.SegmentReplies)
		defer view.Close()
		record := storage.Record{Term: s.manifest.Term, Commit: s.Applied.Index, Entries: s.Tail}
		if err := c.dir.own.Reset(snapshot, record); err != nil {
			return err
		}
	}
	if needless {
		c.dir.discard()
		return nil
	}
	if s.unacknowledged {
		c.dir.discard()
		return c.dir.begin(s.manifest)
	}
	return c.dir.amend(func(m *manifest) { *m = s.manifest })
}

// receiveFromIncarnation only remembers the sender, which may be a leader that it has no other way to reach.
func (c *claimant) receiveFromIncarnation(m Message) { c.known.Meet(m.From) }

func (c *claimant) receive(from roster.Process, body Body) {
	switch body := body.(type) {
	case *Ruling:
		c.receiveRuling(from, body)
	case *Answer:
		// A copy of the leader that has both its name and its IP address may have no way to reach it.
		unanswered := c.now - max(c.since, c.coordinator.leaderAt)
		if body.Leader != nil && body.Leader.Slot == c.cfg.Slot && c.refusal == "" && unanswered > c.timing.Settle {
			c.refusal = evidence.IncumbentAnswers
			c.log.Warn("refused: the other voters follow another process of this slot, which this one cannot reach")
		}
	case *RosterReply:
		seat := &body.Roster.Seats[c.cfg.Slot]
		me := body.Roster.Incarnation(seat.Learner)
		if c.reports.Confirm(&body.Roster, func(r *roster.Roster) bool { return r.Names(c.self, me) }) {
			c.join(me, seat)
		}
	}
}

func (c *claimant) receiveRuling(leader roster.Process, r *Ruling) {
	if r.Claimant != c.self.Boot {
		return
	}
	if r.Refusal == evidence.ForkedStorage && c.fork != nil {
		return // that leader is about to hear of the fork, so it must not clear the latch
	}
	c.leader = leader
	c.coordinator.sawLeader(c.timing.Election)
	switch {
	case r.Admitted.Generation != 0:
		c.reports.request() // it joins once two slots' rosters say the same
		c.nextClaim = min(c.nextClaim, c.now+c.timing.Retry)
	case r.Refusal != "":
		news := r.Refusal != c.refusal
		c.refusal, c.namesake, c.nextClaim = r.Refusal, r.Namesake, c.now+c.refusedInterval()
		if news {
			c.log.Warn("refused: "+r.Refusal.Reason(), "grounds", string(r.Refusal), "next", c.replaceCommand())
		}
		c.coordinator.surveyAt(c.nextClaim + 2*c.timing.Refused)
	default: // a contest or a handoff is under way
		c.nextClaim = min(c.nextClaim, c.now+c.timing.Retry)
	}
}

// join starts a Raft node as a learner. It starts from the log that it finds
// if that is of this era, and otherwise waits for a snapshot. It also waits for
// one if its disk has been full, since a copy of a stale log followed by a
// snapshot takes twice the room. Either way it keeps the term that it finds,
// which may be a promise made to a roll call.
func (c *claimant) join(me roster.Incarnation, seat *roster.Seat) {
	found, err := c.dir.beginAndScan(manifest{Seals: c.dir.manifest.Seals})
	if err == nil {
		superseded := seat.Basis == roster.Rebuild && found.Condition(seat.Voter.Seal, false) == evidence.Superseded
		err = c.dir.setAsideIf(found.setAside || superseded || seat.Basis == roster.Replacement || len(found.Forks) > 0)
	}
	if err != nil {
		c.voter.diskFailed(err)
		return
	}
	state := replica.New(me.Era)
	if seat.Basis == roster.Restart && !c.dir.wasFull && found.Damage == "" && found.Roster != nil && found.Roster.Era == me.Era {
		if loaded, err := c.dir.load(&found); err != nil {
			c.log.Warn("cannot start from the log found here; waiting for a snapshot instead", "error", err)
		} else {
			state = loaded
		}
	}
	c.voter.becomeMember(start{me: me, replica: state, term: found.Term, found: found.Last, damaged: c.damage != ""})
}

// replaceCommand is what an operator would run to give this claimant the slot.
func (c *claimant) replaceCommand() string {
	addr := c.self.Addr
	if c.namesake {
		addr = c.self.DirectAddr()
	}
	return fmt.Sprintf("muster replace --group %d --slot %d --with %s", c.cfg.Group, c.cfg.Slot, addr)
}

func (c *claimant) leaderHint() (roster.Process, bool) {
	fresh := c.refusedInterval() + c.timing.Election + c.coordinator.groupSlack() // its own disk may keep it from claiming
	return c.leader, c.leader.Addr != "" && c.now-c.coordinator.leaderAt < fresh
}
