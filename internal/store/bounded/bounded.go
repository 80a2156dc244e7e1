// Package bounded reads input that must not take more than some memory. Unlike [io.LimitReader], it never passes off a part as the whole.
package bounded

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// ErrTooLong is in every error that a bound causes.
var ErrTooLong = errors.New("it is too long")

// A Reader fails once its source has more than a limit.
type Reader struct {
	source      io.Reader
	limit, left int64
}

// NewReader returns one that may read so many bytes.
func NewReader(source io.Reader, limit int64) *Reader {
	return &Reader{source: source, limit: limit, left: limit}
}

// Renew allows as many bytes again, for the next part of a stream.
func (r *Reader) Renew() {
	if r.left >= 0 {
		r.left = r.limit
	}
}

// Read fails only when it is asked for more than the limit, so a decoder that reads ahead gets all that is within it.
func (r *Reader) Read(p []byte) (n int, err error) {
	if r.left > 0 {
		n, err = r.source.Read(p[:min(int64(len(p)), r.left)])
		r.left -= int64(n)
		return n, err
	}
	if r.left == 0 {
		if _, err := io.ReadFull(r.source, make([]byte, 1)); err != nil {
			return 0, err
		}
		r.left = -1
	}
	return 0, fmt.Errorf("%w: at most %d bytes are read", ErrTooLong, r.limit)
}

// ReadAtMost is [io.ReadAll] for a source of at most so many bytes.
func ReadAtMost(source io.Reader, limit int64) ([]byte, error) {
	return io.ReadAll(NewReader(source, limit))
}

// DecodeList is [json.Unmarshal] for an array of at most so many objects. It counts them first, since three bytes of text can cost hundreds of memory.
func DecodeList[S ~[]T, T any](text []byte, most int, list *S) error {
	var counted []struct{}
	if err := json.Unmarshal(text, &counted); err != nil {
		return err
	} else if len(counted) > most {
		return fmt.Errorf("%w: a list has %d entries, and may have %d", ErrTooLong, len(counted), most)
	}
	var plain []T // whose type has no decoder that would call this again
	err := json.Unmarshal(text, &plain)
	*list = plain
	return err
}

// EachOfList visits the elements of a JSON array of any length, which may be null. Each may take so many bytes, and none is kept.
// It returns nil only if it has reached the array's end.
func EachOfList[T any](source io.Reader, limit int64, visit func(T) error) error {
	r := NewReader(source, limit)
	decoder := json.NewDecoder(r)
	if first, err := decoder.Token(); err != nil || first == nil {
		return err
	} else if first != json.Delim('[') {
		return errors.New("it is no list")
	}
	for decoder.More() {
		var element T
		if err := decoder.Decode(&element); err != nil {
			return err
		}
		if err := visit(element); err != nil {
			return err
		}
		r.Renew()
	}
	_, err := decoder.Token()
	return err
}
