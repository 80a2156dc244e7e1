package frontend

import "example.com/muster/internal/store/session"

// Bounds on one burst. A longer pipeline becomes several.
const (
	burstWeight = 512 * session.KeyWeight
	burstBytes  = 256 << 10
	// maxIdleBytes is the biggest finished burst that is kept for reuse.
	maxIdleBytes = 2 * burstBytes
)

// Bounds on one connection.
const (
	// No command is begun while this much output awaits the client. See readAheadIfNotReading.
	maxUnread = 16 << 20
	// maxReply bounds the reply to one command that names many keys.
	maxReply = 16<<20 + 64<<10
	// maxOverrun is the unread output at which a connection is dropped at once.
	// Only commands that were weighed before a new leader had caught up can reach it.
	maxOverrun = 4 * maxUnread
	// maxPatterns keeps the matching of one CONFIG GET short.
	maxPatterns = 32
	// maxFrameBeforeAuth is enough for HELLO and AUTH.
	maxFrameBeforeAuth = 4 << 10
	// maxCommandsBeforeAuth is how many commands a client may send without
	// giving a password that is accepted.
	maxCommandsBeforeAuth = 32
)

// maxUnauthenticated bounds the connections that have yet to give a password. Beyond
// it the oldest is dropped.
const maxUnauthenticated = 2 << 10

// The defaults of Config.MaxBuffered and Config.MaxClients.
const (
	maxBuffered = 256 << 20
	// DefaultMaxClients is how many connections a voter serves unless told otherwise.
	DefaultMaxClients = 10_000
)
