package adminapi

// These are signed calls at a group's leader, by which a recover repairs aliases.
const (
	// RecoveriesPath takes a list of session.Recovery, and answers once that is committed.
	RecoveriesPath = "/v1/recoveries"
	// RepairedPath takes the era of the group's last recovery before a repair of all aliases.
	RepairedPath = "/v1/repaired"
	// CounterPath answers with the last token that the group may have issued. FloorsPath takes a list of session.Floor.
	CounterPath = "/v1/counter"
	FloorsPath  = "/v1/floors"
	// RevokedPath takes a list of session.Floor, and answers with the group's own that are above those.
	RevokedPath = "/v1/revoked"
	// HeirsPath takes a list of keyspace.Range, and answers with each [Heir] whose alias or key is in one of them.
	HeirsPath = "/v1/heirs"
)

// An Heir is a session that has inherited an alias.
type Heir struct {
	Alias []byte `json:"alias"`
	Key   []byte `json:"key"`
}
