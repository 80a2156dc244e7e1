package voter

import (
	"crypto/ed25519"
	"errors"
	"time"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// claimant is the memory of a process that holds no slot.
type claimant struct {
	since, nextAsk time.Duration
	// farewell is from the boot key that this process had before.
	farewell *Farewell
	// salvage is a lost Raft node's memory, until it is on a disk again.
	salvage *salvage
	// trouble is why the process has no subdirectory.
	trouble error
	// damage is what the last full look at the directory found.
	damage string
	// retired means that it has sat on this storage and lost the slot, so it does not
	// read the log through before it claims. If it is admitted after all, join does.
	retired bool

	leader  roster.Process // whoever ruled last
	refusal Grounds        // why it was last refused
	// namesake means that it was refused while it had a voter's name.
	namesake bool
	order    *Order // an operator's replace, to go with its claims
}

// becomeClaimant gives up whatever this process held, and its boot key with
// it. A repeated ruling can then never start one Raft id twice.
func (v *Voter) becomeClaimant() {
	v.stopNode()
	v.promise = nil
	v.claimant = claimant{since: v.now, salvage: v.claimant.salvage}
	if v.key != nil {
		v.claimant.farewell = v.farewell()
	}
	var seed [ed25519.SeedSize]byte
	v.fillRandom(seed[:])
	v.key = ed25519.NewKeyFromSeed(seed[:])
	v.self.Boot = roster.BootKey(v.key.Public().(ed25519.PublicKey))
	v.out.Send, v.toSelf = v.out.Send[:0], nil // they spoke for the old key
	v.endCall()
	v.caller.next = v.now + v.timing.Retry + v.jitter(2*v.timing.Retry)
	v.closeOwn()
	v.again()
}

// retire is becomeClaimant for a node that has learnt from a process that the
// roster has superseded it. It may have led until a moment ago, so it sends its
// clients on before it turns to the disk: to the leader, or else to that process.
func (n *node) retire(informant roster.Process) {
	if leader, ok := n.leaderProcess(); ok && n.lead == nil {
		informant = leader
	}
	n.becomeClaimant()
	if n.journal.marked {
		c := &n.claimant
		c.retired, c.leader, c.nextAsk = true, informant, n.now+n.timing.Retry
		n.caller.next += n.timing.Retry
	}
}

// moveIn gives a new claimant a subdirectory with a new seal.
func (v *Voter) moveIn() error {
	c := &v.claimant
	if v.diskWasFull {
		if err := v.checkRoom(); err != nil {
			return err
		}
	}
	first := note{Seals: []roster.Seal{v.newSeal()}, Farewell: c.farewell, Fork: v.fork}
	if s := c.salvage; s != nil {
		if err := v.writeSalvage(s); err != nil {
			return err
		}
		first.Term, c.salvage = s.note.Term, nil
	}
	if c.retired {
		return v.begin(first)
	}
	held, err := v.beginAndLook(first)
	if v.own != nil && errors.Is(err, storage.ErrChanging) {
		// A slow reader may never keep up with a live voter in the same directory.
		// It claims on the seals alone, and if it is admitted, join reads the log.
		return nil
	}
	c.damage = held.Damage
	if c.damage != "" {
		v.log.Error("storage is damaged; it will be rebuilt from the other voters", "damage", c.damage)
	}
	return err
}

// claim asks for the slot, again and again until it is given.
func (v *Voter) claim() {
	c := &v.claimant
	if !v.every(&c.nextAsk, v.claimPace()) {
		return
	}
	if v.own == nil {
		c.trouble = v.moveIn()
		if c.trouble != nil {
			v.log.Error("cannot write the data directory; free some space or mend the disk", "error", c.trouble)
			v.discardOwn()
			v.diskWasFull = v.diskWasFull || storage.IsFull(c.trouble)
			c.nextAsk = max(c.nextAsk, v.now+v.timing.Retry) // a slow attempt must leave time to answer for its status
			v.wakeAt(c.nextAsk)
			return
		}
		// However long that took, a leader gets time to answer before a survey reads the log again.
		v.caller.next = max(v.caller.next, v.now+v.timing.Retry)
		v.log.Info("claiming the slot", "boot", v.self.Boot.String())
	}
	held, err := v.glance()
	if err != nil {
		v.diskFailed(err)
		return
	}
	if held.Damage == "" {
		held.Damage = c.damage
	}
	v.tellEveryone(&Claim{Seal: v.note.newest(), Holding: held, Order: c.order, DiskTime: v.gauge.diskTime()})
	if v.fork != nil {
		v.tellEveryone(v.fork)
	}
}

// claimPace slackens while no leader answers. After a power cut every process
// is a claimant, and their claims must leave the machine to the roll calls.
func (v *Voter) claimPace() time.Duration {
	c := &v.claimant
	if c.refusal != "" || c.trouble != nil || v.caller.finding.state == RecoveryRequired {
		return v.timing.Refused
	}
	unanswered := v.now - max(c.since, v.leaderAt)
	return max(v.timing.Retry, min(unanswered/4, v.timing.Refused/2))
}

func (v *Voter) hearRuling(leader roster.Process, r *Ruling) {
	if v.node != nil || v.promise != nil || r.Claimant != v.self.Boot {
		return
	}
	if r.Refusal == ForkedStorage && v.fork != nil {
		return // that leader is about to hear of the fork, and so clears no latch
	}
	c := &v.claimant
	c.leader = leader
	v.sawLeader()
	switch {
	case r.Admitted.Generation != 0:
		v.inquire() // it joins once two slots' rosters say the same
		c.nextAsk = min(c.nextAsk, v.now+v.timing.Retry)
	case r.Refusal != "":
		news := r.Refusal != c.refusal
		c.refusal, c.namesake, c.nextAsk = r.Refusal, r.Namesake, v.now+v.timing.Refused
		if news {
			v.log.Warn("refused: "+r.Refusal.Reason(), "grounds", string(r.Refusal), "next", v.replaceCommand())
		}
		v.caller.next = c.nextAsk + 2*v.timing.Refused
	default: // a contest or a handoff is under way
		c.nextAsk = min(c.nextAsk, v.now+v.timing.Retry)
	}
}

// join starts a Raft node as a learner. It starts from the log that it finds
// if that is of this era, and otherwise waits for a snapshot. It also waits for
// one if its disk has been full, since a copy of a stale log followed by a
// snapshot takes twice the room. Either way it keeps the term that it finds,
// which may be a promise made to a roll call.
func (v *Voter) join(me roster.Incarnation, basis roster.Basis) error {
	held, err := v.beginAndLook(note{Seals: v.note.Seals})
	if err != nil {
		return err
	}
	start := newReplica(me.Era)
	if basis == roster.Restart && !v.diskWasFull && held.Damage == "" && held.Roster != nil && held.Roster.Era == me.Era {
		if found, err := v.load(held.log); err != nil {
			v.log.Warn("cannot start from the log found here; waiting for a snapshot instead", "error", err)
		} else {
			start = found
		}
	}
	v.fork = nil
	setAside := basis == roster.Replacement || len(held.Forks) > 0
	v.startNode(me, start, held.Term, setAside).journal.found = held.Last
	return nil
}
