package storage

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// subdir is a subdirectory being read. Its files stay open until close, so reading
// carries on even if their owner deletes them.
type subdir struct {
	folder Folder
	name   string
	path   string
	secret uint64 // known after readManifest
	salts  salts  // known after readSalts
	opened []*frameReader
	// notesCold has it noted, before each file of a log is read, whether any of it is cached.
	notesCold bool
}

func (d *Dir) openSubdir(root Folder, name string) (*subdir, error) {
	folder, err := root.Folder(name)
	if err != nil {
		return nil, err
	}
	return &subdir{folder: folder, name: name, path: filepath.Join(d.path, name)}, nil
}

func (s *subdir) close() {
	for _, r := range s.opened {
		r.file.Close()
	}
	s.folder.Close()
}

func (s *subdir) open(name string) (*frameReader, error) {
	r, err := openFrames(s.folder, name, filepath.Join(s.path, name))
	if err == nil {
		s.opened = append(s.opened, r)
	}
	return r, err
}

// openLogFile opens a file of a log.
func (s *subdir) openLogFile(name fileName) (*frameReader, error) {
	r, err := s.open(name.String())
	if err != nil {
		return nil, err
	}
	salt, kept := s.salts[saltKey{name.kind(), name.number}]
	if !kept {
		salt = name.salt(s.secret)
	}
	r.salt = salt
	if file, ok := r.file.(File); ok && s.notesCold {
		r.cold = file.IsCold()
	}
	return r, nil
}

func (s *subdir) missing(name string) error {
	return &damage{file: filepath.Join(s.path, name), problem: "the file is missing"}
}

func (s *subdir) readManifest() (manifestBody, error) {
	r, err := s.open(manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		return manifestBody{}, s.missing(manifestName)
	} else if err != nil {
		return manifestBody{}, err
	}
	r.salt, err = r.preamble(manifestKind)
	if err != nil {
		return manifestBody{}, err
	}
	body, err := r.nextRequired()
	if err != nil {
		return manifestBody{}, err
	}
	manifest, ok := parseManifest(body)
	if !ok {
		return manifestBody{}, r.damaged(preambleBytes, malformed)
	}
	s.secret = r.salt
	return manifest, nil
}

func readSnapshotHead(r *frameReader) (snapshotHead, error) {
	body, err := r.head(snapshotKind)
	if err != nil {
		return snapshotHead{}, err
	}
	head, ok := parseSnapshotHead(body)
	if !ok {
		return snapshotHead{}, r.damaged(preambleBytes, malformed)
	}
	return head, nil
}

// readState reads a snapshot whose head has been read, with its reply segments before it.
func readState(replySegments []*frameReader, snapshot *frameReader, chunk func([]byte) error) error {
	for _, replySegment := range replySegments {
		if _, err := replySegment.head(replySegmentKind); err != nil {
			return err
		}
		if err := readChunks(replySegment, chunk); err != nil {
			return err
		}
	}
	return readChunks(snapshot, chunk)
}

func readChunks(r *frameReader, chunk func([]byte) error) error {
	defer r.release()
	for {
		body, err := r.nextRequired()
		if err != nil || len(body) == 0 {
			return err
		}
		if err := chunk(body); err != nil {
			return err
		}
	}
}
