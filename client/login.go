package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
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
	// outweighed means that some voter has accepted the same user and password since.
	outweighed bool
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
	r.last[l], r.newest = refusedLogin{err: err, pause: pause, until: now + pause/2 + rand.N(pause/2)}, l
}

// noteAcceptance keeps earlier refusals of a password from counting. They may date from before the voters had it.
func (c *Client) noteAcceptance(l login) {
	r := &c.refused
	r.mu.Lock()
	defer r.mu.Unlock()
	for other, refusal := range r.last {
		if other.sameUserAndPassword(l) {
			refusal.outweighed = true
			r.last[other] = refusal
		}
	}
}

func (l login) sameUserAndPassword(other login) bool {
	return l.username == other.username && l.password == other.password
}

// majority is that of a group's five voters.
const majority = 3

// byMost reports whether most of a group's voters have refused the newest login. One refusal proves little:
// it may come from a host that has been removed, and so never hears of new passwords. In a large fleet a
// client learns a group's voters only by logging in, so until then the refusals of any voters count.
func (r *refusedLogins) byMost(voters []string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	refusals := 0
	for l, refusal := range r.last {
		if l.sameUserAndPassword(r.newest) && !refusal.outweighed && (len(voters) < majority || slices.Contains(voters, l.addr)) {
			refusals++
		}
	}
	return refusals >= majority
}

// badLogin returns the reply with which a voter refused a login, if that is what an error is about.
func badLogin(err error) (reply errorReply, is bool) {
	reply, _ = errors.AsType[errorReply](err)
	return reply, firstWord(reply) == "NOAUTH" || firstWord(reply) == "WRONGPASS"
}
