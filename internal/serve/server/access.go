package server

import (
	"context"
	"net/http"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/serve/audit"
)

// needs has the right that each of these patterns needs. Any other needs users.Operate.
var needs = map[string]users.Rights{
	"GET " + adminapi.MetricsPath:             users.Observe,
	"GET " + adminapi.StatusPath:              users.Observe,
	"GET " + adminapi.MembersPath + "{group}": users.Observe,
	"GET " + adminapi.TargetsPath:             users.Observe,
	"GET " + adminapi.MapPath:                 users.Observe,
	"GET " + adminapi.TopPath:                 users.Observe,
	"GET " + adminapi.ConsumersPath:           users.Observe,
	"POST " + adminapi.SendingPath:            users.Deliver,
	"POST " + adminapi.ParcelPath:             users.Deliver,
}

// guard demands TLS and a password wherever clients need them, and a user with the right to ask.
func (s *server) guard(private *http.ServeMux) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, pattern := private.Handler(r)
		needed, listed := needs[pattern]
		if !listed {
			needed = users.Operate
		}
		switch user := userOf(r); {
		case s.lacksTLS(r):
			http.Error(w, "this voter needs TLS: use https, and trust credentials/ca.pem from the fleet's folder",
				http.StatusForbidden)
		case callerOf(r).inDoubt:
			http.Error(w, "this voter has yet to hear from a majority of its group, so it cannot tell whether that user has been removed: "+
				"run `muster status` in the operator's folder, or a host's", http.StatusServiceUnavailable)
		case user == nil:
			auditRefusal(r, pattern)
			w.Header().Set("WWW-Authenticate", `Basic realm="muster"`)
			http.Error(w, "this voter needs a user's name and password, as HTTP Basic: "+
				"`muster user add NAME --role monitor` makes a user for status and metrics, "+
				"and muster's commands take one from MUSTER_USER and MUSTER_PASSWORD, "+
				"but over TLS only a password that begins with MUSTER", http.StatusUnauthorized)
		case !user.May(needed):
			auditRefusal(r, pattern)
			http.Error(w, "the user "+user.Name+" may not ask for this: status and metrics need the role monitor, "+
				"and orders need the operator's folder", http.StatusForbidden)
		default:
			private.ServeHTTP(w, r)
		}
	})
}

func (s *server) lacksTLS(r *http.Request) bool { return s.needTLS && r.TLS == nil }

func (s *server) mayObserve(r *http.Request) bool {
	user := userOf(r)
	return !s.lacksTLS(r) && user != nil && user.May(users.Observe)
}

// checkMayReadNames guards the names of keys and consumers. The operator's login is not enough, since every voter that it is sent to could use it again.
func (s *server) checkMayReadNames(r *http.Request) error {
	user := userOf(r)
	if _, signer := s.signedDigest(r); signer != nil || user.May(users.Read) && !user.Limited() {
		return nil
	}
	return refusal{http.StatusForbidden, "the user " + user.Name + " may not see the names of keys or consumers: use the operator's folder"}
}

// A caller is whoever sent a request.
type caller struct {
	user    *users.User // nil if the login is wrong or missing
	claimed string      // the user that a wrong one named, if there is such a user
	inDoubt bool        // the login was not tried, since the users may be old
	audit   *audit.Log
}

type callerKey struct{}

// authenticate returns the request with its user attached. Every request is
// judged afresh, so a connection that is kept open outlives no user.
func (s *server) authenticate(r *http.Request) *http.Request {
	name, password, _ := r.BasicAuth()
	c := caller{inDoubt: s.doubtsLogin(r), audit: s.audit}
	if !c.inDoubt {
		c.user = s.credentials.AuthenticateOn(r.TLS, fleet.Login{User: name, Password: password}, !connOf(r).mustLogIn)
	}
	if c.user == nil && password != "" {
		c.claimed = s.credentials.Users().KnownName(name)
	}
	return r.WithContext(context.WithValue(r.Context(), callerKey{}, c))
}

func callerOf(r *http.Request) caller { return r.Context().Value(callerKey{}).(caller) }

func userOf(r *http.Request) *users.User { return callerOf(r).user }

// usersPoll is how long a change of users, or the revocation of a host, may take to reach open connections.
// A voter with no clients, in a group that writes nothing, looks only when its gossip wakes, every few seconds.
const usersPoll = time.Second

func (s *server) followUsers(ctx context.Context) {
	for tick := time.Tick(usersPoll); ; {
		select {
		case <-s.active:
		case <-ctx.Done():
			return
		}
		<-tick
		s.rereadUsers()
		s.rereadRevocations()
	}
}

// rereadUsers reads files, so it does not run on the loop. Whatever is
// posted to the loop after it has returned finds any change applied.
func (s *server) rereadUsers() {
	s.usersMu.Lock()
	defer s.usersMu.Unlock()
	if latest := s.credentials.Users(); latest != s.usersPosted && !s.isWitness() {
		s.usersPosted = latest
		s.loop.Post(s.clients.RereadUsers)
	}
}

func (s *server) rereadRevocations() {
	s.usersMu.Lock()
	defer s.usersMu.Unlock()
	if revoked := s.revocations.Reread(s.credentials); revoked != nil {
		s.loop.Post(func() {
			s.peers.Revoke(revoked)
			s.across.Revoke(revoked)
		})
	}
}
