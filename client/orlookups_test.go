//go:build full

package client_test

import (
	"testing"

	"example.com/muster/client"
)

// Each lookup may truly be empty at the instant at which it is read, while a session passes from one to the other.
func TestAnOrOfLookupsFindsASessionThatPassesBetweenThem(t *testing.T) {
	name, key := unique("guti"), unique("ue")
	empty := func(func() error) error { return wholeReply("*0\r\n") }
	sessions := scripted(t, &script{command: "lookup.keys", mishaps: []mishap{empty}, endless: true})
	must(sessions.Create(t.Context(), key, "amf", nil, client.LookupTag(name, "old")))
	either := client.Filter{Where: client.Or(client.ByLookupOnly(name, "old"), client.ByLookupOnly(name, "new"))}
	if found, err := sessions.Find(t.Context(), either, 0); len(found) != 1 {
		t.Errorf("it found %v: %v", found, err)
	}
}
