package server

import (
	"net/netip"
	"strings"
	"testing"
)

func TestOfANamesAddressesAVoterListensOnItsOwn(t *testing.T) {
	// 192.0.2.0/24 and 2001:db8::/32 are for documentation, and no machine's.
	for list, want := range map[string]string{
		"192.0.2.7 127.0.0.1":   "127.0.0.1",
		"::1 ::ffff:127.0.0.1":  "127.0.0.1",
		"2001:db8::7 192.0.2.7": "192.0.2.7",
	} {
		var ips []netip.Addr
		for ip := range strings.FieldsSeq(list) {
			ips = append(ips, netip.MustParseAddr(ip))
		}
		if got := chooseIP(ips); got.String() != want {
			t.Errorf("of %s it chose %s, want %s", list, got, want)
		}
	}
}
