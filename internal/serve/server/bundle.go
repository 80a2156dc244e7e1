package server

import (
	"errors"
	"fmt"
	"net/http"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/fleet"
)

// A voter gives and takes the bundle on behalf of its folder. Nothing here touches the loop.

func (s *server) standingOf(r *http.Request) fleet.Standing {
	if r.TLS == nil {
		return fleet.Unknown
	}
	binding, err := adminapi.Binding(*r.TLS)
	if err != nil {
		return fleet.Unknown
	}
	return s.credentials.StandingOf(r.Header.Get(adminapi.LoginHeader), binding)
}

// withBundleLogin lets hosts ask for the bundle, and only operators offer one. Offers take turns, which bounds their
// memory. The authority's neither wait nor are evicted, so no thief of a lesser key can keep out its replacement.
func (s *server) withBundleLogin(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		standing, offers := s.standingOf(r), r.Method == http.MethodPost
		if standing == fleet.Unknown || standing == fleet.AsHost && offers {
			auditRefusal(r, r.Pattern)
			http.Error(w, "the fleet does not list this key for that", http.StatusForbidden)
			return
		}
		connOf(r).Trust()
		if standing == fleet.AsAuthority {
			protectFromEviction(w, r)
		} else if offers {
			s.takingBundle.Lock()
			defer s.takingBundle.Unlock()
		}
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
		_ = s.cfg.Fleet.CopyBundle(w, head) // the reader finds it cut short, and asks another host
	}
}

func (s *server) takeBundle(_ http.ResponseWriter, r *http.Request) (any, error) {
	b, err := bundle.Parse(r.Body)
	if err != nil {
		return nil, refusal{http.StatusBadRequest, "the bundle is refused: " + err.Error()}
	}
	f := s.cfg.Fleet
	taken, err := f.Take(r.Context(), b, fleet.HostOf(f.Addr(s.cfg.Group, s.cfg.Slot)))
	receipt := adminapi.BundleReceipt{NeedsPackets: taken.Missing > 0}
	switch {
	case errors.Is(err, bundle.ErrNoPacket):
		receipt.NeedsPackets = true
	case err != nil:
		s.heedUsers(b)
		s.log.Warn("a bundle could not be taken", "version", b.Version(), "error", err)
		return nil, refusal{http.StatusConflict, fmt.Sprint("it cannot take the bundle: ", err)}
	case taken.Relation == bundle.Foreign:
		return nil, refusal{http.StatusConflict, "the bundle is not signed by this fleet's authority"}
	case taken.Relation == bundle.Newer:
		s.log.Info("took a bundle", "version", b.Version(), "change", b.Note())
		s.auditOrder(r, b.Operator(), fmt.Sprintf("publish version %d: %s", b.Version(), b.Note()))
	}
	if own := s.credentials.Bundle(); own != nil {
		receipt.ID = own.ID()
	}
	return receipt, nil
}
