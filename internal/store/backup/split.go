package backup

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// A Split is a verified backup, divided among the groups of a map.
//
// Groups are cut one after another, so an alias that passed from one session to another in between
// can be on both. So can one that awaits a repair. It stays with the session in the later of the
// [Manifest.Parts], unless the operator decides a [Contest]. A backup has no reservations: each alias that stays gets a new one.
type Split struct {
	*Backup
	// ID is the backup's, mixed with any decisions. So a restore is never finished with other decisions than it began with.
	ID string
	// Shares are by group.
	Shares  []Share
	Aliases int
	// Contested are the aliases that several sessions carry, in order.
	Contested []string
	// Undecided are those of them for which the order of the parts is only a guess.
	Undecided []Contest
	// Consumers are the names of those that any group had.
	Consumers []string
	// Amend, if the caller sets it, may change each session that [Split.Distribute] is about to send. Calls may be concurrent.
	Amend func(*session.Item)
	// shared are the selections and fenced owners that any group had.
	shared map[sharedKey]session.Item

	keyspace keyspace.Map
	keepers  map[string]place // which session keeps each contested alias, and the strays that nobody does
}

// ClosedFor returns for how long after the backup was read a restored fleet with this window of IDs must not serve.
// Until then a write that the backup holds without its reply may be repeated, and would count as new.
// The backup's date is no reason to wait less, since any clock may be wrong.
func (b *Backup) ClosedFor(window time.Duration) time.Duration {
	if slices.ContainsFunc(b.Parts, func(p Part) bool { return !p.HasReplies }) {
		return session.IDMemory(window)
	}
	return 0
}

// A Share is what one group is to hold.
type Share struct {
	Sessions, Reservations int
	// Memory estimates how much of max_store_mib that takes, and Replies how much of it is remembered replies.
	Memory, Replies int64
}

// A place orders a backup's sessions: by the part, and then within the file.
type place uint64

func placeOf(part, index int) place { return place(part)<<32 | place(index) }

func (p place) part() int { return int(p >> 32) }

// An aliasHash is half of a SHA-256. With a weaker hash, a client could choose
// an alias that collides with another user's, and a restore would drop one of them.
type aliasHash [16]byte

// aliasIndex finds contested aliases. It knows the others by a hash alone, since there may be tens of millions.
type aliasIndex [256]struct {
	sync.Mutex
	last      map[aliasHash]place
	contested map[string]place
}

// add records that the session at a place carries an alias, and reports whether it is the first to.
func (x *aliasIndex) add(alias []byte, at place) (first bool) {
	sum := sha256.Sum256(alias)
	hash := aliasHash(sum[:])
	shard := &x[hash[0]]
	shard.Lock()
	defer shard.Unlock()
	if shard.last == nil {
		shard.last, shard.contested = map[aliasHash]place{}, map[string]place{}
	}
	other, seen := shard.last[hash]
	shard.last[hash] = max(at, other)
	if seen {
		shard.contested[string(alias)] = max(at, other)
	}
	return !seen
}

// Split reads and verifies the whole backup, and works out what each group of a map would hold.
// It calls advance, from several goroutines, with the number of further sessions that it has read.
// keep has the codes of the [Carrier]s that the operator has chosen.
func (b *Backup) Split(ctx context.Context, m keyspace.Map, advance func(sessions int), keep ...string) (*Split, error) {
	if b.IsSalvage() {
		return nil, b.errIsSalvage()
	}
	s := &Split{Backup: b, ID: b.ID, Shares: make([]Share, m.Groups()), keyspace: m, keepers: map[string]place{}}
	s.shared = map[sharedKey]session.Item{}
	var mu sync.Mutex // for s
	aliases, pools := new(aliasIndex), newPoolCensus(len(b.Parts))
	err := b.eachPart(ctx, func(ctx context.Context, i int) error {
		shares, index := make([]Share, m.Groups()), 0
		var consumers []string
		err := b.readPart(ctx, &b.Parts[i], func(it *session.Item) error {
			if it.Kind == session.ConsumerItem {
				consumers = append(consumers, string(it.Key))
				return nil
			}
			if it.Kind.OfEveryGroup() {
				mu.Lock()
				defer mu.Unlock()
				s.share(it)
				return nil
			}
			if it.Kind == session.ReplyItem {
				shares[m.Owner(it.HashSlot())].add(Share{Memory: it.Memory(), Replies: it.Memory()})
				return nil
			}
			index++
			shares[m.OwnerOfKey(it.Key)].add(Share{Sessions: 1, Memory: it.Memory()})
			if it.Type == session.Pool {
				mu.Lock()
				pools.addPool(it, i)
				mu.Unlock()
			}
			for l := range it.Labels.All() {
				if l.Kind == session.Alias {
					pools.spans[i].Add(l.Name)
				}
				if l.Kind == session.Alias && aliases.add(l.Name, placeOf(i, index)) {
					reservation := session.Item{Key: l.Name, Value: it.Key}
					shares[m.OwnerOfKey(l.Name)].add(Share{Reservations: 1, Memory: reservation.Memory()})
				}
			}
			return nil
		}, advance)
		mu.Lock()
		defer mu.Unlock()
		for group, share := range shares {
			s.Shares[group].add(share)
			s.Aliases += share.Reservations
		}
		s.Consumers = append(s.Consumers, consumers...)
		return err
	})
	if err != nil {
		return nil, err
	}
	for i := range aliases {
		maps.Copy(s.keepers, aliases[i].contested)
	}
	s.Contested = slices.Sorted(maps.Keys(s.keepers))
	contests, err := s.findContests(ctx)
	if err != nil {
		return nil, err
	}
	s.decide(contests, keep)
	if err := s.dropStrays(ctx, pools); err != nil {
		return nil, err
	}
	slices.Sort(s.Consumers)
	s.Consumers = slices.Compact(s.Consumers)
	return s, nil
}

func (s *Share) add(other Share) {
	s.Sessions, s.Reservations, s.Memory = s.Sessions+other.Sessions, s.Reservations+other.Reservations, s.Memory+other.Memory
	s.Replies += other.Replies
}
