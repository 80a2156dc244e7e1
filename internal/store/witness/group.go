package witness

import (
	"fmt"

	"example.com/muster/internal/store/keyspace"
)

// firstGroup is above the number of every data group, since each of those begins with a hash slot.
const firstGroup = keyspace.HashSlots

// Group returns the group number under which witness w runs, in its voters' configuration, messages and storage.
func Group(w int) int { return firstGroup + w }

// Of is the inverse of [Group]. It returns false for a data group.
func Of(group int) (w int, ok bool) { return group - firstGroup, Is(group) }

// Is reports whether a group is a witness.
func Is(group int) bool { return group >= firstGroup }

// GroupName returns what an operator calls a group, such as "group 3" or "witness 0".
func GroupName(group int) string {
	if w, ok := Of(group); ok {
		return fmt.Sprint("witness ", w)
	}
	return fmt.Sprint("group ", group)
}

// GroupFlag returns the flag that names a group to a command, such as "--group 3" or "--witness 0".
func GroupFlag(group int) string { return "--" + GroupName(group) }
