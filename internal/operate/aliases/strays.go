package aliases

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.com/muster/client"
	"example.com/muster/internal/serve/replies"
	"example.com/muster/internal/store/session"
)

// A session that has come back may carry an address of a pool that has since been replaced (session/successors.go).
// No other session carries that very alias, so there is no contest, and yet the new pool would give the address out.

// strayJudge has what the repair needs to know about such aliases. Each is fetched when it is first needed.
type strayJudge struct {
	pools  func() (session.AddressPools, error)
	doubts func() (Doubts, error)
}

func (r *Repair) newStrayJudge(ctx context.Context) strayJudge {
	return strayJudge{
		pools:  sync.OnceValues(func() (session.AddressPools, error) { return r.listPools(ctx) }),
		doubts: sync.OnceValues(func() (Doubts, error) { return r.Doubts(ctx) }),
	}
}

// repairAlias reserves an alias for a session, or else takes it away because its address has passed to another pool.
// It decides before it reserves, since a reservation would tell a repeated repair that the session had never given the alias up.
func (r *Repair) repairAlias(ctx context.Context, alias, key string) error {
	successor, err := r.successorOf(ctx, alias, key)
	if err != nil {
		return err
	} else if successor == "" {
		return r.reserve(ctx, alias, key)
	}
	defer r.Progress()
	return untilUnspoilt(func() error {
		s, carries, err := r.carrier(ctx, alias, key)
		if err != nil || !carries {
			return err
		}
		replacement, err := r.supersede(ctx, s, alias, successor)
		if err == nil {
			r.Superseded(alias, key, successor, replacement)
		}
		return err
	})
}

// supersede takes a stray from a session. If it can, it gives it the successor's alias in the same write, and returns that.
// The session's value may well name the address, so it is best that nobody else gets it.
func (r *Repair) supersede(ctx context.Context, s client.Session[[]byte], stray, successor string) (replacement string, _ error) {
	pools, _ := r.strays.pools()
	level, err := r.Client.Raw().FeatureLevel(ctx, []byte(s.Key))
	if err != nil {
		return "", err
	}
	if alias := string(pools.AliasIn(successor, []byte(stray))); alias != "" && level >= session.SuccessorsLevel {
		err := r.rewrite(ctx, s, client.Unalias(stray), client.Alias(alias))
		if !errors.Is(err, client.ErrAliasTaken) && !errors.Is(err, client.ErrFull) && !errors.Is(err, client.ErrRejected) {
			return alias, err
		}
	}
	return "", r.rewrite(ctx, s, client.Unalias(stray))
}

// successorOf returns the pool that has a stray's address, unless the fleet shows that the session never gave that up.
func (r *Repair) successorOf(ctx context.Context, alias, key string) (pool string, _ error) {
	if !session.IsAddress([]byte(alias)) {
		return "", nil
	}
	pools, err := r.strays.pools()
	successors := pools.Successors([]byte(alias))
	if err != nil || len(successors) == 0 {
		return "", err
	}
	doubts, err := r.strays.doubts()
	if err != nil || !doubts.MayHaveComeBack(key) {
		return "", err
	}
	if !doubts.MayHaveLostReservation(alias) {
		reservation, err := elementsOf(r.Client.Raw().Read(ctx, wordsOf("ALIAS.GET", alias)))
		if err != nil || len(reservation) > 0 {
			return "", err
		}
	}
	return slices.Min(successors), nil
}

// listPools begins again after a move.
func (r *Repair) listPools(ctx context.Context) (session.AddressPools, error) {
	pools := session.AddressPools{}
	for _, anchor := range r.Client.Raw().Anchors() {
		if err := r.addPoolsOf(ctx, anchor, pools); errors.Is(err, client.ErrStaleAnchor) {
			return r.listPools(ctx)
		} else if errors.Is(err, errNoDefinitions) {
			return nil, nil
		} else if err != nil {
			return nil, fmt.Errorf("listing the pools: %w", err)
		}
	}
	return pools, nil
}

func (r *Repair) addPoolsOf(ctx context.Context, anchor string, pools session.AddressPools) error {
	raw := r.Client.Raw()
	for cursor, more := "0", true; more; more = cursor != "0" {
		page, err := elementsOf(raw.ReadGroup(ctx, wordsOf("SESSION.SCAN", anchor, cursor, "COUNT", "1000", "TYPE", "pool")))
		if err != nil {
			return err
		} else if len(page) != 2 {
			return errors.New("a page is malformed")
		}
		r.Progress()
		cursor = string(textOf(page[0]))
		for name := range replies.Elements(page[1]) {
			if err := r.addPool(ctx, textOf(name), pools); err != nil {
				return err
			}
		}
	}
	return nil
}

// errNoDefinitions comes from release 7. Its new pools wait for no strays either.
var errNoDefinitions = errors.New("a group does not say what its pools have")

func (r *Repair) addPool(ctx context.Context, name []byte, pools session.AddressPools) error {
	defer r.Progress()
	reply, err := r.Client.Raw().Read(ctx, [][]byte{[]byte("POOL.INFO"), name})
	if bytes.HasPrefix(reply, []byte("-NOTFOUND")) || bytes.HasPrefix(reply, []byte("-WRONGTYPE")) { // it has just been deleted
		return nil
	}
	fields, err := elementsOf(reply, err)
	if err != nil || len(fields) < 3 {
		return cmp.Or(err, errNoDefinitions)
	}
	pools.Add(name, textOf(fields[2]))
	return nil
}

func elementsOf(reply []byte, err error) ([][]byte, error) {
	if err == nil && reply[0] == '-' {
		err = errors.New(string(bytes.TrimSpace(reply[1:])))
	}
	if err != nil {
		return nil, err
	}
	return slices.Collect(replies.Elements(reply)), nil
}

// textOf returns that of a whole reply which is a string.
func textOf(reply []byte) []byte {
	_, text, _ := bytes.Cut(reply, []byte("\r\n"))
	return bytes.TrimSuffix(text, []byte("\r\n"))
}

func wordsOf(words ...string) (command [][]byte) {
	for _, word := range words {
		command = append(command, []byte(word))
	}
	return command
}
