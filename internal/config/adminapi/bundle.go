package adminapi

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
)

// SendAsFolder sends a connection's only request, with the proof of a folder's keys. A host that has never joined gives its name.
func SendAsFolder(conn *tls.Conn, request *http.Request, folder *fleet.Config, host string) (*http.Response, error) {
	binding, err := Binding(conn.ConnectionState())
	if err != nil {
		return nil, err
	}
	request.Header.Set(LoginHeader, folder.BundleLogin(host, binding))
	dial := func(context.Context, string, string) (net.Conn, error) { return conn, nil }
	return (&http.Transport{DialTLSContext: dial, DisableKeepAlives: true}).RoundTrip(request)
}

// HasBundle reports whether the voter with this client address says that its bundle has this ID. It uses no TLS.
func HasBundle(ctx context.Context, names *resolver.Resolver, addr, id string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+fleet.HTTPAddr(addr)+BundleIsPath+id, nil)
	if err != nil {
		return false
	}
	response, err := (&http.Transport{DialContext: names.DialContext, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}
