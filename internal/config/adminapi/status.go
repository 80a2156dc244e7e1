package adminapi

import (
	"fmt"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/writeid"
)

// Status is the reply to GET /v1/status.
type Status struct {
	voter.Status
	Fleet string `json:"fleet"`
	PID   int    `json:"pid"`
	// Build is what `muster version` prints for this process.
	Build string `json:"build"`
	// FeatureLevel is the highest that this process offers. The first release does not report it.
	FeatureLevel int `json:"feature_level,omitzero"`
	// Started tells two processes apart even if they have one address and one PID.
	Started time.Time `json:"started"`
	// Skew is not sent. Whoever asks works out from the reply's date how far its own clock is ahead of this process's.
	Skew time.Duration `json:"-"`
	// Machine and Zone say which voters may slow down or fail together.
	Machine string `json:"machine"`
	Zone    string `json:"zone,omitzero"`
	// Spread means that its pod was scheduled by a rule that gives no zone three of its group.
	Spread bool `json:"spread,omitzero"`
	// Stalled means that the voter is busy, most likely with its disk, and
	// that the rest is what it last said.
	Stalled bool `json:"stalled,omitzero"`
	// Credentials tell whether a step of a rotation has arrived.
	Credentials fleet.CredentialSummary `json:"credentials"`
	// Layout is the digest of the fleet.Layout in use. It tells whether the files of a resize have arrived.
	Layout string `json:"layout,omitzero"`
	// Async means that the layout says second_site = "async". The digest leaves that out, as release 7's does.
	Async bool `json:"async,omitzero"`
	// Bundle is the ID of the bundle in its folder, if there is one.
	Bundle string `json:"bundle,omitzero"`
	// RefusesLogins means that it has a leader, and yet cannot compare its bundle with a majority of its group.
	RefusesLogins bool `json:"refuses_logins,omitzero"`
	// AwaitingRestart names the settings and keys that have changed in its folder since it started.
	AwaitingRestart []string `json:"awaiting_restart,omitempty"`
	// HasServed means that its host has had a voter of this group, whatever its storage has now.
	HasServed bool `json:"has_served,omitzero"`
	// Owners is the keyspace.Map.OwnersDigest of the map by which it redirects clients.
	Owners uint64 `json:"owners,omitzero"`
	// StaleDeed is from a leader whose group serves hash slots that its deed lacks, or for which no present operator has signed.
	StaleDeed bool `json:"stale_deed,omitzero"`
	// Misdirection is from a leader whose group's route is wrong in the routing map. It is that route's leader.
	Misdirection string `json:"misdirection,omitzero"`
	// DNS says how the voter's look-ups are failing, if they are.
	DNS string `json:"dns,omitzero"`
	// Witness is set in a witness's voter, whose Group is above every data group's. WitnessLinks is set in one that has witnesses.
	Witness      *WitnessStatus `json:"witness,omitempty"`
	WitnessLinks []WitnessLink  `json:"witness_links,omitempty"`
	// Unmounted and HeirsHere are from a witness's process in two zones. They are the slots of that witness for which its
	// host lacks a disk that it should have, and those whose heirs its host has started, whether or not they run now.
	Unmounted []int `json:"unmounted,omitempty"`
	HeirsHere []int `json:"heirs_here,omitempty"`
	// Supervised means that it can have its host restarted, and Outdated that another binary would then run.
	Supervised bool `json:"supervised,omitzero"`
	Outdated   bool `json:"outdated,omitzero"`
	// StoreBytes is the size of the group's store. At StoreLimit, writes that would grow it get OOM.
	StoreBytes int64 `json:"store_bytes,omitzero"`
	StoreLimit int64 `json:"store_limit,omitzero"`
	// ReplyBytes is the part of StoreBytes that is remembered replies.
	ReplyBytes int64 `json:"reply_bytes,omitzero"`
	// MissedEvents have been dropped unread, and their consumers have yet to acknowledge that.
	MissedEvents uint64 `json:"missed_events,omitzero"`
	// ToleratedIDs are, by user, the writes that it would have refused for their IDs if the upgrade had been finished.
	ToleratedIDs map[string]writeid.Tally `json:"tolerated_ids,omitempty"`

	Counters     Counters  `json:"counters"`
	WriteLatency Histogram `json:"write_latency"`
	ReadLatency  Histogram `json:"read_latency"`
	SyncLatency  Histogram `json:"sync_latency"`
	Usage        Usage     `json:"usage"`
}

// CheckBounds verifies that a command can count and index by what a status says. Any voter's certificate is enough to give one.
func (s *Status) CheckBounds() error {
	claimed := 0
	for _, r := range s.HashSlots { // which may overlap after a rollback
		if err := keyspace.CheckRanges([]keyspace.Range{r}); err != nil {
			return err
		}
		claimed += r.Len()
	}
	if claimed > 8*keyspace.HashSlots {
		return fmt.Errorf("it claims %d hash slots", claimed)
	}
	for _, m := range s.Moves {
		if err := m.Move.Check(); err != nil {
			return err
		}
	}
	return nil
}

// Usage is what a process takes of its machine. Sizes are in bytes.
type Usage struct {
	// Memory is resident, and shared with no other process.
	Memory int64 `json:"memory"`
	// MemoryFree is what its machine could still give to programs. Only a process that stands by reports it.
	MemoryFree int64 `json:"memory_free,omitzero"`
	// CPUSeconds counts from the process's start.
	CPUSeconds float64 `json:"cpu_seconds"`
	// These describe the file system of its data directory, or are zero if that is unknown.
	DiskFree int64 `json:"disk_free"`
	DiskSize int64 `json:"disk_size"`
	// DiskID is equal for the processes that share that file system.
	DiskID string `json:"disk_id,omitzero"`
}

// Counters are the commands that this process has answered as leader.
type Counters struct {
	Reads  uint64 `json:"reads"`
	Writes uint64 `json:"writes"`
	// TurnedAway are the replies TRYAGAIN, CLUSTERDOWN, UNKNOWN and OOM, in any role.
	TurnedAway uint64 `json:"turned_away"`
}
