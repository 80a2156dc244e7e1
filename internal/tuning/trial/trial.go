// Package trial switches between designs that are being compared. It goes once they have been measured.
package trial

import (
	"slices"
	"sync/atomic"
)

// Current names the designs in use. Package bench sets it.
var Current atomic.Pointer[[]string]

// On reports whether a design is in use now.
func On(name string) bool {
	current := Current.Load()
	return current != nil && slices.Contains(*current, name)
}
