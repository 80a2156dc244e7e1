// Package tier tells a test how long it may take.
//
// Plain `go test` is the quick tier. The build tag "full" adds the files that start fleets of real voters, and
// lengthens the searches that ask this package. CONTRIBUTING.md says which command runs which tier.
package tier

import "testing"

// Quick reports whether a search should be brief: without the tag "full", or with -short.
func Quick() bool { return !full || testing.Short() }
