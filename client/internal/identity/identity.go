// Package identity keeps a client with one fleet. Without TLS, nothing else
// tells it that a voter of another fleet has been given the address of one of its own.
package identity

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
)

// Section is the section of INFO that has the fleet's name.
const Section = "fleet"

// A Fleet is the first that a client has met. The zero value has met none.
type Fleet struct {
	name atomic.Pointer[string]
	eras sync.Map // by group, the last in which a voter stated no name
}

// Name is empty until a voter of this fleet has stated it.
func (f *Fleet) Name() string {
	if name := f.name.Load(); name != nil {
		return *name
	}
	return ""
}

// Admit returns an error if a name is another fleet's. A voter that is yet to be upgraded states none.
// If the first was such a voter, every name is admitted until [Fleet.Meet] has found its own, since the next to be heard need not be its fleet's.
func (f *Fleet) Admit(name string) error {
	f.name.CompareAndSwap(nil, &name)
	if own := f.Name(); name != own && name != "" && own != "" {
		return fmt.Errorf("the voter at this address belongs to the fleet %s, and this client to %s: to change fleets, restart the client", name, own)
	}
	return nil
}

// Meet takes the name that a voter has stated, and its group's era with the random ID of its founding.
// An era outlasts a rolling upgrade, and no other fleet has it. So it shows whose name that is.
func (f *Fleet) Meet(name string, group int, era string) {
	if own := f.name.Load(); f.Name() != "" {
		return
	} else if name == "" {
		f.eras.Store(group, era)
	} else if known, _ := f.eras.Load(group); known == era {
		f.name.CompareAndSwap(own, &name)
	}
}

// NameIn returns the fleet's name from a reply to INFO, if that has it.
func NameIn(info string) string {
	_, rest, _ := strings.Cut(info, "muster_fleet:")
	name, _, _ := strings.Cut(rest, "\r\n")
	return name
}
