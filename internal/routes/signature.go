package routes

import (
	"crypto/ed25519"
	"slices"

	"github.com/hdevalence/ed25519consensus"
)

// Every voter can make a datagram, so each route in one is signed by the group
// that it is about. Checking a signature costs more than all else that a route
// does, so it is done only for news, and never under the lock.

type signature [ed25519.SignatureSize]byte

func signedText(r groupRoute) []byte { return appendWhole([]byte("muster route: "), r.group, r.Route) }

// sign signs the routes that this voter has made itself. The others came signed.
func (c *Config) sign(m message) message {
	for i, r := range m.routes {
		if r.signature == (signature{}) {
			signed := *r.Route
			signed.signature = signature(ed25519.Sign(c.GroupKey, signedText(r)))
			m.routes[i].Route = &signed
		}
	}
	return m
}

// check drops the routes that are no news, and reports whether the rest are their groups' own.
func (c *Config) check(m *message, current *Map) bool {
	m.routes = slices.DeleteFunc(m.routes, func(r groupRoute) bool { return !r.supersedes(current.listed[r.group]) })
	if len(m.routes) < 2 {
		return len(m.routes) == 0 || ed25519.Verify(c.GroupKeys[m.routes[0].group], signedText(m.routes[0]), m.routes[0].signature[:])
	}
	batch := ed25519consensus.NewPreallocatedBatchVerifier(len(m.routes))
	for _, r := range m.routes {
		batch.Add(c.GroupKeys[r.group], signedText(r), r.signature[:])
	}
	return batch.Verify()
}
