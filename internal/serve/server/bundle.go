package server

import (
	"errors"
	"fmt"
	"net/http"

	"example.com/muster/internal/operate/adminapi"
	"example.com/muster/internal/operate/bundle"
	"example.com/muster/internal/operate/fleet"
)

// A voter gives and takes the bundle on behalf of its folder. Nothing here touches the loop.

func (s *server) withBundleLogin(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.TLS == nil || !s.credentials.AdmitsToBundle(r.Header.Get(adminapi.LoginHeader)) {
			http.Error(w, "this needs TLS, and the key of one of the fleet's operators or hosts", http.StatusForbidden)
			return
		}
		r.Context().Value(connKey{}).(*peekedConn).Trust()
		next(w, r)
	}
}

// matchBundle needs no login, since it tells nothing to whoever does not know a bundle's ID already.
func (s *server) matchBundle(w http.ResponseWriter, r *http.Request) {
	if head := s.credentials.Bundle(); head == nil || head.ID() != r.PathValue("id") {
		w.WriteHeader(http.StatusNotFound)
	}
}

func (s *server) giveBundle(w http.ResponseWriter, r *http.Request) {
	switch head := s.credentials.Bundle(); {
	case head == nil:
		http.Error(w, "its folder has no bundle", http.StatusNotFound)
	case r.Header.Get("If-None-Match") == head.ID():
		w.WriteHeader(http.StatusNotModified)
	case r.URL.Path == adminapi.BundleHeadPath:
		w.Write(head.EncodeFor())
	default:
		http.ServeFile(w, r, s.cfg.Fleet.BundlePath())
	}
}

func (s *server) takeBundle(w http.ResponseWriter, r *http.Request) {
	s.takingBundle.Lock() // which bounds the memory that offers take
	defer s.takingBundle.Unlock()
	b, err := bundle.Parse(r.Body)
	if err != nil {
		http.Error(w, "the bundle is refused: "+err.Error(), http.StatusBadRequest)
		return
	}
	f := s.cfg.Fleet
	taken, err := f.Take(r.Context(), b, fleet.HostOf(f.Addr(s.cfg.Group, s.cfg.Slot)))
	receipt := adminapi.BundleReceipt{NeedsPackets: taken.Missing > 0}
	switch {
	case errors.Is(err, bundle.ErrNoPacket):
		receipt.NeedsPackets = true
	case err != nil:
		s.log.Warn("a bundle could not be taken", "version", b.Version(), "error", err)
		http.Error(w, fmt.Sprint("it cannot take the bundle: ", err), http.StatusConflict)
		return
	case taken.Relation == bundle.Foreign:
		http.Error(w, "the bundle is not signed by this fleet's authority", http.StatusForbidden)
		return
	case taken.Relation == bundle.Newer:
		s.log.Info("took a bundle", "version", b.Version(), "change", b.Note())
	}
	if own := s.credentials.Bundle(); own != nil {
		receipt.ID = own.ID()
	}
	writeJSON(w, receipt)
}
