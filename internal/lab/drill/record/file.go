package record

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
	"unique"
)

// format is raised when an old record would be misread.
const format = 1

// A line of a record's file, which is gzipped JSON. One field is set.
type line struct {
	Header   *Header   `json:",omitzero"`
	Exchange *Exchange `json:",omitzero"`
	Probe    *Probe    `json:",omitzero"`
	Mark     *Mark     `json:",omitzero"`
	Ban      *Ban      `json:",omitzero"`
	Finding  *Finding  `json:",omitzero"`
	End      bool      `json:",omitzero"`
}

// A Writer streams a record to a file, and is the record's clock. Any goroutine
// may use it. Close reports the first write that failed.
type Writer struct {
	began time.Time

	mu      sync.Mutex
	file    *os.File
	zipper  *gzip.Writer
	encoder *json.Encoder
	err     error
}

// NewWriter begins a record at path.
func NewWriter(path string, header Header) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	zipper, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // the level is valid
	w := &Writer{began: time.Now(), file: file, zipper: zipper, encoder: json.NewEncoder(zipper)}
	header.Format, header.Began = format, w.began
	w.write(line{Header: &header})
	return w, nil
}

// Now returns the time since the record began.
func (w *Writer) Now() time.Duration { return time.Since(w.began) }

// Exchange records an exchange.
func (w *Writer) Exchange(e Exchange) { w.write(line{Exchange: &e}) }

// Probe records a probe.
func (w *Writer) Probe(p Probe) { w.write(line{Probe: &p}) }

// Mark records a mark.
func (w *Writer) Mark(m Mark) { w.write(line{Mark: &m}) }

// Ban records a ban.
func (w *Writer) Ban(b Ban) { w.write(line{Ban: &b}) }

// Finding records a finding.
func (w *Writer) Finding(f Finding) { w.write(line{Finding: &f}) }

// Close ends the record.
func (w *Writer) Close() error {
	w.write(line{End: true})
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.zipper.Close(), w.file.Close())
}

func (w *Writer) write(l line) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = w.encoder.Encode(l)
	}
}

// Read loads a record. One that was cut short is returned as far as it goes.
func Read(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r, err := decode(bufio.NewReader(file))
	if err != nil {
		return nil, fmt.Errorf("%s is not a record that this version of muster drill wrote: %w", path, err)
	}
	return r, nil
}

func decode(from io.Reader) (*Record, error) {
	unzipped, err := gzip.NewReader(from)
	if err != nil {
		return nil, err
	}
	r := new(Record)
	for decoder := json.NewDecoder(unzipped); !r.Complete; {
		var l line
		if err := decoder.Decode(&l); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil {
			return nil, err
		}
		r.add(l)
	}
	if r.Header.Format != format {
		return nil, fmt.Errorf("its format is %d, not %d", r.Header.Format, format)
	}
	return r, nil
}

func (r *Record) add(l line) {
	switch {
	case l.Header != nil:
		r.Header = *l.Header
	case l.Exchange != nil:
		e := l.Exchange
		e.To, e.Request.Key = intern(e.To), intern(e.Request.Key)
		r.Exchanges = append(r.Exchanges, e)
	case l.Probe != nil:
		l.Probe.To, l.Probe.Boot = intern(l.Probe.To), intern(l.Probe.Boot)
		r.Probes = append(r.Probes, l.Probe)
	case l.Mark != nil:
		r.Marks = append(r.Marks, l.Mark)
	case l.Ban != nil:
		r.Bans = append(r.Bans, l.Ban)
	case l.Finding != nil:
		r.Findings = append(r.Findings, l.Finding)
	case l.End:
		r.Complete = true
	}
}

// intern lets millions of exchanges share their few distinct strings.
func intern(s string) string { return unique.Make(s).Value() }
