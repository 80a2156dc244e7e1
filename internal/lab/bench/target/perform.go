package target

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/muster/client"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/oracle"
)

const ownerPrefix = "amf-"

// ownerNames has the name of each oracle.Owner.
var ownerNames = func() (names [oracle.Owners]string) {
	for n := range names {
		names[n] = ownerPrefix + strconv.Itoa(n)
	}
	return names
}()

// ownerNamed returns oracle.Owners, which owns nothing, for any other name.
func ownerNamed(name string) oracle.Owner {
	var n oracle.Owner
	for i := len(ownerPrefix); i < len(name); i++ {
		n = 10*n + oracle.Owner(name[i]-'0')
	}
	if n >= oracle.Owners || ownerNames[n] != name {
		return oracle.Owners
	}
	return n
}

// perform makes one call. A write's ID is its stamp, so that the generator can send it again.
func perform(ctx context.Context, c *client.Client, r *bench.Request) oracle.Answer {
	store := client.Bytes(c)
	if r.Kind == oracle.Read {
		return read(ctx, store, string(r.Name), r.Op)
	}
	key, stampID := keyAndID(r)
	var stamp client.Stamp
	var err error
	switch id, fence := client.IdempotencyKey(stampID), int64(r.Fence); r.Kind {
	case oracle.Create:
		options := []client.Option{id}
		if r.Life != 0 {
			options, err = withAliases(ctx, c, key, r)
		}
		if err == nil {
			stamp, err = store.Create(ctx, key, ownerNames[r.Owner], r.Value, options...)
		}
	case oracle.Update:
		stamp, err = store.Update(ctx, key, fence, r.Value, id)
	case oracle.Expire:
		stamp, err = store.Update(ctx, key, fence, r.Value, client.TTL(r.TTL), id)
	case oracle.Handover:
		stamp, err = store.HandoverWith(ctx, key, fence, ownerNames[r.Owner], r.Value, id)
	case oracle.Delete:
		stamp, err = store.Delete(ctx, key, fence, id)
	}
	return writeAnswer(stamp, err)
}

func writeAnswer(stamp client.Stamp, err error) oracle.Answer {
	if err != nil {
		return failure(err)
	}
	return oracle.Answer{Outcome: oracle.Saved, Version: uint64(stamp.Version), Fence: uint64(stamp.Fence)}
}

// withAliases returns the options of a create with aliases, after reserving them if that is to be done ahead.
func withAliases(ctx context.Context, c *client.Client, key string, r *bench.Request) ([]client.Option, error) {
	options, names := aliasOptions(key, r.Life)
	if r.Ahead == 0 {
		return options, nil
	}
	reserved, err := c.Reserve(ctx, key, names[:]...)
	r.AwaitWrite(ctx)
	return append(options, reserved), err
}

func aliasOptions(key string, life uint64) (options []client.Option, names [bench.Aliases]string) {
	options = append(make([]client.Option, 0, 2+bench.Aliases), lifetime)
	for n := range names {
		names[n] = alias(n, xxh3.HashString(key), life)
		options = append(options, client.Alias(names[n]))
	}
	return options, names
}

var lifetime = client.TTL(bench.Lifetime)

const ipAlias, teidAlias, gutiAlias = "bench:ip:", "bench:teid:", "bench:guti:"

var aliasKinds = [bench.Aliases]string{ipAlias, teidAlias, gutiAlias}

// alias names one alias of a session. It has no hash tag, so as a rule it is in another group.
func alias(n int, keyHash, life uint64) string {
	var room [48]byte
	name := appendBase36(append(room[:0], aliasKinds[n]...), keyHash)
	return string(appendBase36(append(name, '-'), life))
}

// appendBase36 is strconv.AppendUint, which would divide for each digit since it does not know the base.
func appendBase36(buf []byte, n uint64) []byte {
	var digits [13]byte
	i := len(digits)
	for ; n > 0 || i == len(digits); n /= 36 {
		i--
		digits[i] = base36[n%36]
	}
	return append(buf, digits[i:]...)
}

