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
