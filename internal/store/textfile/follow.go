package textfile

import (
	"bytes"
	"fmt"
	"sync"
	"time"
)

// Follow returns a source of what a file said at most a second ago. The file is parsed only when it has changed.
// If it is missing or bad, so is the answer: it may have been emptied in order to withdraw what it said.
func Follow[T any](path string, parse func([]byte) (*T, error)) func() (*T, error) {
	var mu sync.Mutex
	var value *T
	var parsed []byte
	var confirmed time.Time
	return func() (*T, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(confirmed) < time.Second {
			return value, nil
		}
		text, err := Read(path)
		if err != nil {
			return nil, err
		}
		if value == nil || !bytes.Equal(text, parsed) {
			changed, err := parse(text)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			value, parsed = changed, text
		}
		confirmed = time.Now()
		return value, nil
	}
}
