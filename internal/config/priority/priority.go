// Package priority names the classes by which an overloaded group chooses what to serve.
package priority

import (
	"fmt"
	"strings"
)

// A Class is served before those that are less.
type Class uint8

// The classes.
const (
	Auto      Class = iota // none is claimed: New for creates and reservations, and otherwise Existing
	New                    // a session that does not exist yet, or work that can wait
	Existing               // a session that is under way
	Emergency              // an emergency call
)

var names = [...]string{"auto", "new", "existing", "emergency"}

func (c Class) String() string { return names[min(c, Emergency)] }

// MarshalText implements encoding.TextMarshaler.
func (c Class) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Class) UnmarshalText(text []byte) error {
	for i, name := range names {
		if strings.EqualFold(string(text), name) {
			*c = Class(i)
			return nil
		}
	}
	return fmt.Errorf("a priority must be emergency, existing, new or auto, not %.32q", string(text))
}
