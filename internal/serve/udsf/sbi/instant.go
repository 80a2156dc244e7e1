package sbi

import (
	"encoding/json"
	"errors"
	"strings"
	"time"
)

// An Instant is the standard's DateTime. A time.Time by itself reads neither the escapes of JSON, nor a t or z in lower case.
type Instant struct{ time.Time }

// UnmarshalJSON takes a string in the form of RFC 3339.
func (i *Instant) UnmarshalJSON(quoted []byte) error {
	var text string
	if json.Unmarshal(quoted, &text) != nil || i.UnmarshalText([]byte(strings.ToUpper(text))) != nil {
		return errors.New("an instant must be as in RFC 3339, like 2027-01-31T08:00:00Z or 2027-01-31T09:00:00.5+01:00")
	}
	return nil
}
