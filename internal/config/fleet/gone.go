package fleet

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// goneFile lists the hosts that an operator has called dead, and that could not be revoked yet. Once its
// voters have moved, such a host looks like a new one, and a plan would give it the most.
//
// The folder's list goes into its next bundle, so that every operator learns of it. A name leaves the bundle's only when that host is added again.
const goneFile = "gone"

// The folder's own list has NAME#GENERATION, so that it cannot condemn a later host of that name.
func (c *Config) gone() (hosts []string) {
	text, _ := os.ReadFile(c.path(goneFile)) // without it, a move waits for the host and says what to do
	for entry := range strings.FieldsSeq(string(text)) {
		if host := goneHost(entry); entry == host || entry == c.goneEntry(host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func goneHost(entry string) string {
	host, _, _ := strings.Cut(entry, "#")
	return host
}

func (c *Config) goneEntry(host string) string {
	members, _ := readParsed(c.path(membersPath), parseMembers)
	return fmt.Sprint(host, "#", members[host].Generation)
}

// Gone returns the hosts that have been called dead, here or in the bundle, and still have a key.
func (c *Config) Gone() (hosts []string) {
	published, _ := c.published(goneFile) // a bundle that cannot be read has no members either
	called := append(c.gone(), strings.Fields(string(published))...)
	for _, h := range c.Members() {
		if slices.Contains(called, h.Name) {
			hosts = append(hosts, h.Name)
		}
	}
	return hosts
}

// setGone adds some hosts to the draft's list, and takes one off it.
func (d *draft) setGone(add []string, remove string) {
	hosts := slices.Sorted(slices.Values(append(strings.Fields(string(d.files[goneFile])), add...)))
	hosts = slices.DeleteFunc(slices.Compact(hosts), func(host string) bool { return host == remove })
	if len(hosts) == 0 {
		delete(d.files, goneFile)
	} else {
		d.files[goneFile] = goneText(hosts)
	}
}

func goneText(hosts []string) []byte { return []byte(strings.Join(hosts, "\n") + "\n") }

// RecordGone adds hosts to the folder's list, or takes them off it.
func (c *Config) RecordGone(gone bool, hosts ...string) error {
	text, err := readIfAny(c.path(goneFile))
	if err != nil {
		return err
	}
	before := strings.Fields(string(text))
	after := slices.DeleteFunc(slices.Clone(before), func(entry string) bool { return slices.Contains(hosts, goneHost(entry)) })
	if gone {
		for _, host := range hosts {
			after = append(after, c.goneEntry(host))
		}
	}
	if slices.Equal(before, after) {
		return nil
	} else if len(after) == 0 {
		return os.Remove(c.path(goneFile))
	}
	return writeFiles(c.Dir, file{goneFile, goneText(after), public})
}

// Destinations returns the hosts to which a plan may move voters.
func (c *Config) Destinations() []Host {
	gone := c.Gone()
	return slices.DeleteFunc(c.Members(), func(h Host) bool {
		return c.Sites.Of(h) == Lost || slices.Contains(gone, h.Name) && len(c.VotersOn(h.Name)) == 0
	})
}
