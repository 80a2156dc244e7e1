package fleet

import (
	"crypto/rand"
	"errors"
	"fmt"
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
// The names are in fleet.toml, so they reach a voter together with its group, by a bundle, a ConfigMap or a copy.
// Builds of feature level 4 wrote them as comments, and refuse the setting. An edit may change neither form.

// A grow is a resize that has put the groups from first to last in service.
type grow struct {
	first, last int
	name        string
}

func (g grow) String() string { return fmt.Sprintf("%d-%d:%s", g.first, g.last, g.name) }

func (g *grow) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text), "%d-%d:%s", &g.first, &g.last, &g.name); err != nil || g.String() != string(text) {
		return errors.New("put back what `muster resize` wrote")
	}
	return nil
}

var (
	growsSetting = regexp.MustCompile(`(?m)^[ \t]*grows\s*=\s*\[[^\]]*\].*\n?`)
	growComment  = regexp.MustCompile(`(?m)^# Keep this line: groups (\d{1,5})-(\d{1,5}) were added by resize (\w+)\.`)
)

// readGrowComments takes the grows from a text's comments, unless it has the setting.
func (c *Config) readGrowComments(text []byte) {
	if len(c.Grows) > 0 {
		return
	}
	for _, match := range growComment.FindAllStringSubmatch(string(text), -1) {
		first, _ := strconv.Atoi(match[1])
		last, _ := strconv.Atoi(match[2])
		c.Grows, c.growsInComments = append(c.Grows, grow{first, last, match[3]}), true
	}
}

func (c *Config) renderGrows() string {
	var comments strings.Builder
	var words []string
	for _, g := range c.Grows {
		fmt.Fprintf(&comments, "# Keep this line: groups %d-%d were added by resize %s.\n", g.first, g.last, g.name)
		words = append(words, g.String())
	}
	if c.growsInComments || words == nil {
		return comments.String()
	}
	return "grows = [" + quoted(words) + "] # only \"muster resize\" may change it\n"
}

// ForLevel4 returns the configuration in a form that voters of feature level 4 can read, if the fleet can have any.
func (c *Config) ForLevel4() *Config {
	next := *c
	next.growsInComments = !c.HasWitnesses()
	return &next
}

// NamingGrow returns the configuration with a new name for the addition of its groups from the given one on.
func (c *Config) NamingGrow(first int) *Config {
	next := *c
	next.growsInComments = false
	next.Grows = slices.DeleteFunc(slices.Clone(c.Grows), func(g grow) bool { return g.first >= first && g.last < c.Groups })
	next.Grows = append(next.Grows, grow{first, c.Groups - 1, rand.Text()})
	return &next
}

// GrowOf returns the name of the latest grow that has added a group, or "" if none with a name has.
func (c *Config) GrowOf(group int) string {
	for _, g := range slices.Backward(c.Grows) {
		if g.first <= group && group <= g.last {
			return g.name
		}
	}
	return ""
}

// admittedFile is in a voter's data directory, which is all the storage that a pod has.
const admittedFile = "admitted"

// AdmittedBy returns the name of the latest grow under which a data directory has been in use, or "".
func AdmittedBy(dataDir string) (string, error) {
	name, err := readIfAny(filepath.Join(dataDir, admittedFile))
	return string(name), err
}

// RecordAdmitted notes that a data directory is in use under a grow's name.
func RecordAdmitted(dataDir, grow string) error {
	return writeFiles(dataDir, file{admittedFile, []byte(grow), secret})
}
