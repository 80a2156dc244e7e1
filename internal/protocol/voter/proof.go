package voter

import (
	"crypto/hmac"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// One survivor may be all that knows of a fork or a loss, and a thief with one certificate can say the same.
// But only the survivor has had one of the group's disks, which hold the pass. So such words carry a [roster.Proof].

func (n *node) proof() roster.Proof { return roster.Prove(n.TailKey.Pass(), n.self.Boot) }

func proves(pass witness.Pass, from roster.Process, proof roster.Proof) bool {
	want := roster.Prove(pass, from.Boot)
	return want != roster.Proof{} && hmac.Equal(want[:], proof[:])
}

// lacksProof reports whether there is a pass, and a process has not proved that it knows it.
func lacksProof(pass witness.Pass, from roster.Process, proof roster.Proof) bool {
	return pass != witness.Pass{} && !proves(pass, from, proof)
}

// believesAlone reports whether one process's word of a fork is enough.
func (m *member) believesAlone(from roster.Process, proof roster.Proof) bool {
	if m.notes.needed() {
		return proves(m.TailKey.Pass(), from, proof)
	}
	return !lacksProof(m.TailKey.Pass(), from, proof)
}
