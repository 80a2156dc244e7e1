package server

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/store/session"
)

const (
	// maxSignedBody allows for a piece of a backup, and for a ledger in which every hash slot is a range of its own.
	maxSignedBody = max(session.MaxPiece, 2<<20)
	// maxUnsignedBody allows for a permit.
	maxUnsignedBody = 16 << 10
)

// signed admits only calls that the operator has signed for this group. It checks the
// signature before it reads the body, so that nobody else can make it hold one.
func (s *server) signed(next func(w http.ResponseWriter, r *http.Request, body []byte) (any, error)) call {
	return func(w http.ResponseWriter, r *http.Request) (any, error) {
		body, signer, err := s.readSigned(r)
		if err != nil {
			return nil, err
		}
		if !isQuestion(r.URL.Path, body) {
			s.auditOrder(r, signer, r.Pattern)
		}
		return next(w, r, body)
	}
}

// signedDigest returns the digest that a request gives for its body, and the operator that signed that, if any.
func (s *server) signedDigest(r *http.Request) (digest []byte, signer ed25519.PublicKey) {
	digest, _ = hex.DecodeString(r.Header.Get(adminapi.DigestHeader))
	signature, _ := hex.DecodeString(r.Header.Get(adminapi.SignatureHeader))
	return digest, s.credentials.SignerOfCall(fleet.Call{Group: s.cfg.Group, URI: r.URL.RequestURI(), Digest: digest}, signature)
}

// readSigned returns the body of a signed call.
func (s *server) readSigned(r *http.Request) (body []byte, signer ed25519.PublicKey, err error) {
	digest, signer := s.signedDigest(r)
	if signer == nil {
		return nil, nil, refusal{http.StatusForbidden, "the request is not signed for this group with this fleet's operator credential: " +
			"run `muster` in the operator's folder"}
	}
	body, err = readBody(r, maxSignedBody)
	if sum := sha256.Sum256(body); err == nil && !bytes.Equal(sum[:], digest) {
		return nil, nil, refusal{http.StatusBadRequest, "the body is not the one that was signed"}
	}
	return body, signer, err
}

// readBody returns a body of at most limit bytes.
func readBody(r *http.Request, limit int64) ([]byte, error) {
	if r.ContentLength < 0 || r.ContentLength > limit {
		return nil, refusal{http.StatusBadRequest, "the body is too long, or of no stated length"}
	}
	body := make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, body); err != nil {
		return nil, refusal{http.StatusBadRequest, "the body was cut short"}
	}
	return body, nil
}

// readOrder decodes an order or a move. The caller must still check the signature inside it.
//
// JSON can take a hundred times its length to decode. So a long order must come as a
// signed call. Those that do not are decoded one at a time, which keeps them to one core.
func (s *server) readOrder(r *http.Request, order any) (err error) {
	var body []byte
	if _, signer := s.signedDigest(r); signer != nil || r.ContentLength > maxUnsignedBody {
		body, _, err = s.readSigned(r)
	} else {
		body, err = readBody(r, maxUnsignedBody)
		s.decoding.Lock()
		defer s.decoding.Unlock()
	}
	if err == nil && (r.Context().Err() != nil || json.Unmarshal(body, order) != nil) {
		return refusal{http.StatusBadRequest, "that is not an order: use `muster form`, `replace`, `recover` or `resize`"}
	}
	return err
}
