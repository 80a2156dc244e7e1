// Package password makes users' passwords, and lets a client log in without giving its password away.
//
// A user's password is the same in every group, and any voter's certificate can pose as its group. So a
// password is also the seed of an Ed25519 key. A client signs its TLS connection with that key, and sends
// the proof in the password's place, where it is good for that connection only. Voters hold the public key.
//
// The password's own form says whether it is such a seed, and any other is not used. No voter can therefore talk a client into sending one.
// Stock clients send it all the same, and voters accept that too. They can use a certificate instead: see certificate.go.
package password

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"sync"
)

const (
	// Passwords of both kinds are 26 characters of base 32, since scripts pick them out of the commands' output.
	length      = 26
	keyedPrefix = "MUSTER"
	proofPrefix = "muster-proof-"
)

// New returns a password of 100 random bits that is a key.
func New() string { return (keyedPrefix + rand.Text())[:length] }

// IsKey reports whether a password is of the form that New gives.
func IsKey(password string) bool {
	return len(password) == length && strings.HasPrefix(password, keyedPrefix)
}

func keyOf(password string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte("muster login key: " + password))
	return ed25519.NewKeyFromSeed(seed[:])
}

// A Verifier is what voters hold of a password: its public key if it is a key, and otherwise its SHA-256.
type Verifier = [32]byte

// VerifierOf returns a password's verifier.
func VerifierOf(password string) Verifier {
	if IsKey(password) {
		return Verifier(keyOf(password).Public().(ed25519.PublicKey))
	}
	return sha256.Sum256([]byte(password))
}

// signedText is the same at both ends of a connection, and on no other. It is nil if there is no such text.
func signedText(state *tls.ConnectionState) []byte {
	if state == nil {
		return nil
	}
	text, _ := state.ExportKeyingMaterial("EXPERIMENTAL muster user login", nil, 32)
	return text
}

// standIns has the keys of StandIn, by the passwords that it has returned.
var standIns sync.Map

// StandIn returns a password for which ToSend, in this process, proves a key that is no password's.
// It tells nothing of that key, so nothing is lost if it is sent as it is. The verifier is the public key.
func StandIn(key ed25519.PrivateKey) string {
	password := New()
	standIns.Store(password, key)
	return password
}

// BuiltInPrefix begins the names of Muster's own parts. Their passwords read no session, and are sent as they are.
const BuiltInPrefix = "muster."

// ErrNotKey is why a password is not used over TLS.
var ErrNotKey = errors.New("the password was not sent, since a stolen voter could use it in every group: it is mistyped, chosen by hand, or from before release 4. " +
	"`muster user rotate` or `muster rotate password` makes one that signs the connection instead")

// Check returns ErrNotKey if a login over TLS would give a user's password away.
func Check(user, password string) error {
	if password == "" || IsKey(password) || strings.HasPrefix(user, BuiltInPrefix) {
		return nil
	}
	return ErrNotKey
}

// ToSend returns what to send as a user's password on a TLS connection that has done its handshake.
func ToSend(user, password string, state tls.ConnectionState) (string, error) {
	if err := Check(user, password); err != nil {
		return "", err
	} else if !IsKey(password) {
		return password, nil
	}
	key := keyOf(password)
	if other, ok := standIns.Load(password); ok {
		key = other.(ed25519.PrivateKey)
	}
	proof := slices.Concat([]byte(key.Public().(ed25519.PublicKey)), ed25519.Sign(key, signedText(&state)))
	return proofPrefix + hex.EncodeToString(proof), nil
}

// Received returns the verifier that a client claims by sending a password or a proof. The claim holds only
// if holds says so, which is costly, and so is best asked once the verifier is known to be a user's.
// The state is nil without TLS.
func Received(sent string, state *tls.ConnectionState) (claimed Verifier, holds func() bool) {
	digits, isProof := strings.CutPrefix(sent, proofPrefix)
	proof, _ := hex.DecodeString(digits)
	if !isProof || len(proof) != len(claimed)+ed25519.SignatureSize {
		return VerifierOf(sent), func() bool { return true }
	}
	return Verifier(proof), func() bool {
		text := signedText(state)
		return text != nil && ed25519.Verify(proof[:len(claimed)], text, proof[len(claimed):])
	}
}
