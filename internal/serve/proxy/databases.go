package proxy

import (
	"fmt"
	"strconv"
	"strings"
)

// Databases gives each number that SELECT takes the prefix of its keys in the fleet.
type Databases map[int]string

// maxPrefix leaves most of a pattern's 128 bytes to the program.
const maxPrefix = 32

// numbered takes the argument of a SELECT.
func (d Databases) numbered(word []byte) (number int, exists bool) {
	number, err := strconv.Atoi(string(word))
	_, exists = d[number]
	return number, err == nil && exists
}

// after returns the database that a connection will have once a command has been handled.
func (d Databases) after(selected int, cmd *command, words [][]byte, inTransaction bool) int {
	if cmd.Name == "SELECT" && cmd.Takes(len(words)) && !inTransaction {
		if number, exists := d.numbered(words[1]); exists {
			return number
		}
	}
	return selected
}

// ParseDatabases takes entries of the form N=PREFIX.
func ParseDatabases(entries []string) (Databases, error) {
	databases := Databases{}
	for _, entry := range entries {
		digits, prefix, hasPrefix := strings.Cut(entry, "=")
		number, err := strconv.Atoi(digits)
		_, repeated := databases[number]
		switch {
		case !hasPrefix || err != nil || number < 0:
			return nil, fmt.Errorf("%q is not a number and a prefix, as 1=calls: is", entry)
		case repeated:
			return nil, fmt.Errorf("database %d is given twice", number)
		case strings.ContainsAny(prefix, "{}"):
			return nil, fmt.Errorf("the prefix %q has a brace, which would change the keys' hash tags", prefix)
		case len(prefix) > maxPrefix:
			return nil, fmt.Errorf("the prefix %q has more than %d bytes", prefix, maxPrefix)
		}
		for other, taken := range databases {
			if strings.HasPrefix(prefix, taken) || strings.HasPrefix(taken, prefix) {
				return nil, fmt.Errorf("databases %d and %d would share keys, since one of %q and %q begins the other",
					other, number, taken, prefix)
			}
		}
		databases[number] = prefix
	}
	return databases, nil
}
