package fleet

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A group that a resize adds may start on storage from another history of the fleet, which has since been rolled
// back. So each grow has a random name, and such a group restarts by itself only from storage that has been in use
// under that name. The first time, it needs the resize's order, and the resize reads its logs before it gives that.
//
// The names are comments in fleet.toml. They thus reach a voter together with its group, by a bundle, a ConfigMap
// or a copy, and builds that would refuse an unknown setting still read the file.

// A grow is a resize that has put the groups from first to last in service.
type grow struct {
	first, last int
	name        string
}

var growLine = regexp.MustCompile(`(?m)^# Keep this line: groups (\d{1,5})-(\d{1,5}) were added by resize (\w+)\.`)

func parseGrows(text []byte) (grows []grow) {
	for _, match := range growLine.FindAllStringSubmatch(string(text), -1) {
		first, _ := strconv.Atoi(match[1])
		last, _ := strconv.Atoi(match[2])
		grows = append(grows, grow{first, last, match[3]})
	}
	return grows
}

func (c *Config) renderGrows() string {
	var text strings.Builder
	for _, g := range c.grows {
		fmt.Fprintf(&text, "# Keep this line: groups %d-%d were added by resize %s.\n", g.first, g.last, g.name)
	}
	return text.String()
}

// NamingGrow returns the configuration with a new name for the addition of its groups from the given one on.
func (c *Config) NamingGrow(first int) *Config {
	next := *c
	next.grows = slices.DeleteFunc(slices.Clone(c.grows), func(g grow) bool { return g.first >= first && g.last < c.Groups })
	next.grows = append(next.grows, grow{first, c.Groups - 1, rand.Text()})
	return &next
}

// GrowOf returns the name of the latest grow that has added a group, or "" if none with a name has.
func (c *Config) GrowOf(group int) string {
	for _, g := range slices.Backward(c.grows) {
		if g.first <= group && group <= g.last {
			return g.name
		}
	}
	return ""
}

// admittedFile is in a voter's data directory, which is all the storage that a pod has.
const admittedFile = "admitted"

// AdmittedBy returns the name of the latest grow under which a data directory has been in use, or "".
func AdmittedBy(dataDir string) string {
	name, _ := os.ReadFile(filepath.Join(dataDir, admittedFile))
	return string(name)
}

// RecordAdmitted notes that a data directory is in use under a grow's name.
func RecordAdmitted(dataDir, grow string) error {
	return writeFiles(dataDir, file{admittedFile, []byte(grow), secret})
}
