package proxy

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"example.com/muster/internal/serve/audit"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// The commands by which programs set up a connection, and learn what they are talking to.

const (
	// redisVersion is what programs are told, since they choose features by it.
	redisVersion  = "7.2.0"
	maxClientName = 256

	needPassword   = "NOAUTH Authentication required." // Redis's words, which some libraries look for
	wrongPassword  = "WRONGPASS that is not the proxy's own password, or not its user's name"
	noSuchDatabase = "ERR DB index is out of range: the proxy has only the databases that --db names"
	badName        = "ERR a client's name can have 256 bytes, and no spaces, line breaks or special characters"
)

// is looks at the length first, since a word may be a value of a megabyte.
func is(word []byte, name string) bool {
	return len(word) == len(name) && strings.EqualFold(string(word), name)
}

// logIn takes a name and a password. The name must be the default, or that of the user whose rights the proxy lends.
func (c *conn) logIn(name string, password []byte) bool {
	isKnown := name == "" || name == "default" || name == c.server.cfg.User
	if c.server.cfg.Password == "" {
		return isKnown
	}
	given, wanted := sha256.Sum256(password), sha256.Sum256([]byte(c.server.cfg.Password))
	right := subtle.ConstantTimeCompare(given[:], wanted[:]) == 1 && isKnown
	if !right {
		c.audit(audit.LoginFailed, "password")
	}
	if !c.authenticated.Load() && !c.awaitVerdict(right) {
		c.abort() // or it would be told that the password is wrong
		return false
	}
	if !right {
		return false
	}
	c.authenticated.Store(true)
	c.endLogin()
	return true
}

// endLogin is called when a connection has logged in, and when it has ended.
func (c *conn) endLogin() {
	if c.loginTimer == nil {
		return
	}
	c.loginTimer.Stop()
	c.server.mu.Lock()
	defer c.server.mu.Unlock()
	c.server.strangers.Remove(c.stranger)
}

// All connections together may give so many wrong passwords in a second, and as many at once.
const guessesPerSecond = 100

// guesses holds logins back, in the order of their coming, once there have been too many wrong ones.
// A right password waits too, since a guesser would otherwise take any delay for its answer.
type guesses struct {
	turn  *semaphore.Weighted
	wrong *rate.Limiter
	mu    sync.Mutex
	held  int // logins
}

func newGuesses() *guesses {
	return &guesses{turn: semaphore.NewWeighted(1), wrong: rate.NewLimiter(guessesPerSecond, guessesPerSecond)}
}

// awaitVerdict reports whether a login's turn has come in time.
func (c *conn) awaitVerdict(right bool) (came bool) {
	g := c.server.guesses
	g.mu.Lock()
	defer g.mu.Unlock()
	came = g.held == 0 && g.wrong.Tokens() >= 1
	if !came {
		g.held++
		g.mu.Unlock()
		c.holdUpStranger(func() { came = g.awaitTurn(c.whole, c.loginEnds, right) })
		g.mu.Lock()
		g.held--
	} else if !right {
		g.wrong.Reserve()
	}
	return came
}

func (g *guesses) awaitTurn(ctx context.Context, deadline time.Time, right bool) bool {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if g.turn.Acquire(ctx, 1) != nil {
		return false
	}
	defer g.turn.Release(1)
	select {
	case <-time.After(time.Duration((1 - g.wrong.Tokens()) * float64(time.Second) / guessesPerSecond)):
	case <-ctx.Done():
		return false
	}
	if !right {
		g.wrong.Reserve()
	}
	return true
}

func (c *conn) auth(args [][]byte) []byte {
	var name string
	if len(args) == 2 {
		name = string(args[0])
	}
	switch {
	case len(args) > 2:
		return failure("ERR syntax error")
	case !c.logIn(name, args[len(args)-1]):
		return failure(wrongPassword)
	}
	return ok
}

func isName(name []byte) bool {
	return len(name) <= maxClientName && !slices.ContainsFunc(name, func(b byte) bool { return b < '!' || b > '~' })
}

