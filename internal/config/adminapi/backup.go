package adminapi

import (
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/store/writeid"
)

// The calls of a backup and a restore are POSTs that the operator signs (fleet.Call). The
// digest and the signature are in hexadecimal. Without them the answer is 403.
const (
	DigestHeader    = "Muster-Digest"
	SignatureHeader = "Muster-Signature"
)

const (
	// BackupPath asks any seated voter for its group's sessions. It answers with a [Cut] in
	// CutHeader, and a body of pieces as package backup frames them.
	//
	// The query's "challenge" must be the voter's current one, which changes with each
	// backup, so that a signed call cannot be replayed. If it is not, the answer is 409
	// with the current one in ChallengeHeader. The answer is 503 if the voter cannot now.
	// If the query has "replies", the group adds its remembered replies. If it has "descent", a long one goes in the body.
	BackupPath      = "/v1/backup"
	CutHeader       = "Muster-Cut"
	ChallengeHeader = "Muster-Challenge"

	// CopyPath is BackupPath for the hash slots in its body, a list of keyspace.Range. It includes what is frozen. A process whose
	// group has no leader answers from its own log. The cut has only HashSlots, which are all that the process has, and Last.
	CopyPath = "/v1/salvage/copy"
	// SalvagedPath gives a process a piece, with a "name" and an "index" in the query, for a founding whose order has that name.
	// It may be repeated. The answer is 410 if the process lacks the earlier pieces, or its group has a leader.
	SalvagedPath = "/v1/salvage/piece"

	// BackedUpPath tells a voter that a backup of the whole fleet was completed "at" a Unix
	// time, which is in the query. The voter only exports that as a metric, until it restarts.
	BackedUpPath = "/v1/backed-up"
)

// A Cut describes a group at the instant of its backup.
type Cut struct {
	Sessions int    `json:"sessions"`
	Counter  uint64 `json:"counter"`
	// HashSlots and Moving are as HashSlots and Moves in the status.
	HashSlots []keyspace.Range `json:"hash_slots,omitzero"`
	Moving    bool             `json:"moving,omitzero"`
	// HasReplies is set if the reply to every write that may yet be repeated is included.
	HasReplies bool `json:"has_replies,omitzero"`
	// DatedIDs is set if the group kept a horizon of IDs. Births then covers every dated ID that it had applied.
	DatedIDs bool          `json:"dated_ids,omitzero"`
	Births   writeid.Spans `json:"births,omitempty"`
	// Level is the feature level of its store. Release 7 gives none.
	Level int `json:"feature_level,omitzero"`
	// AwaitsRepair is set if the group is closed to aliases.
	AwaitsRepair bool `json:"awaits_repair,omitzero"`
	// Last is where the log of a copy ends.
	Last storage.EntryID `json:"last,omitzero"`
	// Descent is which writes a copy includes.
	Descent keyspace.Descent `json:"descent,omitzero"`
	// DescentBytes, if set, is the length of the Descent in JSON, which the body then has before its pieces.
	DescentBytes int64 `json:"descent_bytes,omitzero"`
}

const (
	// RestoreCheckPath changes nothing, and any process answers it with a [RestoreCheck].
	RestoreCheckPath = "/v1/restore/check"

	// RestoreLoadPath takes a piece as its body, and "id" and "floor" in its query. RestoreOpenPath
	// takes "id", "sessions" and "reservations". Both answer with a [RestoreProgress] that a
	// quorum has stored. They answer 409 if the group's state is against the call, and 503
	// if the voter does not lead or cannot tell. They may be repeated.
	RestoreLoadPath = "/v1/restore/load"
	RestoreOpenPath = "/v1/restore/open"
)

// A RestoreCheck says what a process can take.
type RestoreCheck struct {
	// StoreBytes is max_store_mib, or less if the process's memory limit is too low for that.
	StoreBytes int64 `json:"store_bytes"`
}

// RestoreProgress is how far a restore has come in one group.
type RestoreProgress struct {
	// WasOpen means that the group had been opened before. The other fields are then zero, but for Floor.
	WasOpen      bool   `json:"was_open,omitzero"`
	Floor        uint64 `json:"floor,omitzero"`
	Counter      uint64 `json:"counter"`
	Sessions     int    `json:"sessions"`
	Reservations int    `json:"reservations"`
}

// RestoreProgressOf describes the result of a Load or an Open that its group has accepted.
func RestoreProgressOf(r *session.Result) RestoreProgress {
	return RestoreProgress{r.Status == session.Exists, r.Fence, r.Version, int(r.N), int(r.Cursor)}
}
