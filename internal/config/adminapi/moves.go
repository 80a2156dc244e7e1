package adminapi

import "example.com/muster/internal/store/keyspace"

const (
	// MovePath takes a POST of a signed keyspace.Move, at the leader of its source or of its
	// target, and answers with a [MoveProgress] that a quorum has confirmed.
	//
	// The source carries the order out, and waits up to a second for the drop before it
	// answers. The target only reports. Repeating the order is safe.
	//
	// It answers 403 if the signature is bad, 400 if the move is not this group's, 421 if the
	// voter does not lead, and 503 if it cannot tell just now. A 421 has the leader's
	// client address in the header LeaderHeader.
	MovePath     = "/v1/move"
	LeaderHeader = "Muster-Leader"

	// MapPath answers a GET with the voter's hint of who owns each hash slot, as a keyspace.Map.
	MapPath = "/v1/map"

	// HoldingPath answers a signed call with a keyspace.Holding that a quorum has confirmed. LoggedPath is
	// for a group that has no leader, and answers with a voter.Logged. Either answers 503 if it cannot.
	HoldingPath = "/v1/holding"
	LoggedPath  = "/v1/holding/logged"

	// AmendPath takes a keyspace.Amendment as a signed call, at a group's leader, and answers as MovePath does.
	AmendPath = "/v1/amend"

	// ParcelPath is where the source's leader posts the parcel to the target's, or to one of its own followers, which passes it on.
	ParcelPath = "/v1/parcel"
	// SendingPath is where the target asks that voter whether it is sending the batch whose digest is the parameter sha256.
	SendingPath = "/v1/parcel/sending"
)

// MoveProgress is the reply to a POST to MovePath.
type MoveProgress struct {
	Stage keyspace.Stage `json:"stage"`
	// Reason says why the move has got no further, if that is known.
	Reason string `json:"reason,omitzero"`
}

// SenderHeader must come with a POST to ParcelPath. Its value is from courier.Sender.
const SenderHeader = "Muster-Sender"

// SenderSlotHeader, in the same request, names the slot to ask at SendingPath. Without it the target asks the leader.
const SenderSlotHeader = "Muster-Sender-Slot"
