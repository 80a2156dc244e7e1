package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
)

// A file's time is only a hint that it has been written to, since backup agents and the like set times and change no byte.
// So a file with a new time is judged by its bytes. Its size and its last frame's header are compared at once, which
// exposes any other version of it. Check then verifies its checksums, a little in each call, since it may be very large.
// Last it is synced, since the same bytes may have been copied over it.

// auditBytes is about how much one Check reads, besides a suspect. A sync counts as syncCost of that.
const auditBytes, syncCost = 1 << 20, 64 << 10

// A lastFrame tells a file from every other, and from its own earlier versions. The header has the salt and a checksum.
type lastFrame struct {
	offset int64
	header [headerBytes]byte
}

// audits has, for each file with a new time, the offset up to which it has been verified since. It forgets
// those that a whole Check has not met.
type audits struct {
	verified, before map[writtenFile]int64
	budget           int64
}

func (a *audits) beginPass() { *a = audits{before: a.verified, budget: auditBytes} }

// audit is verify for Check.
func (o *Writer) audit(files ...writtenFile) error {
	a := &o.audits
	for _, f := range files {
		info, err := o.locate(f, f.info.Size)
		if err != nil {
			return err
		} else if info == f.info {
			continue
		}
		version := writtenFile{info: info, last: f.last}
		offset, begun := a.before[version]
		if !begun && f == o.manifest {
			o.suspect = suspect{o.current().open, preambleBytes}
		}
		if !begun || offset <= f.last.offset && a.budget > 0 {
			err = o.reread(f, func(file File, r *frameReader) (err error) {
				if offset <= preambleBytes && a.budget > 0 {
					if err := syncForeign(file); err != nil {
						return err
					}
					defer func() { a.budget -= syncCost }()
				}
				offset, err = a.advance(r, max(offset, preambleBytes), f.last.offset)
				return err
			})
		}
		if err != nil {
			return err
		}
		if a.verified == nil {
			a.verified = map[writtenFile]int64{}
		}
		a.verified[version] = offset
	}
	return nil
}

// A suspect is the segment that was open when the manifest got a new time. Appends replace
// its own time, so that cannot show whether something has been copied over the whole directory.
type suspect struct {
	logFile
	verified int64 // zero if there is none
}

// auditSuspect verifies the frames that it had then. No append changes those. It has a whole segment's budget of its own,
// since nothing else exposes a hole in that file, and until then the group counts on a disk that cannot restart it.
func (o *Writer) auditSuspect() error {
	s := &o.suspect
	find := func() bool {
		log := o.current()
		files := append(slices.Clone(log.closed), log.open)
		i := slices.IndexFunc(files, func(p logFile) bool { return p.name.with(openSuffix) == s.name })
		if i >= 0 {
			s.path = files[i].path
		}
		return i >= 0
	}
	if s.verified == 0 || s.verified > s.last.offset || !find() {
		*s = suspect{}
		return nil
	}
	err := o.readAgain(s.writtenFile, func(_ File, r *frameReader) (err error) {
		s.verified, err = (&audits{budget: defaultSegmentBytes}).advance(r, s.verified, s.last.offset)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || !find() { // it has just been closed or dropped
		return nil
	}
	return err
}

// advance verifies frames until the budget is spent or it is past the last, and returns the offset of the next.
func (a *audits) advance(r *frameReader, from, last int64) (int64, error) {
	for r.seek(from); r.offset <= last && a.budget > 0; {
		body, err := r.nextRequired()
		if err != nil {
			return 0, err
		}
		a.budget -= headerBytes + int64(len(body))
	}
	return r.offset, nil
}

// reread checks a file's size, preamble and last header, and then lets more read on.
func (o *Writer) reread(f writtenFile, more func(File, *frameReader) error) error {
	return o.readAgain(f, func(file File, r *frameReader) error {
		if r.size != f.info.Size {
			return r.damaged(0, "it has another size")
		}
		if err := f.compareEnds(r); err != nil {
			return err
		}
		return more(file, r)
	})
}

// readAgain takes any damage that read finds for another's write.
func (o *Writer) readAgain(f writtenFile, read func(File, *frameReader) error) error {
	file, err := o.folder.Open(filepath.Base(f.path))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	r := &frameReader{file: file, path: f.path, size: info.Size, salt: f.salt()}
	err = read(file, r)
	if isDamage(err) {
		return fmt.Errorf("%w: something else wrote to %s", ErrDisturbed, f.path)
	}
	return err
}

func (f writtenFile) compareEnds(r *frameReader) error {
	k := manifestKind
	if name, ok := parseFileName(filepath.Base(f.path)); ok {
		k = name.kind()
	}
	found := make([]byte, preambleBytes+headerBytes)
	ends := io.MultiReader(io.NewSectionReader(r.file, 0, preambleBytes), io.NewSectionReader(r.file, f.last.offset, headerBytes))
	if _, err := io.ReadFull(ends, found); err != nil {
		return r.asDamage(err)
	}
	if string(found) != string(append(appendPreamble(nil, k, found[7], r.salt), f.last.header[:]...)) {
		return r.damaged(0, "it is not as it was written")
	}
	return nil
}
