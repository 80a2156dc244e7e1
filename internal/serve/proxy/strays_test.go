package proxy

import (
	"testing"

	"example.com/muster/client"
)

func TestAPoolOfAddressesIsCreatedOnlyAfterItsRangeIsChecked(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("POOL.CREATE ips 10.0.0.1 10.0.0.9")
		s.fail("check ips", client.ErrRejected)
		p.expect("-ERR...")
		p.send("POOL.CREATE ips 10.0.0.1 10.0.0.9")
		s.answer("check ips", "+OK")
		s.answer("once POOL.CREATE ips 10.0.0.1 10.0.0.9", "+OK")
		p.expect("+OK")
	})
}

func TestATransactionCannotCreateAPoolOfAddresses(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("MULTI", "POOL.CREATE ids 1 9", "POOL.CREATE {ids}ips 10.0.0.1 10.0.0.9", "EXEC")
		p.expect("+OK", "+QUEUED", "-ERR...", "-EXECABORT...")
		s.expectCalls()
	})
}

func TestARangeIsCheckedAfterTheWritesOfAProgramThatHasHungUp(t *testing.T) {
	playAlone(t, func(s *stage) {
		gone := s.connect()
		gone.send("DEL old")
		gone.hangUp()
		s.connect().send("POOL.CREATE ips 10.0.0.1 10.0.0.9")
		s.expectCalls("once DEL old")
		s.answer("once DEL old", ":1")
		s.fail("check ips", client.ErrRejected)
	})
}
