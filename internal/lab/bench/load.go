package bench

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// maxDeadline keeps every retry well inside the two minutes for which an ID is remembered.
	maxDeadline = time.Minute
	// maxGroups bounds a list of groups; a cluster has no more hash slots than this.
	maxGroups = 1 << 14
	// standardClients is enough that no client sends most of a group's calls.
	standardClients = 10
)

const (
	// Aliases is how many a session has, unless the load is plain.
	Aliases = 3
	// Lifetime is the expiry that such a session is created with. No run lasts for half of it.
	Lifetime = 30 * 24 * time.Hour
)

// Load describes the work to offer. Its fields are the flags of muster bench, and their defaults
// are the standard load.
type Load struct {
	// Plain isolates the path of a write: in one series write p99 was 11.9 ms with it, and 12.4 to 13.8 without. It is off
	// because network functions use aliases and events. Turn it on to find a peak, or to compare with other stores. See
	// journal/standard-load.md.
	Plain bool `help:"Offer a lighter load: no aliases, look-ups or expiry events, and no pointers in the heap."`

	Values    string `default:"noise" enum:"noise,json" help:"What values hold: noise, which does not compress, or json, which is a 5G core's session contexts."`
	ValueSize int    `default:"1024" help:"Bytes in each value, or with json about so many. Each kind and size has its own keys."`
	// VariedSizes shows what large values cost the small ones beside them. It is off because the targets are for one size.
	// Turn it on to study tails. See journal/benchmark-values.md.
	VariedSizes bool `help:"Give each session a size of its own, from a quarter of --value-size to 16 times it."`

	Sessions int     `default:"22500" help:"Sessions in each group."`
	Skew     float64 `default:"0.9" help:"Zipf exponent for choosing the session to read or update; 0 is uniform."`
	Hot      float64 `default:"0" help:"Share of operations, 0 to 1, sent to one key in each group on top of that."`
	Bursts   float64 `default:"1" help:"Multiply the rate by this for one second in every ten."`

	Reads     float64       `default:"600" help:"Weight of commands that read, against --writes."`
	Writes    float64       `default:"250" help:"Weight of commands that write, against --reads."`
	Lookups   float64       `default:"0.1" help:"Share of reads, 0 to 1, that find the session by an alias."`
	Updates   float64       `default:"79" help:"Weight of updates among the writes."`
	Handovers float64       `default:"8" help:"Weight of handovers among the writes."`
	Creates   float64       `default:"7" help:"Weight of creates among the writes. They refill what the next two empty."`
	Deletes   float64       `default:"4" help:"Weight of deletes among the writes."`
	Expiries  float64       `default:"2" help:"Weight of updates that leave the session to expire."`
	TTL       time.Duration `default:"1s" help:"How long such a session has left."`
	Repeats   float64       `default:"0.001" help:"Share of answered writes sent again with the same ID, as a check."`

	ReserveAhead time.Duration `help:"Half the creates reserve their aliases this early, and are timed apart."`

	Clients  int           `aliases:"connections" help:"How many, each calling all groups (0: ten, or one if plain)."`
	Pipeline int           `default:"16384" help:"Most calls in progress on a connection; 1 turns pipelining off."`
	Callers  int           `default:"4096" help:"Goroutines that call the Go client. To see it shed load, give a quarter of --max-calls or more."`
	Pacers   int           `default:"8" help:"Goroutines that send requests when they are due. Each can send about 100,000 a second."`
	Ballast  int           `default:"256" help:"MiB of small linked objects in the heap, as an application has."`
	MaxCalls int           `default:"65536" help:"The Go client's bound on its calls in progress, beyond which it fails them."`
	Tick     time.Duration `default:"1ms" help:"How often due requests are sent. The wait counts as latency."`
	Deadline time.Duration `default:"5s" help:"An operation not answered by then has failed, and any failure counts as this slow."`
	// Async halves the cost of the generator at peak. It is off because most programs make each call from a goroutine
	// of its own. Turn it on to find what the voters can do. See journal/client-pipelines.md.
	Async bool `help:"Call through the Go client's pipelines, in place of --callers, and keep no pointers in the heap."`
	// NoRetry keeps the load at the rate that was asked for, even when calls fail. It is off because real programs repeat
	// their calls. Turn it on to study an overload without those repeats. See journal/overload.md.
	NoRetry bool `help:"Never offer a refused or doubtful operation again. The Go client's own retries stay."`

	// Spread makes a resize move a share of every group's load, and not all or none of it. It is off because each group in
	// the results is then no longer one real group. Turn it on during a resize. See journal/resize.md.
	Spread bool    `help:"Spread the keys over all hash slots, as for a resize. Each group in the results is then a share of the load."`
	Groups Numbers `placeholder:"0-9,12" help:"Load only the groups with these numbers, counting from 0."`
	Shard  Shard   `default:"0/1" placeholder:"I/N" help:"Be client machine I of N, counting from 0: take a share of the keys and of the rate."`

	// NewFleet is set by a program that has just made the fleet. No earlier run's sessions need then be looked for.
	NewFleet bool `kong:"-"`
}

