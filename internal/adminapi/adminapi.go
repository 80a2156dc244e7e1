// Package adminapi is the contract of a voter's HTTP port: its paths, and the
// JSON that they carry. Package server answers it and package admin calls it,
// and neither imports the other.
//
// Operators run binaries of other versions than their voters, so a field may
// be added here, but not renamed or given another meaning.
package adminapi

// The paths that only read. ReadyPath and LivePath need no credential.
const (
	ReadyPath   = "/readyz"
	LivePath    = "/livez"
	MetricsPath = "/metrics"
	// StatusPath answers with a [Status].
	StatusPath = "/v1/status"
	// MembersPath, followed by a group's number, answers with the client
	// addresses of that group's voters, as far as the routing hints know them.
	MembersPath = "/v1/members/"
	// TargetsPath answers with a list of [Targets], which is Prometheus's HTTP service discovery.
	TargetsPath = "/v1/targets"
)

// Targets are the HTTP addresses of voters.
type Targets struct {
	Targets []string `json:"targets"`
}

// The paths that need the operator's signature. What is signed and what the
// signature allows are part of the protocol, so package voter defines them.
const (
	// SurveyPath takes a POST of a fleet.Permit, and answers with a voter.Plan.
	SurveyPath = "/v1/survey"
	// OrderPath takes a POST of a voter.Order. It answers 200 if the voter has
	// begun on it, 403 if the signature is bad, 409 if the voter's evidence is
	// against it, and 503 if the voter is too busy to say.
	OrderPath = "/v1/order"
)
