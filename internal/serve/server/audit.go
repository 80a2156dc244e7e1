package server

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/serve/audit"
	"example.com/muster/internal/serve/loop"
	"example.com/muster/internal/store/witness"
)

// shakeHands does a caller's TLS handshake on one of the ports, and logs a failure.
func shakeHands(nc *loop.Socket, conn *tls.Conn, port string, log *audit.Log) error {
	err := nc.Handshake(conn)
	if err == nil {
		return nil
	}
	if why := handshakeFailure(err, conn.ConnectionState().Version != 0); why != "" {
		go log.Add(audit.Event{Kind: audit.HandshakeFailed, From: nc.RemoteAddr().String(), What: port + ": " + why})
	}
	return err
}

// handshakeFailure words an error without its text, which may quote the caller.
// It returns nothing if the caller left before its hello was read, as a probe of the port does.
func handshakeFailure(err error, sawHello bool) string {
	op, isOfSocket := errors.AsType[*net.OpError](err)
	switch {
	case errors.As(err, new(tls.RecordHeaderError)):
		return "not TLS"
	case isOfSocket && op.Op == "remote error":
		return "the caller says " + op.Err.Error() // the name of an alert
	case sawHello:
		return "unfinished"
	case isOfSocket && op.Op != "local error", errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return ""
	}
	return "unsupported hello"
}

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
