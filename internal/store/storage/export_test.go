package storage

// Reframe keeps the preamble of a file and gives it these bodies, with good checksums,
// so that a fuzzer gets past them.
func Reframe(file []byte, bodies [][]byte) []byte {
	w := frameWriter{salt: le.Uint64(file[8:]), pending: file[:preambleBytes:preambleBytes]}
	for _, body := range bodies {
		_ = w.add(body)
	}
	return w.pending
}

// Bodies is the inverse of Reframe, for a sound file.
func Bodies(file []byte) (bodies [][]byte) {
	for rest := file[preambleBytes:]; len(rest) >= headerBytes && le.Uint64(rest) == le.Uint64(file[8:])+uint64(len(file)-len(rest)); {
		end := headerBytes + int(le.Uint32(rest[8:]))
		if end > len(rest) || le.Uint32(rest[12:]) != checksum(checksum(0, rest[:12]), rest[headerBytes:end]) {
			break // only the marker has been written
		}
		bodies, rest = append(bodies, rest[headerBytes:end]), rest[end:]
	}
	return bodies
}

// SetVersion makes a file look as if another release had written it.
func SetVersion(file []byte, version byte) {
	file[7] = version
	le.PutUint32(file[16:], checksum(0, file[:16]))
}
