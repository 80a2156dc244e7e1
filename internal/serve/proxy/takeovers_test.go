package proxy

import (
	"strings"
	"testing"
)

func TestAConsumerDoesNotWaitForATakeOverWhoseProgramHasHungUp(t *testing.T) {
	for _, write := range []string{"OWNER.FENCE - old", "SESSION.TAKEOVER old new"} {
		playAlone(t, func(s *stage) {
			s.offer()
			gone, reader := s.connect(), s.connect()
			gone.send(write)
			gone.hangUp()
			reader.send("EVENTS.ACK - c " + reader.borrow())
			s.answer("EVENTS.ACK", "+OK")
			reader.expect("+OK")
			s.answer(strings.Fields(write)[0], "+OK")
		})
	}
}

func TestAConsumerWaitsForASubscriptionBehindAnotherWriteThatGoesEverywhere(t *testing.T) {
	playAlone(t, func(s *stage) {
		s.offer()
		gone, reader := s.connect(), s.connect()
		gone.send("OWNER.UNFENCE - old", "EVENTS.SUBSCRIBE - c")
		gone.hangUp()
		reader.send("EVENTS.READ - c")
		s.answer("OWNER.UNFENCE", "+OK")
		reader.expect("nothing")
		s.answer("EVENTS.SUBSCRIBE", "+OK")
		reader.expect("*3...")
	})
}
