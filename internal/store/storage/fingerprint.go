package storage

import (
	"crypto/sha256"
	"path/filepath"
	"slices"

	"example.com/muster/internal/store/binfmt"
)

// Keep reads a file back because something else may have written it, and its writeback may have failed unnoticed. That is
// costly when dozens of voters restart on one device. So a writer that stops in good order leaves the fingerprints of
// the files that it has synced, and a file that still has one is not read back. See journal/a-voters-return.md.

// A Fingerprint stands for a file as it is now. It includes the time of the inode's last
// change, which no program can set, so a copy has another even if it is written over the original. Zero is none.
type Fingerprint uint64

func fingerprintOf(file File, info Info) Fingerprint {
	changed, err := file.Changed()
	if err != nil {
		return 0
	}
	sum := sha256.Sum256(binfmt.AppendNumbers(nil, info.Device, info.Inode, uint64(info.Size), uint64(info.Modified), uint64(changed)))
	return Fingerprint(le.Uint64(sum[:]))
}

// Fingerprints returns those of the log's finished files that are still as this Writer synced them. It has none after a failure.
func (o *Writer) Fingerprints() (synced []Fingerprint) {
	_ = o.do("looking at the log", func() error {
		log := o.current()
		for _, f := range log.files() {
			if f == log.open {
				continue
			}
			file, err := o.folder.Open(filepath.Base(f.path))
			if err != nil {
				continue
			}
			fingerprint := fingerprintOf(file, f.info) // first, so that a write meanwhile spoils it
			if info, err := file.Stat(); err == nil && info == f.info && fingerprint != 0 {
				synced = append(synced, fingerprint)
			}
			file.Close()
		}
		return nil
	})
	return synced
}

// TakeAsSynced tells Keep of fingerprints that some Writer has given.
func (f *LogInfo) TakeAsSynced(synced []Fingerprint) {
	f.files = slices.Clone(f.files) // a ScanCache shares them
	for i := range f.files {
		file := &f.files[i]
		file.onDevice = file.onDevice || file.fingerprint != 0 && slices.Contains(synced, file.fingerprint)
	}
}
