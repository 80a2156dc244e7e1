package server

import (
	"slices"
	"time"
)

// keySpread is how long the second step of a change of hints.key may take to reach every host.
const keySpread = time.Minute

// useTicketKeys issues alias tokens with hints.key. One group issues a token and another checks it, so while
// that key changes it accepts both the old and the new, for as long as a client may be repeating a write.
func (s *server) useTicketKeys() {
	l := s.credentials.Layout()
	keys := [][]byte{l.HintKey}
	age, limit := time.Since(l.ChangingSince), keySpread+s.cfg.Fleet.IDWindow()
	if age.Abs() < limit {
		keys = slices.Concat(keys, l.ChangingKeys)
		time.AfterFunc(limit-age, func() { s.loop.Post(s.useTicketKeys) })
	}
	s.clients.UseTicketKeys(keys...)
}
