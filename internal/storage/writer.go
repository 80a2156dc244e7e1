package storage

import "fmt"

// maxIdleBuffer is the largest buffer that a writer keeps between writes.
const maxIdleBuffer = 1 << 20

// frameWriter writes one file. It begins as a draft under a temporary name.
type frameWriter struct {
	folder  Folder
	file    File
	name    string
	salt    uint64
	written int64
	pending []byte
}

func newDraft(folder Folder, name string, k kind, salt uint64) (*frameWriter, error) {
	file, err := folder.Create(name + newSuffix)
	if err != nil {
		return nil, err
	}
	return &frameWriter{folder: folder, file: file, name: name, salt: salt, pending: appendPreamble(nil, k, salt)}, nil
}

// add queues a frame.
func (w *frameWriter) add(body []byte) error {
	return w.build(func(buf []byte) []byte { return append(buf, body...) })
}

// addRecord queues a frame that holds r.
func (w *frameWriter) addRecord(r Record) error {
	return w.build(func(buf []byte) []byte { return appendRecord(buf, r) })
}

func (w *frameWriter) build(appendBody func([]byte) []byte) error {
	start := len(w.pending)
	w.pending = appendBody(append(w.pending, make([]byte, headerBytes)...))
	header, body := w.pending[start:][:headerBytes], w.pending[start+headerBytes:]
	if int64(len(body)) > maxFrameBytes {
		return fmt.Errorf("a record of %d bytes is too large for %s", len(body), w.name)
	}
	fillHeader(header, body, w.salt, w.written+int64(start))
	return nil
}

// write hands the queued frames to the file system, in one call.
func (w *frameWriter) write() error {
	n, err := w.file.Write(w.pending)
	w.written += int64(n)
	w.pending = w.pending[:0]
	if cap(w.pending) > maxIdleBuffer {
		w.pending = nil
	}
	return err
}

func (w *frameWriter) sync() error {
	if err := w.write(); err != nil {
		return err
	}
	return w.file.Sync()
}

// publish makes a draft durable under its real name, and leaves it open.
func (w *frameWriter) publish() (Info, error) {
	if err := w.sync(); err != nil {
		return Info{}, err
	}
	info, err := w.file.Stat()
	if err != nil {
		return Info{}, err
	}
	if info.Size != w.written {
		return Info{}, fmt.Errorf("%w: %s changed while it was written", ErrDisturbed, w.name)
	}
	if err := w.folder.Rename(w.name+newSuffix, w.name); err != nil {
		return Info{}, err
	}
	return info, w.folder.Sync()
}

// finish closes the file. After a failure it also removes the draft, which may be what filled
// the disk; if even that fails, the draft goes when its subdirectory is pruned.
func (w *frameWriter) finish(err error) {
	if err != nil {
		_ = w.folder.Remove(w.name + newSuffix)
	}
	w.file.Close()
}
