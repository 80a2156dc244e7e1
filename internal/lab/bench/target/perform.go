package target

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/muster/client"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/ledger"
)

// ownerNames has the name of each ledger.Owner, and ownerNumbers the reverse.
var ownerNames, ownerNumbers = func() (names [ledger.Owners]string, numbers map[string]ledger.Owner) {
	numbers = map[string]ledger.Owner{}
	for n := range names {
		names[n] = "amf-" + strconv.Itoa(n)
		numbers[names[n]] = ledger.Owner(n)
	}
	return names, numbers
}()

// perform makes one call. A write's ID is its stamp, so that the generator can send it again.
func perform(ctx context.Context, store *client.Store[[]byte], r *bench.Request) ledger.Answer {
	key := string(r.Name)
	if r.Kind == ledger.Read {
		return read(ctx, store, key, r.Op)
	}
	var stamp client.Stamp
	var err error
	switch id, fence := client.ID(strconv.FormatUint(r.Stamp, 16)), int64(r.Fence); r.Kind {
	case ledger.Create:
		options := []client.Option{id}
		if r.Life != 0 {
			options = []client.Option{client.TTL(bench.Lifetime)}
			for n := range bench.Aliases {
				options = append(options, client.Alias(alias(n, key, r.Life)))
			}
		}
		stamp, err = store.Create(ctx, key, ownerNames[r.Owner], r.Value, options...)
	case ledger.Update:
		stamp, err = store.Update(ctx, key, fence, r.Value, id)
	case ledger.Expire:
		stamp, err = store.Update(ctx, key, fence, r.Value, client.TTL(r.TTL), id)
	case ledger.Handover:
		stamp, err = store.HandoverWith(ctx, key, fence, ownerNames[r.Owner], r.Value, id)
	case ledger.Delete:
		stamp, err = store.Delete(ctx, key, fence, id)
	}
	if err != nil {
		return failure(err)
	}
	return ledger.Answer{Outcome: ledger.Saved, Version: uint64(stamp.Version), Fence: uint64(stamp.Fence)}
}

var aliasKinds = [bench.Aliases]string{"bench:ip:", "bench:teid:", "bench:guti:"}

// alias names one alias of a session. It has no hash tag, so as a rule it is in another group.
func alias(n int, key string, life uint64) string {
	name := append(make([]byte, 0, 64), aliasKinds[n]...)
	name = append(strconv.AppendUint(name, xxh3.HashString(key), 36), '-')
	return string(strconv.AppendUint(name, life, 36))
}

// lifeOf returns what a session's aliases are named after, and whether it has either all of them or none.
func lifeOf(s client.Info) (life uint64, ok bool) {
	if len(s.Aliases) != bench.Aliases {
		return 0, len(s.Aliases) == 0
	}
	_, digits, _ := strings.Cut(s.Aliases[0], "-")
	life, err := strconv.ParseUint(digits, 36, 64)
	for n := range bench.Aliases {
		if !slices.Contains(s.Aliases, alias(n, s.Key, life)) {
			return 0, false
		}
	}
	return life, err == nil
}

func read(ctx context.Context, store *client.Store[[]byte], key string, op *ledger.Op) ledger.Answer {
	var s client.Session[[]byte]
	var err error
	if op.ByAlias {
		s, err = store.Lookup(ctx, alias(rand.N(bench.Aliases), key, op.Life))
	} else {
		s, err = store.Get(ctx, key)
	}
	switch {
	case errors.Is(err, client.ErrNotFound):
		return ledger.Answer{Outcome: ledger.Absent}
	case err != nil:
		return failure(err)
	case s.Key != key:
		return ledger.Answer{Outcome: ledger.Garbled}
	}
	return found(s)
}

func found(s client.Session[[]byte]) ledger.Answer {
	life, ok := lifeOf(s.Info)
	if !ok || life != 0 && s.TTL == client.Forever {
		return ledger.Answer{Outcome: ledger.Garbled}
	}
	owner, known := ownerNumbers[s.Owner]
	if !known {
		owner = ledger.Owners // which owns nothing
	}
	return ledger.Answer{
		Outcome: ledger.Found, Value: s.Value, Version: uint64(s.Version), Fence: uint64(s.Fence),
		Owner: owner, Life: life, Expires: s.TTL != client.Forever && s.TTL < bench.Lifetime/2,
	}
}

// outcomes takes the client at its word: the ledger checks that a write which
// failed with any error but ErrUnknown is never seen.
var outcomes = []struct {
	err     error
	outcome ledger.Outcome
}{
	{client.ErrOverloaded, ledger.Overloaded},
	{client.ErrFenced, ledger.Fenced},
	{client.ErrNotFound, ledger.NotFound},
	{client.ErrExists, ledger.Exists},
	{client.ErrConflict, ledger.Conflict},
	{client.ErrUnknown, ledger.Unknown},
	{client.ErrUnavailable, ledger.Unavailable},
	{client.ErrFull, ledger.Rejected},
	{client.ErrRejected, ledger.Rejected},
}

func failure(err error) ledger.Answer {
	for _, o := range outcomes {
		switch {
		case !errors.Is(err, o.err):
		case o.outcome == ledger.Rejected:
			return ledger.Answer{Outcome: o.outcome, Value: []byte(err.Error())}
		default:
			return ledger.Answer{Outcome: o.outcome}
		}
	}
	return ledger.Answer{Outcome: ledger.Garbled}
}
