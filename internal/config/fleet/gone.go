package fleet

import (
	"os"
	"slices"
	"strings"
)

// goneFile lists the hosts that an operator has called dead, and that could not be revoked yet. Once its
// voters have moved, such a host looks like a new one, and a plan would give it the most.
const goneFile = "gone"

func (c *Config) gone() []string {
	text, _ := os.ReadFile(c.path(goneFile)) // without it, a move waits for the host and says what to do
	return strings.Fields(string(text))
}

// RecordGone adds hosts to that list, or takes them off it.
func (c *Config) RecordGone(gone bool, hosts ...string) error {
	text, err := readIfAny(c.path(goneFile))
	if err != nil {
		return err
	}
	before := strings.Fields(string(text))
	after := slices.DeleteFunc(slices.Clone(before), func(host string) bool { return slices.Contains(hosts, host) })
	if gone {
		after = append(after, hosts...)
	}
	if slices.Equal(before, after) {
		return nil
	} else if len(after) == 0 {
		return os.Remove(c.path(goneFile))
	}
	return writeFiles(c.Dir, file{goneFile, []byte(strings.Join(after, "\n") + "\n"), public})
}

// Destinations returns the hosts to which a plan may move voters.
func (c *Config) Destinations() []Host {
	gone := c.gone()
	return slices.DeleteFunc(c.Members(), func(h Host) bool {
		return slices.Contains(gone, h.Name) && len(c.VotersOn(h.Name)) == 0
	})
}
