package server

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"example.com/muster/internal/store/session"
)

// keySpread is how long a new hints.key has to reach every host before this voter issues alias tokens with it.
const keySpread = 30 * time.Second

// ticketKeys are the values of hints.key whose alias tokens are accepted. The first is the one that issues them.
// One group issues a token and another checks it, so a change of key takes three steps. They belong to the loop.
type ticketKeys [][]byte

// followTicketKey accepts a new key at once, and issues with it after keySpread. It goes on accepting the
// key before it for as long as a client may repeat a write.
func (s *server) followTicketKey(key []byte) {
	without := func(dropped []byte) ticketKeys {
		return slices.DeleteFunc(slices.Clone(s.ticketKeys), func(k []byte) bool { return bytes.Equal(k, dropped) })
	}
	use := func(keys ticketKeys) {
		s.ticketKeys = keys
		s.clients.UseTicketKeys(keys...)
	}
	after := func(d time.Duration, step func()) { time.AfterFunc(d, func() { s.loop.Post(step) }) }

	if len(without(key)) < len(s.ticketKeys) {
		return
	}
	use(append(s.ticketKeys, key))
	after(keySpread, func() {
		old := s.ticketKeys[0]
		use(slices.Insert(without(key), 0, key))
		after(keySpread+s.idWindow(), func() { use(without(old)) })
	})
}

func (s *server) idWindow() time.Duration {
	return cmp.Or(s.cfg.Fleet.IDWindow(), session.DefaultIDWindow)
}
