package sbi

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// maxKnownTokens bounds the tokens that are remembered, so that their signatures need no second check.
const maxKnownTokens = 1024

// Tokens checks the OAuth2 access tokens that an NRF issues.
type Tokens struct {
	keys      jwt.VerificationKeySet
	parser    *jwt.Parser
	audiences []string

	mu    sync.RWMutex
	known map[string]*claims
}

type claims struct {
	jwt.RegisteredClaims
	Scope string `json:"scope"`
}

// NewTokens trusts the public keys and certificates in some PEM text. A token must be from the issuer, unless that
// is empty. It must name one of the audiences, of which the empty one stands for a token that names none.
func NewTokens(text []byte, issuer string, audiences ...string) (*Tokens, error) {
	methods := []string{"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512"}
	t := &Tokens{audiences: audiences, known: map[string]*claims{}}
	t.parser = jwt.NewParser(jwt.WithValidMethods(methods), jwt.WithExpirationRequired(), jwt.WithIssuer(issuer))
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			t.keys.Keys = append(t.keys.Keys, certificate.PublicKey)
		} else if key, err := x509.ParsePKIXPublicKey(block.Bytes); err == nil {
			t.keys.Keys = append(t.keys.Keys, key)
		}
	}
	if len(t.keys.Keys) == 0 {
		return nil, errors.New("it has no public key or certificate in PEM form")
	}
	return t, nil
}

// Check returns a problem unless an Authorization header has a sound token, which allows each scope like "nudsf-dr:record:read".
// The token needs the service's scope. If it has any finer scope of that service, it needs the operation's too.
func (t *Tokens) Check(authorization string, scopes ...string) error {
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return Problemf(http.StatusUnauthorized, "", "send an access token from the NRF, as Authorization: Bearer")
	}
	c, err := t.verify(strings.TrimSpace(token))
	if err != nil {
		return Problemf(http.StatusUnauthorized, "", "%.100s", err) // which may quote the token
	}
	for _, scope := range scopes {
		if err := c.allow(scope); err != nil {
			return err
		}
	}
	return nil
}

// Subject returns the function to which the token in an Authorization header was issued, if that is sound.
func (t *Tokens) Subject(authorization string) string {
	_, token, _ := strings.Cut(authorization, " ")
	c, err := t.verify(strings.TrimSpace(token))
	if err != nil {
		return ""
	}
	return c.Subject
}

func (c *claims) allow(scope string) error {
	service, _, _ := strings.Cut(scope, ":")
	var hasService, hasFiner, hasOperation bool
	for s := range strings.FieldsSeq(c.Scope) {
		hasService = hasService || s == service
		hasFiner = hasFiner || strings.HasPrefix(s, service+":")
		hasOperation = hasOperation || s == scope
	}
	if !hasService || hasFiner && !hasOperation {
		return Problemf(http.StatusForbidden, "INSUFFICIENT_SCOPE", "the token needs the scope %s, alone or with %s", service, scope)
	}
	return nil
}

func (t *Tokens) verify(token string) (*claims, error) {
	t.mu.RLock()
	c := t.known[token]
	t.mu.RUnlock()
	if c != nil && time.Now().Before(c.ExpiresAt.Time) {
		return c, nil
	}
	c = new(claims)
	if _, err := t.parser.ParseWithClaims(token, c, func(*jwt.Token) (any, error) { return t.keys, nil }); err != nil {
		return nil, err
	}
	isOurs := func(audience string) bool { return slices.Contains(t.audiences, audience) }
	if len(c.Audience) == 0 {
		c.Audience = []string{""}
	}
	if !slices.ContainsFunc(c.Audience, isOurs) {
		return nil, jwt.ErrTokenInvalidAudience
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.known) >= maxKnownTokens {
		clear(t.known)
	}
	t.known[token] = c
	return c, nil
}
