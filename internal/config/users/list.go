package users

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"example.com/muster/internal/store/binfmt"
)

// A List is the contents of a fleet's users.json.
type List struct {
	// Default has the hashes of the default user's passwords.
	Default []Hash `json:"default_sha256"`
	// Users are the named users, in the order in which they were added.
	Users []User `json:"users,omitempty"`
	// EverNamed is set by the first named user, and stays set. Without it, release 7 takes any name for the default user on loopback.
	EverNamed bool `json:"ever_named,omitempty"`
	// Retired are the credentials that old snapshots of the hosts accept. They still work, until they are rotated.
	// The list only grows. No release up to edbca18c takes a bundle that has it, so its restored hosts learn no later credential.
	Retired []Hash `json:"retired_sha256,omitempty"`
	// WitnessHosts are where a witness must be, to vouch for what a later credential reads. They are set if there are retired
	// ones, and the witnesses have hosts of their own. They are in this file so that no voter has a credential without them.
	WitnessHosts []string `json:"witness_hosts,omitempty"`
}

// Parse refuses a file that is cut short. It also refuses a field that it
// does not know, which could be a limit that this version would not enforce.
func Parse(text []byte) (List, error) {
	var l List
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&l); err != nil {
		return List{}, fmt.Errorf("it is not a list of users: %w", err)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return List{}, errors.New("something follows the list of users")
	}
	return l, l.Check()
}

// Check returns what is wrong with the list, if anything.
func (l *List) Check() error {
	if len(l.Default) == 0 {
		return errors.New("the default user has no password")
	}
	seen := map[string]bool{}
	for _, u := range l.Users {
		if err := u.check(); err != nil {
			return err
		}
		if seen[u.Name] {
			return fmt.Errorf("there is a user %s already: change it with `muster user set`, or choose another name", u.Name)
		}
		seen[u.Name] = true
	}
	return nil
}

// Text returns the list as its file has it.
func (l *List) Text() []byte { return binfmt.JSONFile(l) }

// Digest is equal for two lists with the same named users. It leaves out the default
// user, whose password an operator may have chosen, so that it can be shown.
func (l *List) Digest() string {
	sum := sha256.Sum256((&List{Users: l.Users, EverNamed: l.EverNamed}).Text())
	return hex.EncodeToString(sum[:8])
}

// Within returns the list without the credentials that a later one lacks, and with that one's limits. It gains no credential.
func (l List) Within(later *List) List {
	common := func(ours, theirs []Hash) []Hash {
		return slices.DeleteFunc(slices.Clone(ours), func(h Hash) bool { return !slices.Contains(theirs, h) })
	}
	var kept []User
	for _, u := range later.Users {
		if ours, err := l.Find(u.Name); err == nil {
			u.Hashes = common(ours.Hashes, u.Hashes)
			kept = append(kept, u)
		}
	}
	l.Default, l.Users = common(l.Default, later.Default), slices.DeleteFunc(kept, func(u User) bool { return len(u.Hashes) == 0 })
	return l
}

// Add adds a named user. Like every change, it must be followed by Check.
func (l *List) Add(u User) { l.Users, l.EverNamed = append(l.Users, u), true }

// Find returns a named user, which the caller may change.
func (l *List) Find(name string) (*User, error) {
	i := slices.IndexFunc(l.Users, func(u User) bool { return u.Name == name })
	switch {
	case name == Default:
		return nil, errDefault
	case i < 0:
		return nil, fmt.Errorf("there is no user %q: `muster user list` shows those that there are", name)
	}
	return &l.Users[i], nil
}

// Remove removes a named user.
func (l *List) Remove(name string) error {
	_, err := l.Find(name)
	l.Users = slices.DeleteFunc(l.Users, func(u User) bool { return u.Name == name })
	return err
}
