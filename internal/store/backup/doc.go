// Package backup is the folder that `muster backup` writes. It knows nothing of voters,
// so a backup can be verified with no fleet.
//
//	group-0000.sessions   one group's sessions and remembered replies, as pieces; with ".age" if encrypted
//	...
//	manifest.json         what each file holds, and its checksum
//	SHA256SUMS            of all the above, as sha256sum prints them; written last
//
// A backup has no seal, roster, term, address or credential, so nothing in it can vote,
// or lead to the fleet that it came from. It shows no version, fence or token either.
//
// Checksums are of the bytes as stored, so they can be checked without the key. They
// find accidents. The manifest's signature (signature.go) says who made the backup.
//
// Read manifest.go and piece.go for the format, then writer.go and reader.go.
// The files are kept in a folder (folder.go), or in one stream (stream.go).
// split.go divides a backup among another set of groups. salvage.go has the same files for the copies that old logs hold.
package backup
