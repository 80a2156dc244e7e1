package bundle

import (
	"crypto/ed25519"
	"encoding/hex"
	"maps"
	"slices"
	"strings"
)

// mostLogins bounds the signatures that one request can have checked.
const mostLogins = 4

// Login returns the proof of some keys with which their holder asks a voter for its bundle, or offers one.
// It is sent to voters that cannot be verified, so it signs a binding that only that one connection has.
func Login(binding []byte, keys ...ed25519.PrivateKey) string {
	var proofs []string
	for _, key := range keys {
		proofs = append(proofs, hex.EncodeToString(slices.Concat(Public(key), sign(key, "login", binding))))
	}
	return strings.Join(proofs, " ")
}

// Admits reports whether a login proves one of the allowed keys, on the connection with this binding.
func Admits(login string, binding []byte, allowed ...ed25519.PublicKey) bool {
	proofs := strings.Fields(login)
	return len(proofs) <= mostLogins && slices.ContainsFunc(proofs, func(text string) bool {
		proof, _ := hex.DecodeString(text)
		key := proof[:min(len(proof), ed25519.PublicKeySize)]
		return HasKey(allowed, key) && verify(key, "login", binding, proof[len(key):])
	})
}

// Readers returns every key that has a part in the bundle.
func (b *Bundle) Readers() []ed25519.PublicKey {
	hosts := slices.Collect(maps.Values(b.Trust.Hosts))
	return slices.Concat([]ed25519.PublicKey{b.Authority()}, b.Trust.Operators, hosts)
}