func (l *Load) check(groups int) error {
	switch least, most := l.sizeLimits(); {
	case l.Sessions < l.Shard.Of*l.Pacers:
		return fmt.Errorf("--sessions must be at least %d", l.Shard.Of*l.Pacers)
	case l.ValueSize < least || l.ValueSize > most:
		return fmt.Errorf("--value-size must be from %d to %d for such values", least, most)
	case min(l.Skew, l.Reads, l.Writes, l.Updates, l.Handovers, l.Creates, l.Deletes, l.Expiries) < 0:
		return errors.New("--skew and the weights cannot be negative")
	case l.Reads+l.Writes == 0 || l.writeWeights() == 0:
		return errors.New("give some weight to --reads or --writes, and to some kind of write")
	case min(l.Hot, l.Lookups, l.Repeats) < 0 || max(l.Hot, l.Lookups, l.Repeats) > 1:
		return errors.New("--hot, --lookups and --repeats must be from 0 to 1")
	case l.Clients < 0 || l.Pipeline < 1 || l.Pipeline > maxSpan:
		return fmt.Errorf("--clients cannot be negative, and --pipeline must be from 1 to %d", maxSpan)
	case l.Callers < 1 || l.Pacers < 1 || l.MaxCalls < 1 || l.Ballast < 0:
		return errors.New("--callers, --pacers and --max-calls must be positive, and --ballast cannot be negative")
	case l.Tick <= 0 || l.TTL < time.Millisecond || l.Deadline < l.Tick || l.Deadline > maxDeadline:
		return fmt.Errorf("--tick must be positive, --ttl at least 1ms, and --deadline from one tick to %v", maxDeadline)
	case !(l.Bursts >= 1 && l.Bursts <= 1000):
		return errors.New("--bursts must be from 1 to 1000")
	case l.ReserveAhead < 0 || l.ReserveAhead > l.Deadline/2:
		return errors.New("--reserve-ahead must be from 0 to half of --deadline")
	case l.ReserveAhead > 0 && l.Async:
		return errors.New("--reserve-ahead cannot be combined with --async")
	case l.TTL >= Lifetime/2:
		return fmt.Errorf("--ttl must be less than %v", Lifetime/2)
	case len(l.Groups) > 0 && slices.Max(l.Groups) >= groups:
		return fmt.Errorf("--groups goes up to %d, but the last group is %d", slices.Max(l.Groups), groups-1)
	}
	return nil
}

// ClientCount is how many clients this process is to have.
func (l *Load) ClientCount() int {
	if l.Clients == 0 && !l.Plain {
		return standardClients
	}
	return max(l.Clients, 1)
}

// readShare is the share of calls that are reads. The weights are of commands, and some calls send several.
func (l *Load) readShare() float64 {
	reads, writes := l.Reads, l.Writes
	if !l.Plain {
		reads /= 1 + l.Lookups
		writes /= 1 + Aliases*min(l.Creates, l.Deletes+l.Expiries)/l.writeWeights()
	}
	return reads / (reads + writes)
}

func (l *Load) writeWeights() float64 {
	return l.Updates + l.Handovers + l.Creates + l.Deletes + l.Expiries
}

func (l *Load) describe() string {
	text := fmt.Sprintf("%d sessions each of %s, Zipf %g, %g writes to %g reads (%g updates, %g handovers, %g creates, %g deletes, %g expiries)",
		l.Sessions, l.describeValues(), l.Skew, l.Writes, l.Reads, l.Updates, l.Handovers, l.Creates, l.Deletes, l.Expiries)
	if l.Bursts > 1 {
		text += fmt.Sprintf(", %g times the rate for one second in ten", l.Bursts)
	}
	if l.Hot > 0 {
		text += fmt.Sprintf(", %g%% to one key", 100*l.Hot)
	}
	if !l.Plain {
		text += fmt.Sprintf(", %d aliases each, %g%% of reads by alias, expiry events", Aliases, 100*l.Lookups)
	}
	if l.ReserveAhead > 0 {
		text += fmt.Sprintf(", half the creates reserved %v ahead", l.ReserveAhead)
	}
	if l.NoRetry {
		text += ", no retries"
	}
	return text
}

// Step is a stretch of time at one rate, in operations a second over all groups and shards.
type Step struct {
	Rate   float64
	Length time.Duration
}

// UnmarshalText reads RATE:DURATION.
func (s *Step) UnmarshalText(text []byte) error {
	rate, length, _ := strings.Cut(string(text), ":")
	var rateErr, lengthErr error
	s.Rate, rateErr = strconv.ParseFloat(rate, 64)
	s.Length, lengthErr = time.ParseDuration(length)
	if rateErr != nil || lengthErr != nil {
		return fmt.Errorf("%q is not a rate and a duration, such as 50000:30s", text)
	}
	return nil
}

// Shard is one of several client machines. Shards never share a key.
type Shard struct{ Index, Of int }

// UnmarshalText reads I/N.
func (s *Shard) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text), "%d/%d", &s.Index, &s.Of); err != nil || s.Index < 0 || s.Index >= s.Of {
		return fmt.Errorf("%q is not a shard such as 0/4 or 3/4", text)
	}
	return nil
}

// Numbers is a set of groups, in ascending order.
type Numbers []int

// UnmarshalText reads a list such as 0-9,12.
func (n *Numbers) UnmarshalText(text []byte) error {
	for item := range strings.SplitSeq(string(text), ",") {
		from, to, isRange := strings.Cut(item, "-")
		if !isRange {
			to = from
		}
		first, firstErr := strconv.Atoi(from)
		last, lastErr := strconv.Atoi(to)
		if firstErr != nil || lastErr != nil || first > last || last >= maxGroups {
			return fmt.Errorf("%q is not a group or a range of groups, such as 12 or 0-9", item)
		}
		for g := first; g <= last; g++ {
			*n = append(*n, g)
		}
	}
	slices.Sort(*n)
	*n = slices.Compact(*n)
	return nil
}
