package server

import (
	"crypto/ed25519"
	"net/http"
	"slices"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/serve/audit"
	"example.com/muster/internal/store/witness"
)

// auditRefusal names the request by its pattern, since its path is the caller's choice.
func auditRefusal(r *http.Request, pattern string) {
	c := callerOf(r)
	event := audit.Event{Kind: audit.LoginFailed, Who: c.claimed, From: r.RemoteAddr, What: pattern}
	if c.user != nil {
		event.Kind, event.Who = audit.Refused, c.user.Name
	}
	go c.audit.Add(event) // so that the refusal waits for no log
}

// signer returns the operator's key that passes a check of a signature, or nil.
func (s *server) signer(signedBy func([]ed25519.PublicKey) bool) ed25519.PublicKey {
	operators := s.credentials.OperatorsNow()
	if i := slices.IndexFunc(operators, func(key ed25519.PublicKey) bool { return signedBy([]ed25519.PublicKey{key}) }); i >= 0 {
		return operators[i]
	}
	return nil
}

// isQuestion reports whether a signed call is one of those that commands poll with, and that neither change nor show a session.
func isQuestion(path string, body []byte) bool {
	if path == adminapi.RecordsPath {
		var q witness.Request
		err := q.Decode(body)
		return err == nil && q.Op == witness.Read
	}
	return path == adminapi.HoldingPath || path == adminapi.LoggedPath || path == adminapi.TurnPath
}

// auditOrder comes before the order is carried out, which may fail.
func (s *server) auditOrder(r *http.Request, signer ed25519.PublicKey, what string) {
	s.audit.Add(audit.Event{Kind: audit.Order, Who: audit.Operator(signer), From: r.RemoteAddr, What: what})
}
