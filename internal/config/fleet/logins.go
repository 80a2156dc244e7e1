package fleet

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"os"

	"example.com/muster/internal/config/password"
	"example.com/muster/internal/config/users"
)

// Muster's own parts log in as built-in users, so that none needs a client's password.
// Each password is derived from a key that its holder has anyway, so there is no more
// to store or rotate. None of these users but repairUser can read or write a session.
const (
	// voterUser is any voter at any other. Its key is hints.key.
	voterUser = users.ReservedPrefix + "voter"
	// sweeperUser is a voter in its own group. Its key is the group's.
	sweeperUser = users.Sweeper
	// metricsUser is the Prometheus of the Kubernetes manifests. Its key is hints.key.
	metricsUser = users.ReservedPrefix + "metrics"
	// operatorUser's password is a signature by operator.key, so voters cannot derive it.
	operatorUser = users.ReservedPrefix + "operator"
	// repairUser mends aliases after a recovery. It has no password that a voter could use again,
	// and signs its TLS connection with operator.key, which can back up and restore every session anyway.
	repairUser = users.ReservedPrefix + "repair"
)

// A Login is what a client sends in AUTH, or as HTTP Basic.
type Login struct{ User, Password string }

func derivedLogin(user string, key []byte) Login {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte("muster login: " + user))
	return Login{user, hex.EncodeToString(mac.Sum(nil))}
}

// VoterLogin is for this voter's requests to other groups.
func (cr *Credentials) VoterLogin() Login { return derivedLogin(voterUser, cr.HintKey()) }

// SweeperLogin is for this voter's commands to its own group.
func (cr *Credentials) SweeperLogin() Login { return derivedLogin(sweeperUser, cr.GroupKey().Seed()) }

func (cr *Credentials) builtInUsers() []*users.User {
	user := func(l Login, rights users.Rights) *users.User {
		return users.BuiltIn(l.User, users.Connect|rights, users.HashOf(l.Password))
	}
	var operators []users.Hash
	for _, key := range cr.users.operators {
		operators = append(operators, users.Hash(key))
	}
	builtIn := []*users.User{
		users.BuiltIn(repairUser, users.Connect|users.Read|users.Write|users.Unlisted, operators...),
		user(cr.VoterLogin(), users.CheckAliases|users.Deliver|users.Observe),
		user(derivedLogin(metricsUser, cr.HintKey()), users.Observe),
	}
	if cr.GroupKey() != nil {
		builtIn = append(builtIn, user(cr.SweeperLogin(), users.CheckAliases|users.SweepAliases))
	}
	return builtIn
}

// RepairLogin is for a repair of aliases from a folder that lacks the default user's password, as in the
// operator's pod. It works only in this process, and over TLS.
func (c *Config) RepairLogin() (Login, error) {
	key, err := c.OperatorKey()
	if err != nil {
		return Login{}, err
	}
	return Login{repairUser, password.StandIn(key)}, nil
}

// MetricsLogin can read status and metrics, and nothing else.
func (c *Config) MetricsLogin() (Login, error) {
	key, err := readParsed(c.path(hintKeyPath), parseKey)
	return derivedLogin(metricsUser, key), err
}

// The variables of the environment that say who runs a command.
const (
	userVariable     = "MUSTER_USER"
	passwordVariable = "MUSTER_PASSWORD"
)

// Login returns the login for a command's HTTP requests: that of the environment, or
// else the best that the folder allows. Every voter that is asked sees it. So the default user's password comes last.
func (c *Config) Login() (Login, error) {
	if password := os.Getenv(passwordVariable); password != "" {
		return Login{cmp.Or(os.Getenv(userVariable), users.Default), password}, nil
	}
	if key, err := c.OperatorKey(); err == nil {
		return Login{operatorUser, hex.EncodeToString(ed25519.Sign(key, c.operatorLoginText()))}, nil
	}
	if login, err := c.MetricsLogin(); err == nil {
		return login, nil
	}
	password, _ := c.Password() // without one, the voters will say what they need
	return Login{users.Default, password}, nil
}

// LogsInAsOperator reports whether [Config.Login] is the operator's.
func (c *Config) LogsInAsOperator() bool {
	login, _ := c.Login()
	return login.User == operatorUser
}

func (c *Config) operatorLoginText() []byte {
	return []byte("muster login: " + operatorUser + " " + c.Name)
}

// Authenticate returns the user that an HTTP request's login proves, or nil.
// open says that the voter needs no password.
func (cr *Credentials) Authenticate(l Login, open bool) *users.User {
	return cr.AuthenticateOn(nil, l, open)
}

// AuthenticateOn is Authenticate for a connection that may have TLS, and so a proof in place of the password.
func (cr *Credentials) AuthenticateOn(state *tls.ConnectionState, l Login, open bool) *users.User {
	if l.User != operatorUser {
		u, _ := cr.Users().LogIn(l.User, l.Password, state, open)
		return u
	}
	signature, _ := hex.DecodeString(l.Password)
	if !cr.signedByOperator(cr.fleet.operatorLoginText(), signature) {
		return nil
	}
	return users.BuiltIn(operatorUser, users.Observe|users.Operate)
}
