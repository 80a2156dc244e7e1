package adminapi

import "example.com/muster/internal/protocol/voter"

// WitnessStatus is the part of a Status that only a witness's voter has.
type WitnessStatus struct {
	Number int `json:"number"`
	// Records counts those that it keeps, and Links the data voters' connections to it.
	Records  int                `json:"records"`
	Links    int                `json:"links"`
	Requests voter.RecordCounts `json:"requests"`
}

// A WitnessLink says whether a data voter can reach one of its group's witnesses.
type WitnessLink struct {
	Witness int `json:"witness"`
	// Leader is the client address of the witness's leader, or empty if the voter has no link to one.
	Leader string `json:"leader,omitzero"`
	// UnansweredSeconds is how long the voter has been asking it with no reply.
	UnansweredSeconds float64 `json:"unanswered_seconds,omitzero"`
}
