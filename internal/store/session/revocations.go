package session

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"example.com/muster/internal/store/binfmt"
)

// A hash slot's floor (alias.go) covers the waiting tokens of its other aliases, so whoever kept revoking could keep every writer
// from adding one. The latest revocations are therefore also kept one by one, and a token that only they have put under the floor
// is spared unless one of them is about its alias. Whatever else raises a floor spares nothing, so moves, restores and repairs need only floors.

// SparedTokensLevel is the feature level from which that is so.
const SparedTokensLevel = EighthLevel

// recentRevocations is how many are kept. To make so many takes far longer than a writer needs to use its token.
const recentRevocations = 16 << 10

type revocation struct {
	alias hashedAlias
	token uint64
}

// Aliases whose hashes collide count as one, which only refuses more.
type hashedAlias struct {
	hash uint64
	slot uint16
}

type revocations struct {
	recent list[revocation] // the oldest first
	// latest has the greatest token of each alias in recent.
	latest map[hashedAlias]uint64
	// settled has, for some hash slots, a floor that covers every revocation which is not in recent.
	settled map[uint16]uint64
}

func (l Label) hashed() hashedAlias {
	sum := sha256.Sum256(l.Name)
	return hashedAlias{binary.LittleEndian.Uint64(sum[:]), l.Slot}
}

func (s *Store) isRevoked(l Label) bool {
	if l.Token > s.revoked[l.Slot] {
		return false
	}
	settled, spares := s.revocations.settled[l.Slot]
	return !spares || l.Token <= settled || l.Token <= s.revocations.latest[l.hashed()]
}

// revokeToken revokes an alias's token, and its older ones.
func (s *Store) revokeToken(l Label) {
	rs := &s.revocations
	settled, spares := rs.settled[l.Slot]
	if !spares {
		settled = s.revoked[l.Slot]
	}
	s.raiseRevoked(l.Slot, l.Token)
	if s.level < SparedTokensLevel || s.revoked[l.Slot] >= firstMarker {
		return
	}
	rs.settle(l.Slot, settled)
	if l.Token > settled {
		rs.add(revocation{l.hashed(), l.Token})
	}
}

func (rs *revocations) settle(slot uint16, floor uint64) {
	if rs.settled == nil {
		rs.settled = map[uint16]uint64{}
	}
	rs.settled[slot] = floor
}

func (rs *revocations) add(r revocation) {
	if r.token <= rs.latest[r.alias] {
		return
	} else if rs.latest == nil {
		rs.latest = map[hashedAlias]uint64{}
	}
	rs.recent.push(r)
	rs.latest[r.alias] = r.token
	if rs.recent.len <= recentRevocations {
		return
	}
	oldest := *rs.recent.at(0)
	rs.recent.dropFirst()
	if rs.latest[oldest.alias] == oldest.token {
		delete(rs.latest, oldest.alias)
	}
	if settled, spares := rs.settled[oldest.alias.slot]; spares {
		rs.settled[oldest.alias.slot] = max(settled, oldest.token)
	}
}

func (rs *revocations) isEmpty() bool { return rs.recent.len == 0 && len(rs.settled) == 0 }

// appendTo writes a snapshot's item: the settled floors and then the recent revocations, each after their number.
func (rs *revocations) appendTo(buf []byte) []byte {
	buf = binfmt.AppendNumbers(buf, itemRevocations, uint64(len(rs.settled)))
	for _, slot := range slices.Sorted(maps.Keys(rs.settled)) {
		buf = binfmt.AppendNumbers(buf, uint64(slot), rs.settled[slot])
	}
	buf = binfmt.AppendNumbers(buf, uint64(rs.recent.len))
	for i := range rs.recent.len {
		r := rs.recent.at(i)
		buf = binfmt.AppendNumbers(binary.LittleEndian.AppendUint64(buf, r.alias.hash), uint64(r.alias.slot), r.token)
	}
	return buf
}

func (rs *revocations) load(d *decoder) {
	for n := d.Number(); n > 0 && !d.Failed(); n-- {
		rs.settle(uint16(d.Number()), d.Number())
	}
	for n := d.Number(); n > 0 && !d.Failed(); n-- {
		rs.add(revocation{hashedAlias{d.Uint64(), uint16(d.Number())}, d.Number()})
	}
}