func (c *conn) hello(args [][]byte) []byte {
	resp3, name := c.resp3, c.name
	if len(args) > 0 {
		if !is(args[0], "2") && !is(args[0], "3") {
			return failure("NOPROTO the protocol's version must be 2 or 3")
		}
		resp3, args = is(args[0], "3"), args[1:]
	}
	for len(args) > 0 {
		switch {
		case len(args) >= 3 && is(args[0], "AUTH"):
			if !c.logIn(string(args[1]), args[2]) {
				return failure(wrongPassword)
			}
			args = args[3:]
		case len(args) >= 2 && is(args[0], "SETNAME"):
			if !isName(args[1]) {
				return failure(badName)
			}
			name, args = string(args[1]), args[2:]
		default:
			return failure("ERR syntax error")
		}
	}
	if !c.authenticated.Load() {
		return failure(needPassword)
	}
	c.resp3, c.name = resp3, name
	version := int64(2)
	if resp3 {
		version = 3
	}
	return pairs(resp3, bulk("server"), bulk("muster"), bulk("version"), bulk(redisVersion),
		bulk("proto"), integer(version), bulk("id"), integer(c.id), bulk("mode"), bulk("standalone"),
		bulk("role"), bulk("master"), bulk("modules"), array())
}

func (c *conn) quit([][]byte) []byte {
	c.stayForReplies()
	c.quitting = true
	return ok
}

var pong = []byte("+PONG\r\n")

func (c *conn) ping(args [][]byte) []byte {
	switch len(args) {
	case 0:
		return pong
	case 1:
		return bulk(args[0])
	}
	return failure("ERR wrong number of arguments for 'ping' command")
}

func (c *conn) selectDatabase(args [][]byte) []byte {
	number, exists := c.server.cfg.Databases.numbered(args[0])
	if !exists {
		return failure(noSuchDatabase)
	}
	c.database = number
	return ok
}

func (c *conn) client(args [][]byte) []byte {
	switch {
	case len(args) == 1 && is(args[0], "ID"):
		return integer(c.id)
	case len(args) == 1 && is(args[0], "GETNAME") && c.name != "":
		return bulk(c.name)
	case len(args) == 1 && is(args[0], "GETNAME") && c.resp3:
		return null3
	case len(args) == 1 && is(args[0], "GETNAME"):
		return null
	case len(args) == 2 && is(args[0], "SETNAME"):
		if !isName(args[1]) {
			return failure(badName)
		}
		c.name = string(args[1])
		return ok
	case len(args) == 1 && is(args[0], "UNORDERED"):
		c.leaveSequence()
		return ok
	case len(args) == 2 && is(args[0], "PRIORITY"):
		if err := c.priority.UnmarshalText(args[1]); err != nil {
			return failure("ERR " + err.Error())
		}
		return ok
	case len(args) == 3 && is(args[0], "SETINFO"),
		len(args) == 2 && (is(args[0], "NO-EVICT") || is(args[0], "NO-TOUCH")):
		return ok
	case is(args[0], "TRACKING"):
		return failure("ERR a client-side cache would give stale reads: turn it off (in rueidis, set DisableCache)")
	}
	return failure("ERR unknown subcommand " + string(resp.Quote(args[0])) + ", or a wrong number of arguments")
}

// info replies with the sections that are named, or with all of them. rtpengine starts only if it finds role:master.
func (c *conn) info(args [][]byte) []byte {
	var sections []string
	section := func(name string, fields ...string) {
		if len(args) == 0 || slices.ContainsFunc(args, func(word []byte) bool {
			return is(word, name) || is(word, "all") || is(word, "default") || is(word, "everything")
		}) {
			sections = append(sections, "# "+name+"\r\n"+strings.Join(fields, "\r\n")+"\r\n")
		}
	}
	section("Server", "redis_version:"+redisVersion, "server_name:muster", "redis_mode:standalone")
	section("Clients", fmt.Sprint("connected_clients:", c.server.connectionCount()))
	section("Persistence", "loading:0")
	section("Replication", "role:master", "connected_slaves:0")
	section("Cluster", "cluster_enabled:0")
	return bulk(strings.Join(sections, "\r\n"))
}

// config gives the settings that tools ask for, with the values nearest the truth.
func (c *conn) config(args [][]byte) []byte {
	if !is(args[0], "GET") {
		return failure("ERR the proxy has only CONFIG GET: its settings are flags")
	}
	var known [][]byte
	for _, setting := range [...][2]string{
		{"appendfsync", "always"}, {"appendonly", "yes"}, {"maxmemory-policy", "noeviction"}, {"save", ""},
	} {
		if slices.ContainsFunc(args[1:], func(pattern []byte) bool {
			return len(pattern) <= resp.MaxPattern && session.Glob(bytes.ToLower(pattern), []byte(setting[0]))
		}) {
			known = append(known, bulk(setting[0]), bulk(setting[1]))
		}
	}
	return pairs(c.resp3, known...)
}
