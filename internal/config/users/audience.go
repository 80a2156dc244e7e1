package users

import (
	"maps"
	"slices"
)

// Audience returns a function that gives the same small number to keys that the same users may write, for session.Audience.
// It returns nil if every user who may write reaches every key.
func (t *Table) Audience() func(key []byte) int {
	var writers []User
	byPrefix := map[string]int{}
	for _, u := range t.list.Users {
		if roles[u.Role]&Write != 0 && u.Limited() {
			writers = append(writers, u)
			for _, prefix := range u.Prefixes {
				byPrefix[prefix] = 0
			}
		}
	}
	if len(writers) == 0 {
		return nil
	}
	// Those who reach a key are those who reach the longest prefix that it has.
	var lengths []int
	numbers := map[string]int{}
	for _, prefix := range slices.Sorted(maps.Keys(byPrefix)) {
		names := ""
		for _, u := range writers {
			if u.Reaches([]byte(prefix)) {
				names += u.Name + " "
			}
		}
		if numbers[names] == 0 {
			numbers[names] = len(numbers) + 1
		}
		byPrefix[prefix], lengths = numbers[names], append(lengths, len(prefix))
	}
	slices.Sort(lengths)
	lengths = slices.Compact(lengths)
	return func(key []byte) int {
		for _, n := range slices.Backward(lengths) {
			if number := byPrefix[string(key[:min(n, len(key))])]; number != 0 {
				return number
			}
		}
		return 0
	}
}
