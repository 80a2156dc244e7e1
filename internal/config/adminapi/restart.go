package adminapi

import "example.com/muster/internal/protocol/roster"

// RestartPath takes a signed call with a [Restart], and has the voter's `muster up` stop
// all its voters and start afresh, from whatever binary is installed by then.
const RestartPath = "/v1/restart"

// A Restart names the process that is to pass it on, so that it cannot be replayed.
type Restart struct {
	Boot roster.BootKey `json:"boot"`
}
