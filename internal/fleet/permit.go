package fleet

import (
	"crypto/ed25519"
	"fmt"
	"slices"
)

// A Permit is the operator's leave to ask one voter for a survey. A survey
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
	text := cr.fleet.permitText(v)
	return slices.ContainsFunc(cr.Operators, func(key ed25519.PublicKey) bool { return ed25519.Verify(key, text, p) })
}
