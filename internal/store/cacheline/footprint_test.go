package cacheline

import (
	"crypto/tls"
	"net/http/httptest"
	"testing"
)

// A release of Go that renamed those fields would otherwise only make the client slower.
func TestAFootprintFindsTheKeysOfATLSConnection(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	conn, err := tls.Dial("tcp", server.Listener.Addr().String(), &tls.Config{InsecureSkipVerify: true})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	var f Footprint
	f.AddTLS(conn)
	f.Add(conn, "no", "such")
	f.Add(conn, "isClient", "field")
	f.Add(nil)
	if f.count != 6 {
		t.Errorf("it has %d objects", f.count)
	}
	for range len(f.spans) {
		f.Add(new(int))
	}
	f.Prefetch()
}
