package main

import (
	"fmt"
	"math"
	"sync"
	"time"
)

const forever = time.Duration(math.MaxInt64)

// A span runs from just before something was sent to just after its answer came.
type span struct{ from, to time.Duration }

func (s span) within(other span) bool   { return other.from <= s.from && s.to <= other.to }
func (s span) overlaps(other span) bool { return s.from <= other.to && other.from <= s.to }
func (s span) String() string           { return fmt.Sprintf("%.6f-%.6fs", s.from.Seconds(), s.to.Seconds()) }

type place struct{ conn, command uint32 }

type verb uint8

const (
	get verb = iota
	create
	update
	handover
	touch
	remove
)

var verbs = []string{"GET", "CREATE", "UPDATE", "HANDOVER", "TOUCH", "DELETE"}

type outcome uint8

const (
	undecided outcome = iota
	done
	absent // a null, or NOTFOUND
	exists
	fenced
	conflict
	rejectedID // ERR
)

var outcomes = []string{"undecided", "done", "NOTFOUND", "EXISTS", "FENCED", "CONFLICT", "ERR"}

// An op is one session command, with all its attempts. Its span begins with the first attempt
// that was not turned away.
type op struct {
	span
	sent  time.Duration // the last attempt
	born  time.Duration // the date of its ID
	place place
	// quoted are the fence and IFVERSION sent, and got those returned.
	quoted, got stamp
	// value and owner are serial numbers. A write sets them, and a read finds them.
	value, owner int32
	id           int32
	ttl          int32 // in milliseconds; 0 for none
	key          uint16
	host         uint8
	verb         verb
	outcome      outcome
	// doubted is set by an UNKNOWN. reworded is set when the op was turned away, and then sent
	// with its old ID and a new value: had the first been applied, the second would get ERR.
	doubted, reworded bool
	readBack          bool
	// restored marks a read after a restore. Its span is that of the backup.
	restored bool
}

type stamp struct{ version, fence int64 }

func (o *op) String() string {
	return fmt.Sprintf("[%v %s %s quoting %v, value %d, ttl %d, by host %d: %s %v]",
		o.span, verbs[o.verb], keyName(o.key), o.quoted, o.value, o.ttl, o.host, outcomes[o.outcome], o.got)
}

// A repeat is a finished write sent again, as it was or with another value.
type repeat struct{ first, again op }

// An event is an expiry that a consumer was told of.
type event struct {
	version int64
	value   int32
	at      time.Duration
}

// A probe is one answer from /readyz.
type probe struct {
	span
	group, slot, host int
	ready             bool
	era, generation   uint64
	boot              string
}

// A ban is a time in which a host may neither serve nor be ready.
type ban struct {
	span
	rule  rule
	fault string
	host  int
	// group is set with noHost. The ban then covers the Go client's calls on keys with that group's hash tag.
	group int
}

func (b *ban) covers(o *op) bool {
	ours := int(o.key)/keysPerGroup == b.group && o.key%keysPerGroup < taggedKeys && !o.restored
	return o.outcome != undecided && (span{o.sent, o.to}).within(b.span) && (b.host != noHost || ours)
}

// A tenure is a session's time with an alias: it may have carried it, and it surely did.
type tenure struct {
	alias, key     string
	maybe, certain span
	// heldUntil is set if it passed the alias on. Until then, it or one of its heirs surely carried it.
	heldUntil time.Duration
}

// A lookup found key by an alias, or "" for nothing.
type lookup struct {
	span
	alias, key string
}

// A history is all that the clients saw.
type history struct {
	lock    sync.Mutex
	ops     [groups * keysPerGroup][]op
	events  [groups * keysPerGroup][]event
	repeats []repeat
	probes  []probe
	bans    []ban
	tenures []tenure
	lookups []lookup
	// drained says that the consumer read to the end, and missed nothing.
	drained bool
	// unsubscribed has the groups whose plans gave up everything, and so the consumer too.
	unsubscribed groupSet
	// endOfRecord is when the restore began, after which a read belongs to no session's history.
	endOfRecord time.Duration
	// transfers are those that a reader saw, and those that were said not to be applied.
	seenTransfers, refusedTransfers []int32
	// refusals describes each of the latter, by its serial number.
	refusals sync.Map
	// repeatedTransfers has the group of each transfer whose first attempt got no answer, and
	// whose repeat came after the death of the whole group or after a recover. The Go client's are never among them.
	repeatedTransfers sync.Map
}

func keep[T any](h *history, list *[]T, item T) {
	h.lock.Lock()
	defer h.lock.Unlock()
	*list = append(*list, item)
}
