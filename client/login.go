package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"time"
)

// A voter allows only so many failed logins, among all its clients. So once it has refused a
// password, the client does not show it that one again for a time, which doubles within these bounds.
// Other voters are still asked, since they may have heard of a user that this one has not.
const firstLoginPause, longestLoginPause = 250 * time.Millisecond, 30 * time.Second

// A login is one voter, and what the client shows it.
type login struct{ addr, username, password string }

// refusedLogins remembers the logins that have lately been refused.
type refusedLogins struct {
	mu   sync.Mutex
	last map[login]refusedLogin
	// newest is the login that was refused last.
	newest login
}

type refusedLogin struct {
	err          error
	pause, until time.Duration
}

// loginFor returns what to show a voter, or the voter's refusal if it is too soon to try that again.
func (c *Client) loginFor(ctx context.Context, addr string) (l login, err error) {
	l = login{addr, c.options.Username, c.options.Password}
	if c.options.Credentials != nil {
		l.username, l.password, err = c.options.Credentials(ctx)
		if err != nil {
			return l, fmt.Errorf("Options.Credentials: %w", err)
		}
	}
	c.refused.mu.Lock()
	defer c.refused.mu.Unlock()
	if last := c.refused.last[l]; clock() < last.until {
		return l, last.err
	}
	return l, nil
}

func (c *Client) noteRefusal(l login, err error) {
	c.log(slog.LevelError, "a voter refuses the login", "user", l.username, "error", err)
	r, now := &c.refused, clock()
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.last, func(_ login, old refusedLogin) bool { return now > old.until+2*longestLoginPause })
	pause := min(max(2*r.last[l].pause, firstLoginPause), longestLoginPause)
	r.last[l], r.newest = refusedLogin{err, pause, now + pause/2 + rand.N(pause/2)}, l
}

// byMost reports whether most of some voters have refused the newest login, or none is known. One refusal
// proves little: it may come from a host that has been removed, and so never hears of new passwords.
func (r *refusedLogins) byMost(voters []string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	refusals := 0
	for _, addr := range voters {
		if r.last[login{addr, r.newest.username, r.newest.password}].err != nil {
			refusals++
		}
	}
	return len(voters) == 0 || 2*refusals > len(voters)
}

// badLogin returns the reply with which a voter refused a login, if that is what an error is about.
func badLogin(err error) (reply errorReply, is bool) {
	reply, _ = errors.AsType[errorReply](err)
	return reply, firstWord(reply) == "NOAUTH" || firstWord(reply) == "WRONGPASS"
}
