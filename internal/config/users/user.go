// Package users says who may do what: named users with a role and key prefixes,
// the hashes of their passwords, and the file that lists them. It does no I/O.
// Package fleet reads and writes the file, package frontend applies the limits to
// commands, and package server to HTTP requests.
package users

import (
	"cmp"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"example.com/muster/internal/config/password"
	"example.com/muster/internal/config/priority"
)

// Default names the user that every fleet has. It may do everything.
const Default = "default"

// Sweeper is the built-in user as which a voter frees its group's unused aliases.
const Sweeper = ReservedPrefix + "sweeper"

// ReservedPrefix begins the names under which Muster's own parts log in.
const ReservedPrefix = password.BuiltInPrefix

// Rights is a set of things that a user may do. A command or request needs one of them.
type Rights uint16

// The rights.
const (
	Connect Rights = 1 << iota // set up a connection, and learn where the groups are
	Read                       // read keys, within the user's prefixes
	Write                      // write them
	Observe                    // read a voter's status and metrics
	Operate                    // send requests that also carry the operator's signature, and take profiles

	CheckAliases // ask whether a session carries an alias, and revoke its token if not
	SweepAliases // list reservations, and release them
	Deliver      // bring a signed parcel of hash slots
	Unlisted     // send a command for which nobody has decided a permission

	// Everything is what the default user has.
	Everything = ^Rights(0)
)

// A Role is a set of rights that an operator can give to a user.
type Role string

var roles = map[Role]Rights{
	"read":    Connect | Read,
	"write":   Connect | Read | Write,
	"monitor": Connect | Observe,
}

// HasKeys reports whether the role reaches any key, and so whether prefixes apply to it.
func (r Role) HasKeys() bool { return roles[r]&Read != 0 }

// A User never changes once it is in a [Table], so connections may share it.
type User struct {
	Name string `json:"name"`
	Role Role   `json:"role,omitempty"`
	// Prefixes limit the keys, aliases and consumers that the user may name or see. With no
	// prefixes there is no limit. No prefix is empty.
	Prefixes []string `json:"prefixes,omitempty"`
	// MaxPriority is the highest that the user may claim. See [User.HighestPriority].
	MaxPriority priority.Class `json:"max_priority,omitempty"`
	// Hashes has one for each password or certificate, oldest first. There are two during a rotation.
	Hashes []Hash `json:"sha256"`

	rights Rights
}

// BuiltIn returns a user that is in no file.
func BuiltIn(name string, rights Rights, hashes ...Hash) *User {
	return &User{Name: name, Hashes: hashes, rights: rights}
}

// May reports whether the user has at least one of these rights.
func (u *User) May(oneOf Rights) bool { return u.rights&oneOf != 0 }

// HighestPriority returns the most that the user's commands may have.
func (u *User) HighestPriority() priority.Class {
	if u.rights == Everything {
		return priority.Emergency
	}
	return cmp.Or(u.MaxPriority, priority.Existing)
}

// Limited reports whether some keys are out of the user's reach.
func (u *User) Limited() bool { return len(u.Prefixes) > 0 }

// Reaches reports whether a key, an alias or a consumer's name is within the user's prefixes.
func (u *User) Reaches(name []byte) bool {
	for _, prefix := range u.Prefixes {
		if len(name) >= len(prefix) && name[0] == prefix[0] && string(name[:len(prefix)]) == prefix {
			return true
		}
	}
	return !u.Limited()
}

// SameLimits reports whether two versions of a user may do the same things.
func (u *User) SameLimits(other *User) bool {
	return u.rights == other.rights && slices.Equal(u.Prefixes, other.Prefixes)
}

// Accepts reports whether this is the hash of one of the user's passwords, in constant time.
func (u *User) Accepts(offered Hash) bool {
	matches := 0
	for _, known := range u.Hashes {
		matches |= subtle.ConstantTimeCompare(offered[:], known[:])
	}
	return matches == 1
}

// Bounds on a user. Every prefix may be compared with every key of a command or a page.
const (
	maxPrefixes    = 32
	maxPrefixBytes = 128
)

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

// check returns what is wrong with a named user, if anything.
func (u *User) check() error {
	switch {
	case !validName.MatchString(u.Name):
		return fmt.Errorf("%q cannot be a user's name: use 1 to 64 letters, digits and the signs . _ @ -, beginning with a letter or digit", u.Name)
	case u.Name == Default:
		return errDefault
	case strings.HasPrefix(u.Name, ReservedPrefix):
		return fmt.Errorf("names that begin with %q are Muster's own: choose another", ReservedPrefix)
	case roles[u.Role] == 0:
		return fmt.Errorf("the role of %s must be read, write or monitor, not %q", u.Name, u.Role)
	case u.Limited() && !u.Role.HasKeys():
		return fmt.Errorf("%s cannot have prefixes, because the role %s reaches no key", u.Name, u.Role)
	case len(u.Prefixes) > maxPrefixes:
		return fmt.Errorf("a user may have %d prefixes, and %s would have %d", maxPrefixes, u.Name, len(u.Prefixes))
	case len(u.Hashes) == 0:
		return fmt.Errorf("%s has no password", u.Name)
	}
	for _, prefix := range u.Prefixes {
		switch {
		case prefix == "" || len(prefix) > maxPrefixBytes || !utf8.ValidString(prefix):
			return fmt.Errorf("a prefix must have 1 to %d bytes of UTF-8, which %q does not", maxPrefixBytes, prefix)
		case strings.HasSuffix(prefix, "*"):
			return fmt.Errorf("a prefix is not a pattern: leave the * out of %q", prefix)
		}
	}
	return nil
}

var errDefault = errors.New("the user default is part of every fleet, and may do everything: " +
	"give its password to nobody, or change it with `muster rotate password`")

// A Hash is the [password.Verifier] of a password: its public key, or its SHA-256. Muster makes the passwords,
// each of at least 100 random bits, so they cannot be guessed, and a salt or a slow hash would add nothing.
type Hash password.Verifier

// HashOf hashes a password.
func HashOf(text string) Hash { return password.VerifierOf(text) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return errors.New("a password's hash must have 64 hexadecimal digits")
	}
	_, err := hex.Decode(h[:], text)
	return err
}
