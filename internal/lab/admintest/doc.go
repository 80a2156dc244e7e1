// Package admintest has the fake fleet on which the operator's procedures are tested.
package admintest
