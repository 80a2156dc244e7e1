// Package aliases restores the invariant of session/alias.go after a recovery that may have lost writes.
//
// An alias and its session are in two groups, and either may have gone back. The alias's group can lose the
// reservation of a live session. The session's group can bring back a session whose alias has passed to another.
// And either can forget what made a token void, while a client still has that token.
//
// The repair takes only the protocol's own steps, as a client that closed groups let in (session/recoveries.go).
// So it may run beside any load, be stopped at any point, and be repeated. It may also run beside another repair: see contest.go.
package aliases

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/muster/client"
	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/udsfnames"
	"example.com/muster/internal/store/keyspace"
)

// atOnce is how many aliases are dealt with at a time.
const atOnce = 512

// A Repair is for some hash slots.
type Repair struct {
	Client *client.Client
	// Map is the fleet's, with the moves that have been ordered.
	Map keyspace.Map
	// Suspect are the hash slots that may have lost writes.
	Suspect []keyspace.Range
	// TokensAreVoid means that the caller has already done what voidTokens does.
	TokensAreVoid bool
	// EachHeir visits the inherited aliases that have to do with some hash slots, each group's as of one instant. Visits may be concurrent.
	EachHeir func(ctx context.Context, hashSlots []keyspace.Range, visit func(adminapi.Heir)) error
	// Doubts asks the fleet what may have gone back, as of now.
	Doubts func(context.Context) (Doubts, error)
	// Take has the operator's choices, from [Contest.Code]. They count only where the fleet cannot tell.
	Take []string
	// Taken is told of each alias that is taken from a session because another carries it. Calls may be concurrent.
	Taken func(alias, from, keeper string)
	// Superseded is told of each alias that is taken from a session because another pool has its address,
	// and of that pool's alias if the session has got it instead. Calls may be concurrent.
	Superseded func(alias, from, pool, replacement string)
	// Progress is called after each small step. Calls may be concurrent.
	Progress func()

	suspect [keyspace.HashSlots]bool
	strays  strayJudge

	mu       sync.Mutex
	contests map[Contest]bool
}

// Run returns once every alias that has to do with those hash slots is on one session, and reserved for it,
// apart from the contests that only the operator can decide. Every group must serve.
func (r *Repair) Run(ctx context.Context) (undecided []Contest, _ error) {
	r.contests, r.strays = map[Contest]bool{}, r.newStrayJudge(ctx)
	if err := r.findContests(ctx); err != nil {
		return nil, err
	}
	return r.settleContests(ctx)
}

// findContests repairs every alias that only one session carries.
func (r *Repair) findContests(ctx context.Context) error {
	for _, bounds := range r.Suspect {
		for hashSlot := bounds.First; hashSlot <= bounds.Last; hashSlot++ {
			r.suspect[hashSlot] = true
		}
	}
	if r.TokensAreVoid {
		return r.reserveAll(ctx)
	}
	// In this order, an old token has either added its alias before the listing, or never will.
	if err := r.voidTokens(ctx); err != nil {
		return fmt.Errorf("revoking old tokens: %w", err)
	}
	return r.reserveAll(ctx)
}

func (r *Repair) isSuspect(name string) bool { return r.suspect[keyspace.HashSlot([]byte(name))] }

// voidTokens makes every group refuse the tokens that suspect hash slots have issued so far, and the groups of
// those hash slots refuse all tokens so far. Revoking one new token voids all the earlier ones of its hash slot.
func (r *Repair) voidTokens(parent context.Context) error {
	steps, ctx := errgroup.WithContext(parent)
	steps.SetLimit(atOnce)
	suspectGroups := map[int]bool{}
	for hashSlot, is := range r.suspect {
		if is {
			suspectGroups[r.Map.Owner(hashSlot)] = true
		}
	}
	for _, anchor := range r.Client.Raw().Anchors() {
		key := "{" + string(keyspace.TagOf(keyspace.HashSlot([]byte(anchor)))) + "}muster recover"
		all := suspectGroups[r.Map.OwnerOfKey([]byte(key))]
		for hashSlot := range keyspace.HashSlots {
			if ctx.Err() == nil && (all || r.suspect[hashSlot]) {
				steps.Go(func() error { return r.revokeNewToken(ctx, "{"+string(keyspace.TagOf(hashSlot))+"}"+key, key) })
			}
		}
	}
	return cmp.Or(steps.Wait(), parent.Err())
}

