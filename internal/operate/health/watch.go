package health

import (
	"context"
	"maps"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
)

// A Sample is the fleet's load between two reports.
type Sample struct {
	Since time.Time `json:"since"`
	At    time.Time `json:"at"`
	// Reads and Writes are per second.
	Reads  float64 `json:"reads"`
	Writes float64 `json:"writes"`
	// P99 is in milliseconds, from a write's arrival at its leader to its
	// reply. It is zero if there was no write.
	P99 float64 `json:"p99_ms,omitzero"`
	// Machines has what the voters of each machine did.
	Machines map[string]*Activity `json:"-"`
}

// Total returns what all the voters did.
func (s *Sample) Total() (total Activity) {
	for _, a := range s.Machines {
		total.Add(*a)
	}
	return total
}

// Activity is what some voters did in some time. It keeps whole histograms,
// because histograms can be added up and percentiles cannot.
type Activity struct {
	Reads, Writes, Syncs adminapi.Histogram
	TurnedAway           uint64
	CPUSeconds           float64
}

// Add adds to a, which shares no memory with other afterwards.
func (a *Activity) Add(other Activity) {
	a.Reads.Add(other.Reads)
	a.Writes.Add(other.Writes)
	a.Syncs.Add(other.Syncs)
	a.TurnedAway += other.TurnedAway
	a.CPUSeconds += other.CPUSeconds
}

// Watch reports on the given groups, or with none on all, again and again until
// ctx ends or show fails. The first report comes without a load.
//
// Voters that share a machine would delay their clients if they all answered at once, so
// the groups are asked in turn. Each is asked at the same offset from every report's time,
// which keeps the rates true.
func Watch(ctx context.Context, c *admin.Client, every time.Duration, numbers []int, show func(*Report, *Sample) error) error {
	var m sampler
	for {
		c = withLatestFiles(c)
		watched := numbers
		if len(watched) == 0 {
			watched = c.EveryGroupAndWitness()
		}
		began, gap := time.Now(), min(every/2, longestSpread)/time.Duration(len(watched))
		report, err := newReport(c, began, c.LookInTurn(ctx, gap, watched), nil)
		if err != nil || ctx.Err() != nil {
			return err
		}
		if err := show(report, m.sample(report)); err != nil {
			return err
		}
		admin.Pause(ctx, every-time.Duration(len(watched)-1)*gap)
	}
}

// longestSpread bounds how much older the news of a report's first group is than that of its last.
const longestSpread = 2 * time.Second

// forgetAfter is how long a sampler remembers a process that does not answer.
const forgetAfter = 5 * time.Minute

// A sampler turns the voters' counters into what happened between two reports.
// The zero value is ready.
type sampler struct {
	at   time.Time
	last map[processID]reading
}

// processID outlives a boot key, as the counters do.
type processID struct {
	addr    string
	pid     int
	started int64
}

type reading struct {
	at     time.Time
	status *adminapi.Status
}

// sample returns the load since the last report, or nil for the first.
//
// A process counts from its second answer on. If it misses some reports, what it
// did meanwhile goes into the next that it answers: the slowest voters are the
// likeliest to miss one, and leaving them out would flatter the percentiles.
func (m *sampler) sample(r *Report) *Sample {
	first := m.last == nil
	if first {
		m.last = map[processID]reading{}
	}
	sample, seconds := &Sample{At: r.At, Since: m.at, Machines: map[string]*Activity{}}, r.At.Sub(m.at).Seconds()
	for _, g := range r.GroupsAndWitnesses() {
		for _, p := range g.Running() {
			id, now := processID{p.Addr, p.PID, p.Started.UnixNano()}, p.Status
			was := m.last[id].status
			m.last[id] = reading{r.At, now}
			if was == nil || now.Counters.Reads < was.Counters.Reads || now.Counters.Writes < was.Counters.Writes {
				continue // it is new, or has restarted
			}
			sample.Reads += float64(now.Counters.Reads-was.Counters.Reads) / seconds
			sample.Writes += float64(now.Counters.Writes-was.Counters.Writes) / seconds
			if sample.Machines[p.Machine] == nil {
				sample.Machines[p.Machine] = new(Activity)
			}
			sample.Machines[p.Machine].Add(activityBetween(was, now))
		}
	}
	const percentile, msPerSecond = 0.99, 1000
	sample.P99 = sample.Total().Writes.Quantile(percentile) * msPerSecond
	m.at = r.At
	maps.DeleteFunc(m.last, func(_ processID, last reading) bool { return r.At.Sub(last.at) > forgetAfter })
	if first {
		return nil
	}
	return sample
}

func activityBetween(was, now *adminapi.Status) Activity {
	return Activity{
		Reads: now.ReadLatency.Since(was.ReadLatency), Writes: now.WriteLatency.Since(was.WriteLatency),
		Syncs:      now.SyncLatency.Since(was.SyncLatency),
		TurnedAway: now.Counters.TurnedAway - min(now.Counters.TurnedAway, was.Counters.TurnedAway),
		CPUSeconds: now.Usage.CPUSeconds - was.Usage.CPUSeconds,
	}
}
