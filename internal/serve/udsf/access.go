package udsf

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"example.com/muster/internal/serve/audit"
	"example.com/muster/internal/serve/udsf/sbi"
)

// admit reports whether a request has a credential, whatever that allows. If not, it has replied.
func (g *Gateway) admit(w http.ResponseWriter, r *http.Request) bool {
	credential, err := "certificate", g.checkCertificate(w, r)
	if err == nil {
		credential, err = "token", g.checkToken(w, r)
	}
	if err != nil {
		g.auditProblem(audit.LoginFailed, r, err, credential)
		g.refuse(w, problemOf(err))
	}
	return err == nil
}

// authorize returns a problem unless a request's token allows an operation. To ask for what a write replaces is also to read it.
func (g *Gateway) authorize(w http.ResponseWriter, r *http.Request, op operation) error {
	if g.Tokens == nil {
		return nil
	}
	scopes := []string{op.scope}
	if previous, _ := strconv.ParseBool(r.URL.Query().Get("get-previous")); previous {
		scopes = append(scopes, op.scope[:strings.LastIndex(op.scope, ":")]+":read")
	}
	err := g.checkToken(w, r, scopes...)
	if err != nil {
		g.auditProblem(audit.Refused, r, err, op.name)
	}
	return err
}

// auditProblem names a caller by the subject of its token, or else of its certificate, if that has been verified.
func (g *Gateway) auditProblem(kind audit.Kind, r *http.Request, err error, what string) {
	if problemOf(err).Status == http.StatusServiceUnavailable {
		return // it is no fault of the caller's
	}
	var who string
	if kind == audit.Refused {
		if tokens, err := g.Tokens(); err == nil {
			who = tokens.Subject(r.Header.Get("Authorization"))
		}
	}
	if who == "" && r.TLS != nil && len(r.TLS.VerifiedChains) > 0 {
		who = r.TLS.VerifiedChains[0][0].Subject.String()
	}
	g.audit.Add(audit.Event{Kind: kind, Who: who, From: r.RemoteAddr, What: what})
}

func (g *Gateway) auditHandshake(from string) {
	g.audit.Add(audit.Event{Kind: audit.LoginFailed, From: from, What: "certificate"})
}

// checkCertificate keeps an open connection from outliving its certificate, or that one's authority.
func (g *Gateway) checkCertificate(w http.ResponseWriter, r *http.Request) error {
	if g.Authorities == nil {
		return nil
	}
	authorities, err := g.Authorities()
	if err != nil {
		return g.cannotCheck(err)
	}
	if !slices.ContainsFunc(r.TLS.VerifiedChains, authorities.StillVouchFor) {
		w.Header().Set("Connection", "close")
		return sbi.Problemf(http.StatusForbidden, "", "this connection's certificate has expired, or its authority is trusted no more")
	}
	return nil
}

func (g *Gateway) checkToken(w http.ResponseWriter, r *http.Request, scopes ...string) error {
	if g.Tokens == nil {
		return nil
	}
	tokens, err := g.Tokens()
	if err != nil {
		return g.cannotCheck(err)
	}
	err = tokens.Check(r.Header.Get("Authorization"), scopes...)
	if err != nil {
		service := "nudsf-dr"
		if strings.HasPrefix(r.URL.Path, "/nudsf-timer/") {
			service = "nudsf-timer"
		}
		needed := strings.Join(append([]string{service}, scopes...), " ")
		w.Header().Set("WWW-Authenticate", fmt.Sprintf("Bearer realm=%q, scope=%q", g.Root, needed))
	}
	return err
}

func (g *Gateway) cannotCheck(err error) error {
	g.warn("refusing every caller, since it is not known whom to trust", "error", err)
	return sbi.Problemf(http.StatusServiceUnavailable, "", "the gateway cannot check credentials, and nothing was changed")
}
