package report

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

// Save writes the result as JSON, with its summary first. A path that ends in .gz is compressed.
func (r *Result) Save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	if !strings.HasSuffix(path, ".gz") {
		return errors.Join(r.encode(f), f.Close())
	}
	z := gzip.NewWriter(f)
	return errors.Join(r.encode(z), z.Close(), f.Close())
}

func (r *Result) encode(w io.Writer) error {
	return json.NewEncoder(w).Encode(struct {
		Summary Summary `json:"summary"`
		*Result
	}{r.Summary(), r})
}

// Load reads what Save wrote.
func Load(path string) (*Result, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var in io.Reader = f
	if strings.HasSuffix(path, ".gz") {
		if in, err = gzip.NewReader(f); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	var r Result
	if err := json.NewDecoder(in).Decode(&r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(r.Steps) == 0 {
		return nil, fmt.Errorf("%s holds no result; make one with muster bench --json", path)
	}
	if r.Steps[0].Creates.h == nil {
		return nil, fmt.Errorf("%s is from an older muster bench; read it with that one", path)
	}
	for i := range r.Steps {
		if r.Steps[i].Reserved.h == nil { // from before --reserve-ahead
			r.Steps[i].Reserved = Fine()
		}
	}
	return &r, nil
}
