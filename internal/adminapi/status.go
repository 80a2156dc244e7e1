package adminapi

import (
	"example.com/muster/internal/fleet"
	"example.com/muster/internal/voter"
)

// Status is the reply to GET /v1/status.
type Status struct {
	voter.Status
	Fleet string `json:"fleet"`
	PID   int    `json:"pid"`
	// Stalled means that the voter is busy, most likely with its disk, and
	// that the rest is what it last said.
	Stalled bool `json:"stalled,omitzero"`
	// Credentials tell whether a step of a rotation has arrived.
	Credentials fleet.Holding `json:"credentials"`

	Counters     Counters  `json:"counters"`
	WriteLatency Histogram `json:"write_latency"`
}

// Counters are the commands that this process has answered as leader.
type Counters struct {
	Reads  uint64 `json:"reads"`
	Writes uint64 `json:"writes"`
}
