package server

import (
	"fmt"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// The values that each label can have. Every one is exported from the start,
// since Prometheus cannot see a counter's first increase from nothing.
var (
	states = []voter.State{
		voter.Unformed, voter.Waiting, voter.Joining, voter.Serving, voter.NoQuorum, voter.Refused, voter.RecoveryRequired,
	}
	steps     = []roster.Step{roster.Admit, roster.Retire, roster.Promote, roster.Abandon, roster.Reseal, roster.Replace}
	standings = []roster.Standing{roster.Superseded, roster.OlderEra, roster.Impostor}
	grounds   = []evidence.Grounds{evidence.IncumbentAnswers, evidence.SupersededStorage, evidence.ForeignStorage, evidence.ForkedStorage, evidence.OlderBuild}
	words     = []string{"MOVED", "TRYAGAIN", "CLUSTERDOWN", "UNKNOWN", "OOM", "NOAUTH", "ERR"}
)

// metrics serves a scrape from one view, so that its figures agree with each
// other, and the loop never touches a metrics library.
func (s *server) metrics(w http.ResponseWriter, r *http.Request) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(s.view(r.Context()), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	// A compressor would be a twentieth of an idle voter's memory.
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
}

// Describe implements prometheus.Collector. Describing nothing lets a view
// collect whatever it has.
func (v *view) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector. No key, value or owner is ever a label.
func (v *view) Collect(to chan<- prometheus.Metric) {
	e := exporter{to, prometheus.Labels{
		"fleet": v.status.Fleet, "group": strconv.Itoa(v.status.Group), "slot": strconv.Itoa(v.status.Slot),
		"machine": v.status.Machine,
	}}
	if v.status.Zone != "" {
		e = e.with("zone", v.status.Zone)
	}
	if w := v.status.Witness; w != nil {
		e = e.with("group", fmt.Sprint("w", w.Number))
	} else {
		v.collectHashSlots(e)
		v.collectClients(e)
	}
	v.collectStanding(e)
	v.collectWitnesses(e)
	v.collectUpkeep(e)
	v.collectProtocol(e)
	v.collectMachine(e)
	v.longTurns.collect(e)
}

func (v *view) collectStanding(e exporter) {
	s := &v.status
	for _, state := range states {
		e.with("state", state).gauge("state", "1 for the state that this process is in.", oneIf(s.State == state))
	}
	e.gauge("leader", "1 if this process believes that it leads its group.", oneIf(s.Role == voter.Leader))
	e.gauge("stalled", "1 if the voter was too busy to answer this scrape, so that its other figures are old.",
		oneIf(s.Stalled))
	e.gauge("era", "The term of the roll call that began this era.", float64(s.Era))
	if s.Roster != nil {
		e.gauge("slots", "How many slots the group has. It serves without any two.", float64(s.Roster.Slots()))
	}
	e.gauge("generation", "This incarnation's number in its slot, or 0 for a claimant.", float64(s.Generation))
	e.gauge("term", "The Raft term.", float64(s.Term))
	e.gauge("applied_index", "The last log entry applied.", float64(s.Applied))
	e.gauge("refused_copies", "Claimants that this leader has lately refused.", float64(len(s.RefusedCopies)))
	e.gauge("missing_entries", "Committed entries that its witnesses show the latched group to have lost, at the least.", float64(s.MissingEntries))
	for slot, lag := range s.Lag {
		e.with("of_slot", slot).gauge("lag_entries",
			"Entries that this leader has applied and a slot's voter has yet to store.", float64(lag))
	}
}

func (v *view) collectHashSlots(e exporter) {
	s := &v.status
	e.gauge("hash_slots_routed", "Hash slots that this process's routing map gives to its own group.",
		float64(keyspace.Count(v.owners.RangesOf(s.Group))))
	e.gauge("routes_digest", "A number that is equal for voters whose routing maps agree.", float64(s.Owners))
	e.with("of_group", nextOwner(v.owners, s.Group)).gauge("next_owner",
		"1, labelled with the next group that owns hash slots, so that a group cannot vanish unnoticed.", 1)
	if claims := s.HashSlots; s.Roster != nil {
		if claims == nil {
			claims = keyspace.Even(v.owners.FirstGroups()).RangesOf(s.Group)
		}
		e.gauge("hash_slots", "Hash slots that the group's log gives it.", float64(keyspace.Count(claims)))
	}
	frozen, held := agesOfMoves(&s.Status)
	e.gauge("move_frozen_seconds", "How long the oldest move from this group has had its hash slots frozen.", frozen)
	e.gauge("move_held_seconds", "The age of the oldest parcel that this leader has delivered and must still keep.",
		held)
}

// agesOfMoves returns the seconds of the oldest frozen move and of the oldest held parcel.
func agesOfMoves(s *voter.Status) (frozen, held float64) {
	for _, m := range s.Moves {
		if m.Held {
			held = max(held, m.Seconds)
		} else if m.Stage == keyspace.Frozen {
			frozen = max(frozen, m.Seconds)
		}
	}
	return frozen, held
}

// nextOwner returns the first group after the given one, counting round, that owns a hash slot.
func nextOwner(owners keyspace.Map, after int) int {
	distance := func(r keyspace.Range) int { return (r.Group - after - 1 + keyspace.HashSlots) % keyspace.HashSlots }
	return slices.MinFunc(owners.Ranges(), func(a, b keyspace.Range) int { return distance(a) - distance(b) }).Group
}

func (v *view) collectUpkeep(e exporter) {
	s := &v.status
	e.gauge("closed_for_restore", "1 if the group serves nothing until a restore has finished.",
		oneIf(s.Restore.Closed))
	e.gauge("certificate_expiry_timestamp_seconds", "When peers will begin to refuse this voter's certificate.",
		float64(s.Credentials.Expires.Unix()))
	e.gauge("backup_timestamp_seconds", "When this process last heard that a backup of the fleet was complete, or 0.",
		float64(v.backedUp))
	e.with("digest", s.Layout).gauge("layout_info", "1, labelled with the digest of fleet.toml and routes.pub.", 1)
	e.with("digest", s.Bundle).gauge("bundle_info", "1, labelled with the ID of its folder's bundle, if any.", 1)
	if s.Roster != nil {
		e.gauge("feature_level_used", "The group refuses builds below this feature level.",
			float64(max(s.Roster.Level, session.FirstLevel)))
	}
}

func (v *view) collectProtocol(e exporter) {
	c := &v.voter
	e.histogram("round_operations", "Operations in each round that had any.", v.timings.rounds)
	e.counter("diffed_entries_total", "Entries in which this leader has logged some value as a diff.", c.DiffedEntries)
	e.counter("elections_total", "Times that this process became leader.", c.Elections)
	e.counter("surveys_total", "Surveys that this process made.", c.Surveys)
	e.counter("roll_calls_total", "Roll calls that this process called.", c.RollCalls)
	e.counter("forks_total", "Times that this process saw two eras that had both committed.", c.Forks)
	e.counter("snapshots_sent_total", "Snapshots streamed to other voters.", c.SnapshotsSent)
	e.counter("snapshots_received_total", "Snapshots streamed from other voters.", c.SnapshotsReceived)
	countBy(e, "step", "roster_changes_total", "Roster changes applied. A handoff is an admit, a retire and a seat.",
		c.RosterChanges, steps)
	countBy(e, "grounds", "claims_refused_total", "Claims that this process refused as leader.", c.ClaimsRefused, grounds)
	countBy(e, "standing", "gate_refusals_total", "Messages refused because their sender no longer counts.",
		c.GateRefusals, standings)
}

func (v *view) collectClients(e exporter) {
	const latencyHelp = "Time from reading a command to having its reply, for commands that were answered."
	e.with("kind", "read").histogram("request_duration_seconds", latencyHelp, v.timings.reads)
	e.with("kind", "write").histogram("request_duration_seconds", latencyHelp, v.timings.writes)
	countBy(e, "word", "client_errors_total", "Error replies, by their first word.", v.clients.Errors, words)
	e.gauge("clients", "Open client connections.", float64(v.clients.Connections))
	e.gauge("overloaded", "1 while this leader cannot serve all that its clients send.", oneIf(v.clients.Overloaded))
	e.counter("client_evictions_total", "Clients dropped to free memory or connections.", v.clients.Evictions)
	e.counter("client_thread_changes_total", "Times that a busy leader has passed a connection to another thread.", v.clients.Moves)
	e.counter("client_splices_total", "Connections joined to the leader for clients that cannot reach it.", v.clients.Splices)
	e.gauge("sessions", "Sessions in the group.", float64(v.status.Sessions))
	e.gauge("store_bytes", "The approximate size of the group's sessions.", float64(v.status.StoreBytes))
	e.gauge("store_limit_bytes", "The size at which writes that grow the store are refused.", float64(v.status.StoreLimit))
	e.gauge("event_bytes", "Selected events that await their consumers. At event_buffer_mib the oldest are dropped.", float64(v.eventBytes))
	e.gauge("events_unread", "Events that await the consumer that is furthest behind.", float64(v.unreadEvents))
	e.gauge("events_missed", "Dropped events whose loss their consumers have yet to acknowledge.", float64(v.status.MissedEvents))
	e.counter("events_dropped_total", "Unread events that were dropped while this process led.", v.droppedEvents)
	e.gauge("owner_fences", "Fenced owners. At 4,096 no more can be fenced.", float64(v.fences))
}

func (v *view) collectMachine(e exporter) {
	e.histogram("sync_duration_seconds", "Time to append one record to the log and sync it.", v.timings.syncs)
	e.counter("checkpoints_total", "Snapshots written to shorten the log.", v.voter.Checkpoints)
	e.counter("disk_failures_total", "Incarnations given up because storage failed, filled up or was disturbed.",
		v.voter.DiskFailures)
	e.gauge("peer_links", "Open links to other processes of the group.", float64(v.peers.Links))
	e.counter("peer_messages_sent_total", "Messages sent to peers.", v.peers.MessagesSent)
	e.counter("peer_sent_bytes_total", "Bytes sent to peers, before TLS.", v.peers.BytesSent)
	e.counter("peer_messages_dropped_total", "Messages given up for want of a link, or of room on one.", v.peers.Dropped)
	e.counter("peers_rejected_total", "Peer connections with a bad certificate, hello or message.", v.peers.Rejected)
	e.gauge("private_memory_bytes", "Resident memory that no other process shares.", float64(v.status.Usage.Memory))
	if u := v.status.Usage; u.DiskSize > 0 {
		e.gauge("disk_free_bytes", "Free space on the data directory's file system.", float64(u.DiskFree))
		e.gauge("disk_size_bytes", "The size of that file system.", float64(u.DiskSize))
	}
	e.with("version", v.status.Build).with("go_version", runtime.Version()).gauge("build_info", "1, labelled with this process's build.", 1)
}

// An exporter sends metrics that have the same labels.
type exporter struct {
	to     chan<- prometheus.Metric
	labels prometheus.Labels
}

func (e exporter) with(label string, value any) exporter {
	e.labels = maps.Clone(e.labels)
	e.labels[label] = fmt.Sprint(value)
	return e
}

func (e exporter) desc(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("muster_"+name, help, nil, e.labels)
}

func (e exporter) gauge(name, help string, value float64) {
	e.to <- prometheus.MustNewConstMetric(e.desc(name, help), prometheus.GaugeValue, value)
}

func (e exporter) counter(name, help string, value uint64) {
	e.to <- prometheus.MustNewConstMetric(e.desc(name, help), prometheus.CounterValue, float64(value))
}

func (e exporter) histogram(name, help string, h adminapi.Histogram) {
	atMost, count := make(map[float64]uint64, len(h.Bounds)), uint64(0)
	for i, n := range h.Counts {
		count += n
		if i < len(h.Bounds) {
			atMost[h.Bounds[i]] = count
		}
	}
	e.to <- prometheus.MustNewConstHistogram(e.desc(name, help), count, h.Sum, atMost)
}

// countBy exports a counter for each key of counts, and a zero for each other expected key.
func countBy[K comparable](e exporter, label, name, help string, counts map[K]uint64, expected []K) {
	for key, n := range counts {
		e.with(label, key).counter(name, help, n)
	}
	for _, key := range expected {
		if _, counted := counts[key]; !counted {
			e.with(label, key).counter(name, help, 0)
		}
	}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
