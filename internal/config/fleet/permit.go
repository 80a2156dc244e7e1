package fleet

import (
	"crypto/ed25519"
	"fmt"
)

// A Permit is the operator's permission to ask one voter for a survey. A survey
// changes no data, but it has five voters read their logs, and it holds back
// an automatic roll call. So the clients' password is not enough for one.
type Permit []byte

func (c *Config) permitText(v Voter) []byte {
	return fmt.Appendf(nil, "muster survey: %s %v", c.Name, v)
}

// Permit signs a permit with the operator's key.
func (c *Config) Permit(v Voter) (Permit, error) {
	key, err := c.OperatorKey()
	if err != nil {
		return nil, err
	}
	return ed25519.Sign(key, c.permitText(v)), nil
}

// Honours reports whether an operator made this permit for this voter.
func (cr *Credentials) Honours(p Permit, v Voter) bool {
	return cr.signedByOperator(cr.fleet.permitText(v), p)
}

func (cr *Credentials) signedByOperator(text, signature []byte) bool {
	return cr.signer(text, signature) != nil
}

func (cr *Credentials) signer(text, signature []byte) ed25519.PublicKey {
	for _, key := range cr.OperatorsNow() {
		if ed25519.Verify(key, text, signature) {
			return key
		}
	}
	return nil
}

// A Call is an HTTP request to one group that only the operator may make.
type Call struct {
	Group int
	// URI is the path and the query, and Digest the SHA-256 of the body.
	URI    string
	Digest []byte
}

func (c *Config) callText(call Call) []byte {
	return fmt.Appendf(nil, "muster call: %s %d %q %x", c.Name, call.Group, call.URI, call.Digest)
}

// SignCall signs a call with the operator's key.
func (c *Config) SignCall(key ed25519.PrivateKey, call Call) []byte {
	return ed25519.Sign(key, c.callText(call))
}

// SignerOfCall returns the key of the operator that signed this call, or nil if none did.
func (cr *Credentials) SignerOfCall(call Call, signature []byte) ed25519.PublicKey {
	return cr.signer(cr.fleet.callText(call), signature)
}
