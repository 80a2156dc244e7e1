package udsf

import (
	"fmt"
	"net/http"
	"strings"
)

// admit reports whether a request has a credential, whatever that allows. If not, it has replied.
func (g *Gateway) admit(w http.ResponseWriter, r *http.Request) bool {
	err := g.Tokens.Check(r.Header.Get("Authorization"))
	if err != nil {
		service := "nudsf-dr"
		if strings.HasPrefix(r.URL.Path, "/nudsf-timer/") {
			service = "nudsf-timer"
		}
		g.challenge(w, service)
		g.refuse(w, problemOf(err))
	}
	return err == nil
}

// authorize returns a problem unless a request's token allows an operation.
func (g *Gateway) authorize(w http.ResponseWriter, r *http.Request, op operation) error {
	if g.Tokens == nil {
		return nil
	}
	scopes := []string{op.scope}
	err := g.Tokens.Check(r.Header.Get("Authorization"), scopes...)
	if err != nil {
		g.challenge(w, scopes...)
	}
	return err
}

func (g *Gateway) challenge(w http.ResponseWriter, scopes ...string) {
	w.Header().Set("WWW-Authenticate", fmt.Sprintf("Bearer realm=%q, scope=%q", g.Root, strings.Join(scopes, " ")))
}
