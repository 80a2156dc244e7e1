package client_test

import (
	"fmt"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
)

// Stored keys depend on these tags, so they must never change.
func ExampleHome_Tag() {
	east, _ := client.ParseHome("0-8191")
	west, _ := client.ParseHome("8192-16383")
	fmt.Println(east.Tag("imsi-001"), west.Tag("imsi-001"), east.Has("pdu:"+west.Tag("imsi-001")+":5"))
	// Output: {imsi-001#2} {imsi-001#0} false
}

func TestEveryNameHasATagOfItsOwnInAnyHome(t *testing.T) {
	for _, hashSlots := range []string{"0-16383", "0-8191", "16000-16383", "42"} {
		home, err := client.ParseHome(hashSlots)
		require.NoError(t, err)
		seen := map[string]bool{}
		for _, name := range []string{"", "}", "%7D", "{", "a}b", "a", "a#", "a#0", "10.0.0.1", "\xff\x00"} {
			tag := home.Tag(name)
			if !home.Has(tag) || !home.Has("ip:"+tag+":{5}") || seen[tag] {
				t.Errorf("%q has the tag %q in %s", name, tag, hashSlots)
			}
			seen[tag] = true
		}
	}
	for _, bad := range []string{"", "-1", "5-4", "0-16384", "east"} {
		if _, err := client.ParseHome(bad); err == nil {
			t.Errorf("%q is taken for a home", bad)
		}
	}
}

func BenchmarkHomeTag(b *testing.B) {
	for _, hashSlots := range []string{"0-8191", "0-255", "42"} {
		home, _ := client.ParseHome(hashSlots)
		b.Run(hashSlots, func(b *testing.B) {
			for n := 0; b.Loop(); n++ {
				home.Tag(fmt.Sprint("imsi-00101", n))
			}
		})
	}
}
