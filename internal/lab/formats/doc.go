// Package formats has no code. Its tests pin, in testdata, what passes between
// two builds of Muster: peer messages, signed texts, log entries, snapshots and
// the HTTP port's JSON.
//
// Formats that only their own package can reach are pinned there, by a file
// named format_test.go: the manifest and entry header (voter), the hello (peer),
// datagrams (routes), the files of a log (storage), and whole data directories (sim).
// The bundle is pinned by a join file in the testdata of package fleet.
package formats
