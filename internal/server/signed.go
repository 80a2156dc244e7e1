package server

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"

	"example.com/muster/internal/adminapi"
	"example.com/muster/internal/fleet"
	"example.com/muster/internal/session"
)

// signed admits only calls that the operator has signed for this group. It checks the
// signature before it reads the body, so that nobody else can make it hold one.
func (s *server) signed(next func(w http.ResponseWriter, r *http.Request, body []byte)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		digest, _ := hex.DecodeString(r.Header.Get(adminapi.DigestHeader))
		signature, _ := hex.DecodeString(r.Header.Get(adminapi.SignatureHeader))
		if !s.credentials.HonoursCall(fleet.Call{Group: s.cfg.Group, URI: r.URL.RequestURI(), Digest: digest}, signature) {
			http.Error(w, "the request is not signed for this group with this fleet's operator credential: "+
				"use `muster backup` or `muster restore`", http.StatusForbidden)
			return
		}
		if r.ContentLength < 0 || r.ContentLength > session.MaxPiece {
			http.Error(w, "the body is too long, or of no stated length", http.StatusBadRequest)
			return
		}
		body := make([]byte, r.ContentLength)
		_, err := io.ReadFull(r.Body, body)
		if sum := sha256.Sum256(body); err != nil || !bytes.Equal(sum[:], digest) {
			http.Error(w, "the body is not the one that was signed", http.StatusBadRequest)
			return
		}
		next(w, r, body)
	}
}
