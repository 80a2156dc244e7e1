package voter

import (
	"crypto/hmac"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// One survivor may be all that knows of a fork or a loss, and a thief with one certificate can say the same.
// But only the survivor has had one of the group's disks, which hold the pass. So such words carry a [roster.Proof].

// proofLevel is the feature level of the builds that send proofs.
const proofLevel = 6

func (n *node) proof() roster.Proof { return roster.Prove(n.TailKey.Pass(), n.self.Boot) }

func proves(pass witness.Pass, from roster.Process, proof roster.Proof) bool {
	want := roster.Prove(pass, from.Boot)
	return want != roster.Proof{} && hmac.Equal(want[:], proof[:])
}

// lacksProof reports whether a process should have proved that it knows a pass, going by the builds in a roster, and has not.
func lacksProof(pass witness.Pass, own *roster.Roster, from roster.Process, proof roster.Proof) bool {
	if pass == (witness.Pass{}) || own == nil {
		return false
	}
	var voters [roster.Slots]roster.Occupant
	for slot, seat := range own.Seats {
		voters[slot] = seat.Voter
	}
	return allHaveLevel(voters, proofLevel) && !proves(pass, from, proof)
}

// believesAlone reports whether one process's word of a fork is enough.
func (m *member) believesAlone(from roster.Process, proof roster.Proof) bool {
	if m.notes.needed() {
		return proves(m.TailKey.Pass(), from, proof)
	}
	return !lacksProof(m.TailKey.Pass(), &m.Roster, from, proof)
}
