package frontend

import (
	"cmp"
	"crypto/tls"
	"strings"
	"time"

	"example.com/muster/internal/config/password"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/serve/audit"
	"example.com/muster/internal/serve/frontend/resp"
)

const (
	needPassword  = resp.Failure("NOAUTH send AUTH or HELLO with a user's name and password")
	wrongPassword = resp.Failure("WRONGPASS there is no user with that name and password")
	usersInDoubt  = resp.Failure("CLUSTERDOWN this voter reaches the HTTP ports of no majority of its group, so it cannot tell whether that user has been removed: try another")
	limitsChanged = resp.Failure("NOPERM the transaction was discarded, because its user's role or prefixes have changed")
)

// A login is who a connection is.
type login struct {
	// user is nil until the connection has authenticated. It is from Service.users.
	user *users.User
	// password is the hash of the one that it gave.
	password users.Hash
	// prefixes are the user's, in the form that ops take.
	prefixes [][]byte
	// sweepsFor is the group whose key it has proved to hold, if any. See sweeper.go.
	sweepsFor *int
	// repairs means that it has sent CLIENT REPAIR. See recoveries.go.
	repairs bool

	// mustLogIn is false if it may be the default user with no password.
	mustLogIn bool
	// mayBeDefault means that it needs no password, but came when the default user had no room. It may yet name another, as a sweeper does.
	mayBeDefault bool

	// These bound a connection that has not authenticated. Even an empty command counts.
	opened             time.Duration
	commandsBeforeAuth int
}

func (l *login) authenticated() bool { return l.user != nil }

func (l *login) userName() string {
	if !l.authenticated() {
		return nobody
	}
	return l.user.Name
}

func (l *login) become(u *users.User) {
	l.user, l.prefixes = u, nil
	for _, prefix := range u.Prefixes {
		l.prefixes = append(l.prefixes, []byte(prefix))
	}
}

func (c *Conn) auth(call *resp.Call) {
	var name []byte
	if len(call.Args) > 2 {
		call.Misuse("wrong number of arguments")
	} else if len(call.Args) == 2 {
		name = call.Word()
	}
	c.logIn(name, call)
	c.replyOK(call)
}

// logIn consumes a password. As in Redis, a wrong one leaves the connection as it was.
func (c *Conn) logIn(name []byte, call *resp.Call) {
	s, sent := c.service, string(call.Word())
	if call.Failure != "" {
		return
	}
	inDoubt := c.doubtsUser(string(name)) // first, since a doubt ends after the users have changed
	u, password := s.latestUsers().LogIn(string(name), sent, c.tlsState(), !c.mustLogIn)
	if inDoubt {
		call.Fail(usersInDoubt)
		c.ending = true // or the commands behind this one would get NOAUTH, which clients take to be final
		return
	}
	if u == nil {
		call.Fail(wrongPassword)
		c.audit(audit.LoginFailed, s.users.KnownName(string(name)), "password")
		return
	}
	c.logInAs(u, password, call.Fail)
}

func (s *Service) doubtsUsers() bool { return s.cfg.DoubtsUsers != nil && s.cfg.DoubtsUsers() }

// doubtsUser reports whether a login under this name rests on a list of users that may be old.
func (c *Conn) doubtsUser(name string) bool {
	needsNoPassword := !c.mustLogIn && cmp.Or(name, users.Default) == users.Default
	return c.service.doubtsUsers() && !needsNoPassword && !strings.HasPrefix(name, users.ReservedPrefix)
}

// logInAtOnce is for a new connection, which needs no AUTH if it has shown a user's certificate, or no password is needed.
func (c *Conn) logInAtOnce() {
	s := c.service
	var u *users.User
	key, shown := password.Shown(c.tlsState())
	if shown && s.doubtsUsers() {
		c.hangUp(usersInDoubt)
		c.settle()
		return
	} else if shown {
		u = s.latestUsers().Holder(key)
	} else if !c.mustLogIn && s.hasRoomFor(users.Default) {
		u = s.users.Find(users.Default)
	} else {
		c.mayBeDefault = !c.mustLogIn
	}
	if u != nil {
		c.logInAs(u, key, c.hangUp)
	} else if shown {
		c.audit(audit.LoginFailed, "", "certificate")
	}
	if c.ending {
		c.settle()
	}
}

// logInLate is for a command that finds mayBeDefault set. It reports false if the connection has been refused.
func (c *Conn) logInLate(cmd *command) bool {
	if !c.authenticated() && (cmd == nil || cmd.Name != "AUTH") {
		c.logInAs(c.service.users.Find(users.Default), users.Hash{}, c.hangUp)
	}
	return !c.ending
}

// latestUsers rereads the users, so that a new one can log in at once. But connections
// are closed only between turns, and so never in the middle of their own command.
func (s *Service) latestUsers() *users.Table {
	if home, latest := s.visit(), s.cfg.Users(); latest != home.users {
		home.users, home.usersChanged = latest, true
		s.ringHome()
	}
	s.adoptUsers()
	return s.users
}

// adoptUsers gives a porter the home's users, which are never older than its own.
func (s *Service) adoptUsers() {
	if latest := s.visit().users; latest != s.users {
		s.users, s.usersChanged = latest, true
	}
}

// logInAs calls refuse if there is no room for another of the user's connections.
func (c *Conn) logInAs(u *users.User, password users.Hash, refuse func(resp.Failure)) {
	c.become(u)
	c.password = password
	c.wire.Trust()
	admitted := c.service.admit(c)
	if !admitted {
		refuse(TooManyClients)
	}
}

// tlsState is nil without TLS.
func (c *Conn) tlsState() *tls.ConnectionState {
	if secure, ok := c.wire.(interface{ TLS() *tls.ConnectionState }); ok {
		return secure.TLS()
	}
	return nil
}

func (c *Conn) acl(call *resp.Call) {
	if !call.Option("WHOAMI") {
		call.Misuse("users are listed and changed with `muster user`")
	} else if call.Ended() {
		c.reply().Text(c.user.Name)
	}
}

// UseTicketKeys sets the secrets of alias tokens, which all of a fleet's voters share. The first issues
// them, and any verifies them. Call it before the first client is accepted.
func (s *Service) UseTicketKeys(keys ...[]byte) {
	s.codec.UseTicketKeys(keys...)
	s.announce(&credentials{ticketKeys: keys})
}

// RereadUsers makes the latest users apply to the connections that are open.
func (s *Service) RereadUsers() {
	s.users = s.cfg.Users()
	s.applyUsers()
}

// applyUsers gives each connection its user's new limits, or closes it if its user or its
// password is gone. What the voter has already been given runs its course.
func (s *Service) applyUsers() {
	s.usersChanged = false
	if !s.isPorter() {
		s.announce(new(*s.credentials))
	}
	for c := range s.conns {
		c.applyUsers()
	}
}

func (c *Conn) applyUsers() {
	s := c.service
	if !c.authenticated() || c.user.Name == users.Default && !c.mustLogIn {
		return
	}
	u := s.users.Find(c.user.Name)
	if u == nil || !u.Accepts(c.password) {
		s.cfg.Log.Info("closed a connection whose user or password has been removed", "client", c.wire.RemoteAddr(), "user", c.user.Name)
		c.abort()
		return
	}
	if !u.SameLimits(c.user) {
		c.transaction.abort(limitsChanged)
	}
	c.become(u)
}
