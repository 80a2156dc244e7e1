package flow

import "time"

// Retention decides which applied entries stay in memory. A voter that needs
// an older one is sent a snapshot.
type Retention struct {
	// Applied is the total size of the entries applied so far.
	Applied int64
	// StoredByAll is an index that every member has stored, as far as the leader
	// knows. Only a voter that restarts on an older disk will need it again.
	StoredByAll uint64
	// Installing means that some follower has yet to store a snapshot, or the first entries that it has been
	// sent. However long that takes, it must then find the entries that follow, or it would start over for ever.
	Installing bool

	points []cutPoint  // oldest first
	recent [3]cutPoint // at least Config.Retry apart, oldest first
}

// A cutPoint is an index at which the log may be truncated.
type cutPoint struct {
	index   uint64
	at      time.Duration
	applied int64
}

// RecentIndex returns an index that was applied a moment ago. A voter that has stored it is keeping up.
func (r *Retention) RecentIndex() uint64 { return r.recent[0].index }

// Advance records the applied index, and calls cut if it is time to call Cut.
func (r *Retention) Advance(cfg *Config, now time.Duration, index uint64, cut func()) {
	here := cutPoint{index: index, at: now, applied: r.Applied}
	if now-r.recent[2].at >= cfg.Retry {
		r.recent = [...]cutPoint{r.recent[1], r.recent[2], here}
	} else if len(r.points) > 0 && r.Applied-r.points[len(r.points)-1].applied < cfg.Spare/2 {
		return
	}
	r.points = append(r.points, here)
	cut()
}

// Entries stay for leastRetentions times Config.Retention, so that a voter which is restarting needs no snapshot.
// They stay for mostRetentions if they are less to send than a snapshot, by at least worthKeeping.
const leastRetentions, mostRetentions, worthKeeping = 5, 40, 4 << 20

// A larger state takes longer to copy and to load. So these fractions of a snapshot's size stay: of the entries that some
// member lacks, and of those that only an older copy of a disk can lack. See journal/a-voters-return.md.
const lackedShare, storedShare = 4, 32

// Cut returns the index up to which entries can be dropped, or 0. The rule is the same in a follower, since any may
// lead when a voter returns. Entries stay for some time, within the size limits. Those after
// the index needed stay until they are twice the size of a snapshot, since a follower
// that is being sent one needs all that is written meanwhile. But a follower that trails by minutes
// is sent a small snapshot in place of entries that would take it many syncs, however few bytes they are.
func (r *Retention) Cut(cfg *Config, now time.Duration, needed uint64, snapshotBytes int64) (cut uint64) {
	for ; len(r.points) > 1; r.points = r.points[1:] {
		p, limit := r.points[0], max(cfg.Retained, min(snapshotBytes/lackedShare, cfg.RetainedForCatchUp))
		if p.index <= r.StoredByAll {
			limit = min(cfg.Retained, max(cfg.Spare, snapshotBytes/storedShare))
		}
		size, keep := r.Applied-p.applied, leastRetentions*cfg.Retention
		if size+worthKeeping <= snapshotBytes {
			keep = mostRetentions * cfg.Retention
		}
		if p.index > needed {
			if now-p.at >= mostRetentions*cfg.Retention && !r.Installing {
				// The follower trails by minutes, so a small snapshot serves it better, unless one sync would store the entries.
				limit = min(limit, int64(cfg.Window))
				if snapshotBytes <= worthKeeping && r.syncsAfter(cfg, p) > manySyncs {
					cut = p.index
					continue
				}
			}
			if size <= max(limit, min(2*snapshotBytes, cfg.RetainedForCatchUp)) {
				break
			}
		} else if size <= limit && now-p.at < keep {
			break
		}
		cut = p.index
	}
	return cut
}

// Shed is Cut for a voter that is short of memory, which keeps only the entries after the index needed.
// It drops none unless that frees more than some bytes, since a follower that is storing a snapshot would then need another.
func (r *Retention) Shed(needed uint64, least int64) (cut uint64) {
	n := 0
	for n+1 < len(r.points) && r.points[n+1].index <= needed {
		n++
	}
	if n == 0 || r.points[n].applied-r.points[0].applied <= least {
		return 0
	}
	r.points = r.points[n:]
	return r.points[0].index
}

// manySyncs is far more than it takes to store a snapshot.
const manySyncs = 100

// syncsAfter estimates how often a follower must sync to store the entries after p. Each time it gets a window, or one entry.
func (r *Retention) syncsAfter(cfg *Config, p cutPoint) int64 {
	entries := int64(r.points[len(r.points)-1].index - p.index)
	return min(entries, (r.Applied-p.applied)/int64(max(cfg.Window, cfg.RoundBytes, 1)))
}
