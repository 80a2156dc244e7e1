package frontend

import (
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// keepActive keeps a consumer of expiry events active, by logging an acknowledgement of no events.
// If it is lost, the next read repeats it.
func (s *Service) keepActive(consumer []byte) {
	request := &voter.Request{Client: noClient{}}
	request.Add(&session.Op{Kind: session.Acknowledge, Key: consumer, Fence: session.AnyAnchor, TTL: resp.ActiveFor})
	s.cfg.Backend.Submit(request)
}

// noClient ignores the outcome of a request.
type noClient struct{}

func (noClient) Answer(*session.Result)              {}
func (noClient) Done(*voter.Request, *voter.Refusal) {}