func (r *Repair) revokeNewToken(ctx context.Context, alias, key string) error {
	defer r.Progress()
	token, err := r.write(ctx, "ALIAS.RESERVE", alias, key)
	if err != nil {
		return err
	}
	receipt, err := r.write(ctx, "SESSION.REVOKE", key, alias, token)
	if err == nil {
		_, err = r.write(ctx, "ALIAS.RELEASE", alias, receipt)
	}
	return err
}

// write returns the text of a reply that is a string.
func (r *Repair) write(ctx context.Context, words ...string) (string, error) {
	var command [][]byte
	for _, word := range words {
		command = append(command, []byte(word))
	}
	reply, err := r.Client.Raw().Write(ctx, command)
	if err != nil {
		return "", err
	} else if reply[0] == '-' {
		return "", fmt.Errorf("%s got %s", words[0], bytes.TrimSpace(reply[1:]))
	}
	_, text, _ := bytes.Cut(reply, []byte("\r\n"))
	return string(bytes.TrimSpace(text)), nil
}

// eachSession visits one session at a time. A take-over that names no heir is a listing of several groups at once.
func (r *Repair) eachSession(ctx context.Context, visit func(client.Info)) error {
	_, err := client.Bytes(r.Client).TakeOver(ctx, client.Filter{}, func(info client.Info) string {
		visit(info)
		r.Progress()
		return ""
	})
	if err != nil {
		return fmt.Errorf("listing the sessions: %w", err)
	}
	return nil
}

// reserveAll goes through the fleet's sessions. A new token also makes void any receipt that a sweeper has for the old one.
func (r *Repair) reserveAll(ctx context.Context) error {
	steps, ctx := errgroup.WithContext(ctx)
	steps.SetLimit(atOnce)
	err := r.eachSession(ctx, func(info client.Info) {
		if len(r.Suspect) > 0 && udsfnames.IsSchema(info.Key) {
			steps.Go(func() error { return r.markUnchecked(ctx, info.Key) })
		}
		for _, alias := range info.Aliases {
			if r.isSuspect(alias) || r.isSuspect(info.Key) {
				steps.Go(func() error { return r.repairAlias(ctx, alias, info.Key) })
			}
		}
	})
	// An alias that is passed on during a listing may go to a session that the listing has left behind.
	if err == nil {
		err = r.EachHeir(ctx, r.Suspect, func(h adminapi.Heir) {
			steps.Go(func() error { return r.repairAlias(ctx, string(h.Alias), string(h.Key)) })
		})
	}
	return cmp.Or(steps.Wait(), err)
}

// reserve reserves an alias for the session with this key. If another carries it too, it notes the contest instead.
func (r *Repair) reserve(ctx context.Context, alias, key string) error {
	defer r.Progress()
	_, err := r.Client.Reserve(ctx, key, alias)
	taken, isTaken := errors.AsType[*client.AliasError](err)
	if !isTaken {
		return err
	}
	_, carries, err := r.carrier(ctx, alias, key)
	if carries {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.contests[Contest{Alias: alias, Holder: taken.Key, Other: key}] = true
	}
	return err
}

// carrier reads a session, and reports whether it carries an alias.
func (r *Repair) carrier(ctx context.Context, alias, key string) (_ client.Session[[]byte], carries bool, _ error) {
	s, err := client.Bytes(r.Client).Get(ctx, key)
	if errors.Is(err, client.ErrNotFound) {
		return s, false, nil
	}
	return s, slices.Contains(s.Aliases, alias), err
}
