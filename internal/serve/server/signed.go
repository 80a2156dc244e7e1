package server

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"

	"example.com/muster/internal/operate/adminapi"
	"example.com/muster/internal/operate/fleet"
	"example.com/muster/internal/store/session"
)

const (
	// maxSignedBody allows for a piece of a backup, and for a ledger in which every hash slot is a range of its own.
	maxSignedBody = max(session.MaxPiece, 2<<20)
	// maxUnsignedBody allows for a permit, and for any order of the first release, which signs no calls.
	maxUnsignedBody = 16 << 10
)

// signed admits only calls that the operator has signed for this group. It checks the
// signature before it reads the body, so that nobody else can make it hold one.
func (s *server) signed(next func(w http.ResponseWriter, r *http.Request, body []byte)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if body, ok := s.readSigned(w, r); ok {
			next(w, r, body)
		}
	}
}

// signedDigest returns the digest that a request gives for its body, and whether the operator signed that.
func (s *server) signedDigest(r *http.Request) (digest []byte, isSigned bool) {
	digest, _ = hex.DecodeString(r.Header.Get(adminapi.DigestHeader))
	signature, _ := hex.DecodeString(r.Header.Get(adminapi.SignatureHeader))
	return digest, s.credentials.HonoursCall(fleet.Call{Group: s.cfg.Group, URI: r.URL.RequestURI(), Digest: digest}, signature)
}

// readSigned returns the body of a signed call, or replies with why there is none.
func (s *server) readSigned(w http.ResponseWriter, r *http.Request) (body []byte, ok bool) {
	digest, isSigned := s.signedDigest(r)
	if !isSigned {
		http.Error(w, "the request is not signed for this group with this fleet's operator credential: "+
			"run `muster` in the operator's folder", http.StatusForbidden)
		return nil, false
	}
	body, ok = readBody(w, r, maxSignedBody)
	if sum := sha256.Sum256(body); ok && !bytes.Equal(sum[:], digest) {
		http.Error(w, "the body is not the one that was signed", http.StatusBadRequest)
		return nil, false
	}
	return body, ok
}

// readBody returns a body of at most limit bytes, or replies with why there is none.
func readBody(w http.ResponseWriter, r *http.Request, limit int64) (body []byte, ok bool) {
	if r.ContentLength < 0 || r.ContentLength > limit {
		http.Error(w, "the body is too long, or of no stated length", http.StatusBadRequest)
		return nil, false
	}
	body = make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, body); err != nil {
		http.Error(w, "the body was cut short", http.StatusBadRequest)
		return nil, false
	}
	return body, true
}

// readOrder decodes an order or a move, or replies with why it cannot. The caller must
// still check the signature inside it.
//
// JSON can take a hundred times its length to decode. So a long order must come as a
// signed call. Those that do not are decoded one at a time, which keeps them to one core.
func (s *server) readOrder(w http.ResponseWriter, r *http.Request, order any) (ok bool) {
	var body []byte
	if _, isSigned := s.signedDigest(r); isSigned || r.ContentLength > maxUnsignedBody {
		body, ok = s.readSigned(w, r)
	} else if body, ok = readBody(w, r, maxUnsignedBody); ok {
		s.decoding.Lock()
		defer s.decoding.Unlock()
	}
	if ok && (r.Context().Err() != nil || json.Unmarshal(body, order) != nil) {
		http.Error(w, "that is not an order: use `muster form`, `replace`, `recover` or `resize`", http.StatusBadRequest)
		return false
	}
	return ok
}