// parseBase36 takes only what appendBase36 makes, and has no branch that depends on a digit.
func parseBase36(text string) (n uint64, ok bool) {
	const greatest = "3w5e11264sgsf"
	var all uint8
	for i := range len(text) {
		digit := base36Values[text[i]]
		n, all = 36*n+uint64(digit), all|digit
	}
	fits := len(text) < len(greatest) || len(text) == len(greatest) && text <= greatest
	return n, all < notBase36 && fits && (len(text) == 1 || len(text) > 1 && text[0] != '0')
}

const base36, notBase36 = "0123456789abcdefghijklmnopqrstuvwxyz", 0x80

var base36Values = func() (values [256]uint8) {
	for b := range values {
		values[b] = uint8(strings.IndexByte(base36, byte(b))) // or 0xff
	}
	return values
}()

func anyAlias(keyHash, life uint64) string { return alias(rand.N(bench.Aliases), keyHash, life) }

// lifeOf returns what a session's aliases are named after, and whether it has either all of them or none.
func lifeOf(keyHash uint64, aliases []string) (life uint64, ok bool) {
	if len(aliases) != bench.Aliases {
		return 0, len(aliases) == 0
	}
	var ends [bench.Aliases]string
	for _, a := range aliases {
		switch {
		case strings.HasPrefix(a, ipAlias):
			ends[0] = a[len(ipAlias):]
		case strings.HasPrefix(a, teidAlias):
			ends[1] = a[len(teidAlias):]
		case strings.HasPrefix(a, gutiAlias):
			ends[2] = a[len(gutiAlias):]
		}
	}
	dash := strings.IndexByte(ends[0], '-')
	if dash < 0 || ends[1] != ends[0] || ends[2] != ends[0] {
		return 0, false
	}
	hash, hasHash := parseBase36(ends[0][:dash])
	life, ok = parseBase36(ends[0][dash+1:])
	return life, ok && hasHash && hash == keyHash
}

func read(ctx context.Context, store *client.Store[[]byte], key string, op *oracle.Op) oracle.Answer {
	var s client.Session[[]byte]
	var err error
	keyHash := xxh3.HashString(key)
	if op.ByAlias {
		s, err = store.Lookup(ctx, anyAlias(keyHash, op.Life))
	} else {
		s, err = store.Get(ctx, key)
	}
	return readAnswer(keyHash, &s, err)
}

func readAnswer(keyHash uint64, s *client.Session[[]byte], err error) oracle.Answer {
	switch {
	case errors.Is(err, client.ErrNotFound):
		return oracle.Answer{Outcome: oracle.Absent}
	case err != nil:
		return failure(err)
	case xxh3.HashString(s.Key) != keyHash:
		return oracle.Answer{Outcome: oracle.Garbled}
	}
	return found(keyHash, s)
}

func found(keyHash uint64, s *client.Session[[]byte]) oracle.Answer {
	life, ok := lifeOf(keyHash, s.Aliases)
	if !ok || life != 0 && s.TTL == client.Forever {
		return oracle.Answer{Outcome: oracle.Garbled}
	}
	return oracle.Answer{
		Outcome: oracle.Found, Value: s.Value, Version: uint64(s.Version), Fence: uint64(s.Fence),
		Owner: ownerNamed(s.Owner), Life: life, Expires: s.TTL != client.Forever && s.TTL < bench.Lifetime/2,
	}
}

// outcomes takes the client at its word: the oracle checks that a write which
// failed with any error but ErrUnknown is never seen.
var outcomes = []struct {
	err     error
	outcome oracle.Outcome
}{
	{client.ErrOverloaded, oracle.Overloaded},
	{client.ErrFenced, oracle.Fenced},
	{client.ErrNotFound, oracle.NotFound},
	{client.ErrExists, oracle.Exists},
	{client.ErrConflict, oracle.Conflict},
	{client.ErrUnknown, oracle.Unknown},
	{client.ErrUnavailable, oracle.Unavailable},
	{client.ErrFull, oracle.Rejected},
	{client.ErrRejected, oracle.Rejected},
}

func failure(err error) oracle.Answer {
	for _, o := range outcomes {
		switch {
		case !errors.Is(err, o.err):
		case o.outcome == oracle.Rejected:
			return oracle.Answer{Outcome: o.outcome, Value: []byte(err.Error())}
		default:
			return oracle.Answer{Outcome: o.outcome}
		}
	}
	return oracle.Answer{Outcome: oracle.Garbled}
}
