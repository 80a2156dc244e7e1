// Package tlswear says when a TLS connection is to be replaced. crypto/tls never changes a
// connection's keys unasked, and RFC 8446 advises at most about 390 GB under one key of AES-GCM.
package tlswear

// Limit is the bytes after which a connection is worn. Whoever finds that dials another, and uses the worn one only until that is open.
const Limit = 256 << 30
