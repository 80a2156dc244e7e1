package fleet

import (
	"bytes"
	"fmt"
	"time"
)

// confirmedFile has the time at which the operator's pod made the last code that this folder has taken.
const confirmedFile = "confirmed"

// LastConfirmed returns that time, or zero.
func (c *Config) LastConfirmed() (last time.Time, _ error) {
	text, err := readIfAny(c.path(confirmedFile))
	if err == nil && text != nil && last.UnmarshalText(bytes.TrimSpace(text)) != nil {
		err = fmt.Errorf("%s is damaged: delete it, and get a new code", c.path(confirmedFile))
	}
	return last, err
}

// RecordConfirmed sets it.
func (c *Config) RecordConfirmed(made time.Time) error {
	return writeFiles(c.Dir, file{confirmedFile, fmt.Appendln(nil, made.UTC().Format(time.RFC3339Nano)), public})
}
