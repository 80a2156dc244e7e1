package users

import "slices"

// Retire adds to [List.Retired].
func (l *List) Retire(hashes ...Hash) {
	for _, h := range hashes {
		if !l.isRetired(h) {
			l.Retired = append(l.Retired, h)
		}
	}
}

// RetireAllOf retires every credential of a list. That includes a monitor's, which may have reached keys, and may again.
func (l *List) RetireAllOf(other *List) {
	l.Retire(other.Default...)
	for _, u := range other.Users {
		l.Retire(u.Hashes...)
	}
}

// BeginRetiring retires every credential, unless some have been. Those made since are already kept from old snapshots,
// and would no longer be if they were retired.
func (l *List) BeginRetiring() {
	if len(l.Retired) == 0 {
		l.RetireAllOf(l)
	}
}

// SetDefault gives the default user passwords that an operator may have chosen. No file remembers the passwords that were dropped
// before the first were retired, and old snapshots know those. So from then on, any that the list does not have yet is retired too.
func (l *List) SetDefault(hashes []Hash) {
	l.Retired = slices.Clip(l.Retired) // which other copies of the list share
	for _, h := range hashes {
		if len(l.Retired) > 0 && !slices.Contains(l.Default, h) {
			l.Retire(h)
		}
	}
	l.Default = hashes
}

func (l *List) isRetired(h Hash) bool { return slices.Contains(l.Retired, h) }

// HasSuccessors reports whether some credentials have been retired, and one that reaches keys has been made since.
func (l *List) HasSuccessors() bool {
	return l.Successor(&User{Hashes: l.Default}) != Hash{} ||
		slices.ContainsFunc(l.Users, func(u User) bool { return u.Role.HasKeys() && l.Successor(&u) != Hash{} })
}

// Successor returns a credential of u that was made after others had been retired, or else zero. No old snapshot knows it.
func (l *List) Successor(u *User) Hash {
	for _, h := range u.Hashes {
		if len(l.Retired) > 0 && !l.isRetired(h) {
			return h
		}
	}
	return Hash{}
}

// A Rotation is the next step for a user that still has a retired credential.
type Rotation struct {
	User string
	// Step is "begin" or "finish".
	Step string
}

// RotationsDue leaves out the users that reach no key.
func (l *List) RotationsDue() (due []Rotation) {
	consider := func(name string, hashes []Hash) {
		switch {
		case !slices.ContainsFunc(hashes, l.isRetired):
		case len(hashes) == 1:
			due = append(due, Rotation{name, "begin"})
		default: // if the second is retired too, another rotation follows
			due = append(due, Rotation{name, "finish"})
		}
	}
	consider(Default, l.Default)
	for _, u := range l.Users {
		if u.Role.HasKeys() {
			consider(u.Name, u.Hashes)
		}
	}
	return due
}
