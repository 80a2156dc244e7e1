// Package adminapi is the contract of a voter's HTTP port: its paths, and the
// JSON that they carry. Package server answers it and package admin calls it,
// and neither imports the other.
//
// Operators run binaries of other versions than their voters, so a field may
// be added here, but not renamed or given another meaning.
package adminapi

import "crypto/tls"

// UpToDateQuery makes ReadyPath also need the voter to have stored what its group has committed.
const UpToDateQuery = "up-to-date"

// The paths that only read. ReadyPath and LivePath need no credential.
const (
	ReadyPath   = "/readyz"
	LivePath    = "/livez"
	MetricsPath = "/metrics"
	// StatusPath answers with a [Status].
	StatusPath = "/v1/status"
	// MembersPath, followed by a group's number, answers with the client
	// addresses of that group's voters, as far as the routing hints know them.
	// After the five come those of processes that have moved, and are looking for their group.
	MembersPath = "/v1/members/"
	// TargetsPath answers with a list of [Targets], which is Prometheus's HTTP service discovery.
	TargetsPath = "/v1/targets"
)

// The paths by which a fleet's files spread. They need TLS, and a bundle.Login in LoginHeader in place of a password.
const (
	// BundlePath answers a GET with the voter's bundle, or with 304 if If-None-Match has its ID.
	// It takes a POST of another, and answers with a [BundleReceipt].
	BundlePath = "/v1/bundle"
	// BundleHeadPath is BundlePath's GET without the packets.
	BundleHeadPath = "/v1/bundle/head"
	LoginHeader    = "Muster-Login"
)

// Binding returns what a bundle.Login signs. Both ends of a TLS connection have it, and no other connection does.
func Binding(state tls.ConnectionState) ([]byte, error) {
	return state.ExportKeyingMaterial("EXPERIMENTAL muster bundle login", nil, 32)
}

// BundleIsPath, followed by an ID, answers 200 if that is the ID of the voter's bundle. It needs no credential.
const BundleIsPath = "/v1/bundle/is/"

// A BundleReceipt says which bundle a voter has, once it has been offered one.
type BundleReceipt struct {
	ID string `json:"id"`
	// NeedsPackets asks for the offer again, with all its packets.
	NeedsPackets bool `json:"needs_packets,omitzero"`
}

// Targets are the HTTP addresses of voters.
type Targets struct {
	Targets []string `json:"targets"`
}

// The paths that need the operator's signature. What is signed and what the
// signature allows are part of the protocol, so package voter defines them.
const (
	// SurveyPath takes a POST of a fleet.Permit, and answers with an orders.Plan. The query "side" may name a history.
	SurveyPath = "/v1/survey"
	// OrderPath takes a POST of a orders.Order. It answers 200 if the voter has
	// begun on it, 403 if the signature is bad, 409 if the voter's evidence is
	// against it, and 503 if the voter is too busy to say.
	OrderPath = "/v1/order"
)
