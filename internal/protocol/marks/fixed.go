package marks

import "slices"

// A group's fixed holders are all the voters of two neighbouring groups, which are the same in every
// fleet.toml that has them. They are the holders on which a group relies:
//
//   - A mark is stored once two fixed holders of either neighbour have it on disk.
//   - An automatic roll call needs to hear from four fixed holders of each neighbour.
//
// Any two of five meet any four, so a roll call hears of every stored mark. It is four, and
// not three, because three machines that are restored whole may carry three fixed holders with them.
// There are two neighbours so that marks are still stored while one of them is down.
const storers = 2

// Neighbours returns the groups whose voters are a group's fixed holders, if the fleet has those groups. They are
// the two before it, which no resize retires first. Groups 0, 1 and 2 are each other's.
func Neighbours(group int) [2]int {
	switch group {
	case 0:
		return [2]int{1, 2}
	case 1:
		return [2]int{0, 2}
	}
	return [2]int{group - 1, group - 2}
}

// countIn counts the holders of one group that pass a test.
func countIn(group int, holders []Place, test func(Place) bool) (passed, all int) {
	for _, h := range holders {
		if h.Group == group {
			all++
			if test(h) {
				passed++
			}
		}
	}
	return passed, all
}

// IsStored reports whether a group's mark is stored, given which of its holders have it.
// A group without fixed holders has nothing to wait for.
func IsStored(group int, holders []Place, has func(Place) bool) bool {
	fixed := 0
	for _, neighbour := range Neighbours(group) {
		having, all := countIn(neighbour, holders, has)
		if all > 0 && having >= min(storers, all) {
			return true
		}
		fixed += all
	}
	return fixed == 0
}

// isStored is IsStored without a neighbour that a shrink may retire at any moment, and with it the only copies of a mark.
// That can only be group 2, once it and all later groups are empty. A roll call still asks it for the marks that it has.
func (q *query) isStored(has func(Place) bool) bool {
	l := q.link
	leaving := l.Group < 2 && l.TwoSuffice != nil && l.TwoSuffice()
	return IsStored(l.Group, q.holders, func(h Place) bool { return (!leaving || h.Group < 2) && has(h) })
}

// AreHeard reports whether the holders that pass a test include one of any two that have stored a group's mark.
func AreHeard(group int, holders []Place, answered func(Place) bool) bool {
	neighbours := Neighbours(group)
	return !slices.ContainsFunc(neighbours[:], func(neighbour int) bool { return mayMiss(neighbour, holders, answered) })
}

// mayMiss reports whether a neighbour could have stored a mark with only those of its holders that fail a test.
func mayMiss(neighbour int, holders []Place, test func(Place) bool) bool {
	passed, all := countIn(neighbour, holders, test)
	return all > 0 && all-passed >= min(storers, all)
}

// unheard returns the silent fixed holders of each neighbour that may have stored a mark which this query has missed.
//
// A fixed holder that has no mark may have lost its disk, so it is not one of the four. But if all five
// have answered, there is nobody left to ask. That is how a new group restarts, or one with a new key.
func (q *query) unheard() (silent []Place) {
	for _, neighbour := range Neighbours(q.link.Group) {
		for _, h := range q.silent() {
			if h.Group == neighbour && mayMiss(neighbour, q.holders, q.Showed) {
				silent = append(silent, h)
			}
		}
	}
	return silent
}

// FixedHolders returns how many this process's fleet.toml gives its group.
func (l *Link) FixedHolders() (fixed int) {
	for _, neighbour := range Neighbours(l.Group) {
		_, all := countIn(neighbour, l.holders(), func(Place) bool { return true })
		fixed += all
	}
	return fixed
}
