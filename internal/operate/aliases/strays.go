package aliases

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"example.com/muster/client"
	"example.com/muster/internal/store/session"
)

// A session that has come back may carry an address of a pool that has since been replaced (session/successors.go).
// No other session carries that very alias, so there is no contest, and yet the new pool would give the address out.

// strayJudge has what the repair needs to know about such aliases. Each is fetched when it is first needed.
type strayJudge struct {
	pools  func() (session.AddressPools, error)
	doubts func() (Doubts, error)
	// turns keep two returned sessions from each finding their address free.
	turns *[addressTurns]sync.Mutex
}

const addressTurns = 1024

func (r *Repair) newStrayJudge(ctx context.Context) strayJudge {
	return strayJudge{
		pools:  sync.OnceValues(func() (session.AddressPools, error) { return r.listPools(ctx) }),
		doubts: sync.OnceValues(func() (Doubts, error) { return r.Doubts(ctx) }),
		turns:  new([addressTurns]sync.Mutex),
	}
}

// repairAlias reserves an alias for a session, or else takes it away because its address has passed to another pool.
// It decides before it reserves, since a reservation would tell a repeated repair that the session had never given the alias up.
func (r *Repair) repairAlias(ctx context.Context, alias, key string) error {
	pool, address, err := r.strayInDoubt(ctx, alias, key)
	if err != nil {
		return err
	} else if pool == "" {
		return r.reserve(ctx, alias, key)
	}
	pools, _ := r.strays.pools()
	if successors := pools.Successors([]byte(alias)); len(successors) > 0 {
		return r.takeStray(ctx, alias, key, slices.Min(successors))
	}
	// The other pool may have lost the address in its turn, after it gave that out.
	turn := &r.strays.turns[crc32.ChecksumIEEE([]byte(address))%addressTurns]
	turn.Lock()
	defer turn.Unlock()
	if others, err := r.Client.Raw().Strays(ctx, pool, address, address); err != nil {
		return err
	} else if others > 0 {
		return r.takeStray(ctx, alias, key, "")
	}
	return r.reserve(ctx, alias, key)
}

// takeStray has an empty successor if no pool has the address now.
func (r *Repair) takeStray(ctx context.Context, alias, key, successor string) error {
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
	hasSuccessors, err := r.Client.Raw().HasLevel(ctx, []byte(s.Key), session.SuccessorsLevel)
	if err != nil {
		return "", err
	}
	if alias := string(pools.AliasIn(successor, []byte(stray))); alias != "" && hasSuccessors {
		err := r.rewrite(ctx, s, client.Unalias(stray), client.Alias(alias))
		if !errors.Is(err, client.ErrAliasTaken) && !errors.Is(err, client.ErrFull) && !errors.Is(err, client.ErrRejected) {
			return alias, err
		}
	}
	return "", r.rewrite(ctx, s, client.Unalias(stray))
}

// strayInDoubt returns a stray's pool and address, unless the fleet shows that the session never gave that up.
func (r *Repair) strayInDoubt(ctx context.Context, alias, key string) (pool, address string, _ error) {
	if !session.IsAddress([]byte(alias)) {
		return "", "", nil
	}
	pools, err := r.strays.pools()
	pool, address, isStray := pools.Stray([]byte(alias))
	if err != nil || pools == nil || !isStray {
		return "", "", err
	}
	doubts, err := r.strays.doubts()
	if err != nil || !doubts.MayHaveComeBack(key) {
		return "", "", err
	}
	if !doubts.MayHaveLostReservation(alias) {
		if reserved, err := r.isReserved(ctx, alias); err != nil || reserved {
			return "", "", err
		}
	}
	return pool, address, nil
}

// listPools returns none if a group does not say what its pools have. That is one of release 7, whose new pools wait for no strays either.
func (r *Repair) listPools(ctx context.Context) (session.AddressPools, error) {
	var mu sync.Mutex
	pools, isWhole := session.AddressPools{}, true
	err := r.Client.Raw().EachPool(ctx, func(name, definition []byte) {
		mu.Lock()
		defer mu.Unlock()
		pools.Add(name, definition)
		isWhole = isWhole && definition != nil
		r.Progress()
	}, r.Progress)
	if err != nil {
		return nil, fmt.Errorf("listing the pools: %w", err)
	} else if !isWhole {
		return nil, nil
	}
	return pools, nil
}

func (r *Repair) isReserved(ctx context.Context, alias string) (bool, error) {
	reply, err := r.Client.Raw().Read(ctx, [][]byte{[]byte("ALIAS.GET"), []byte(alias)})
	if err == nil && reply[0] == '-' {
		err = fmt.Errorf("ALIAS.GET got %s", bytes.TrimSpace(reply[1:]))
	}
	return bytes.HasPrefix(reply, []byte("*2")), err
}
