package server

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/store/bounded"
)

// A group's key is on five disks, so its signature does not show that a voter has sent a batch of a parcel.
// The target therefore asks back, and believes only a process that proves a seat in the source.

func batchDigest(wire []byte) string {
	sum := sha256.Sum256(wire)
	return hex.EncodeToString(sum[:])
}

// sending answers adminapi.SendingPath.
func (s *server) sending(_ http.ResponseWriter, r *http.Request) (any, error) {
	_, found := s.departures.Load(r.URL.Query().Get("sha256"))
	return found, nil
}

// checkSender returns an error unless a seated voter of the source is sending exactly this batch.
// The request says which slot to ask, but never where, so its sender cannot choose what this voter dials.
func (s *server) checkSender(r *http.Request, source int, wire []byte) error {
	routes := s.gossip.Map()
	if source >= routes.Groups() {
		return fmt.Errorf("this voter does not know group %d: its fleet.toml is behind", source)
	}
	route := routes.Route(source)
	slot, err := strconv.Atoi(r.Header.Get(adminapi.SenderSlotHeader))
	if err != nil || slot < 0 || slot >= len(route.Members) {
		slot = route.Leader
	}
	if err := s.askSender(r.Context(), source, route.Members[slot], batchDigest(wire)); err != nil {
		return refusal{http.StatusForbidden, fmt.Sprintf("the parcel is refused, since slot %d of group %d, at %s, does not vouch for it: %v",
			slot, source, route.Members[slot], err)}
	}
	return nil
}

// askSender waits for as long as the sender does.
func (s *server) askSender(ctx context.Context, source int, addr, digest string) error {
	ctx, cancel := context.WithTimeout(ctx, longestParcelTimeout)
	defer cancel()
	callee := adminapi.Callee{Group: source, Seated: true}
	response, err := s.parcelCaller.DoAt(ctx, callee, http.MethodPost, addr, adminapi.SendingPath+"?sha256="+digest, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply, err := bounded.ReadAtMost(response.Body, longestReceipt)
	var isSending bool
	switch code := response.StatusCode; {
	case err != nil:
		return err
	case code != http.StatusOK:
		return fmt.Errorf("it answers %s", response.Status)
	case json.Unmarshal(reply, &isSending) != nil || !isSending:
		return errors.New("it is sending no such batch")
	}
	return nil
}
