package page

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
)

const (
	// A machine is slow if a p99 of its own is over slowFactor times that of the
	// median machine, and over slowFloor, below which clients would not notice.
	// Comparing machines with each other needs no tuning for the kind of disk.
	slowFactor = 3
	slowFloor  = 5.0 // milliseconds
	// A machine is judged only on this many observations. Writes need more, since
	// one late round delays several. A very slow disk cannot make many syncs.
	fewestSyncs, fewestWrites = 100, 1000
	// A disk is nearly full once less than this share of it is free.
	nearlyFull = 0.1
)

// A machineRow sums up the voters of a machine, or of a zone. Latencies and
// cores are over a chosen interval, and the rest is as of the last report.
type machineRow struct {
	Name string `json:"name"`
	Zone string `json:"zone"`
	// Machines is 1, except in a zone's row.
	Machines int `json:"machines"`
	Voters   int `json:"voters"`
	Serving  int `json:"serving"`
	Stalled  int `json:"stalled"`
	Leaders  int `json:"leaders"`

	Syncs  percentiles `json:"syncs"`
	Writes percentiles `json:"writes"`
	Cores  float64     `json:"cores"`
	Memory int64       `json:"memory"`
	// These describe the fullest of the voters' file systems.
	DiskFree int64          `json:"disk_free"`
	DiskSize int64          `json:"disk_size"`
	Builds   map[string]int `json:"builds"`

	Troubles []trouble `json:"troubles,omitempty"`

	activity health.Activity
}

// A trouble is a way in which a machine stands out.
type trouble struct {
	Kind   string `json:"kind"`
	Detail string `json:"detail"`
}

// percentiles are in milliseconds, and all zero if Count is.
type percentiles struct {
	Count uint64  `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
}

func percentilesOf(h adminapi.Histogram) percentiles {
	const msPerSecond = 1000
	return percentiles{h.Count(), h.Quantile(.5) * msPerSecond, h.Quantile(.99) * msPerSecond, h.Quantile(.999) * msPerSecond}
}

// machines returns a row for every machine that holds a slot, and for every
// zone, in order of name.
func (p *Page) machines(during interval) (machines, zones []machineRow) {
	byMachine, byZone := rows{}, rows{}
	for _, g := range p.report.GroupsAndWitnesses() {
		for _, process := range g.Slots {
			m := byMachine.named(process.Machine)
			m.Zone = cmp.Or(m.Zone, process.Zone)
			m.addVoter(process)
			if process.Zone != "" {
				byZone.named(process.Zone).addVoter(process)
			}
		}
	}
	for _, m := range byMachine {
		total := sum(p.history.machines[m.Name].within(during))
		m.addMachine(total)
		if m.Zone != "" {
			byZone[m.Zone].addMachine(total)
		}
	}
	machines = byMachine.sorted()
	markTroubles(machines)
	return machines, byZone.sorted()
}

type rows map[string]*machineRow

func (r rows) named(name string) *machineRow {
	if r[name] == nil {
		r[name] = &machineRow{Name: name, Builds: map[string]int{}}
	}
	return r[name]
}

func (r rows) sorted() []machineRow {
	all := make([]machineRow, 0, len(r))
	for _, name := range slices.Sorted(maps.Keys(r)) {
		m := r[name]
		m.Syncs, m.Writes = percentilesOf(m.activity.Syncs), percentilesOf(m.activity.Writes)
		all = append(all, *m)
	}
	return all
}

func (m *machineRow) addVoter(p admin.Process) {
	m.Voters++
	if p.Condition.Serving() {
		m.Serving++
	}
	if p.Condition == admin.Leader {
		m.Leaders++
	}
	if p.Stalled {
		m.Stalled++
	}
	if p.Build != "" {
		m.Builds[p.Build]++
	}
	m.Memory += p.Usage.Memory
	if u := p.Usage; u.DiskSize > 0 && (m.DiskSize == 0 || float64(u.DiskFree)/float64(u.DiskSize) < m.freeShare()) {
		m.DiskFree, m.DiskSize = u.DiskFree, u.DiskSize
	}
}

func (m *machineRow) addMachine(total point) {
	m.Machines++
	m.activity.Add(total.Activity)
	m.Cores += perSecond(total.CPUSeconds, total.interval)
}

func (m *machineRow) freeShare() float64 { return float64(m.DiskFree) / float64(m.DiskSize) }

// markTroubles finds the machines that stand out. Voters that are down or
// stalled are left to the report's own problems.
func markTroubles(machines []machineRow) {
	markSlow(machines, "slow syncs", fewestSyncs, func(m *machineRow) percentiles { return m.Syncs })
	markSlow(machines, "slow writes", fewestWrites, func(m *machineRow) percentiles { return m.Writes })
	for i := range machines {
		if m := &machines[i]; m.DiskSize > 0 && m.freeShare() < nearlyFull {
			m.Troubles = append(m.Troubles, trouble{"little disk space", fmt.Sprintf("%.0f%% is free", 100*m.freeShare())})
		}
	}
}

func markSlow(machines []machineRow, kind string, fewest uint64, measure func(*machineRow) percentiles) {
	var judged []*machineRow
	for i := range machines {
		if measure(&machines[i]).Count >= fewest {
			judged = append(judged, &machines[i])
		}
	}
	slices.SortFunc(judged, func(a, b *machineRow) int { return cmp.Compare(measure(a).P99, measure(b).P99) })
	for _, m := range judged {
		if own, median := measure(m).P99, measure(judged[(len(judged)-1)/2]).P99; own > max(slowFactor*median, slowFloor) {
			m.Troubles = append(m.Troubles, trouble{kind, fmt.Sprintf("its p99 is %.1f ms, and the median machine's %.1f ms", own, median)})
		}
	}
}
