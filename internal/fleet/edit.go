package fleet

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// fleet.toml belongs to the operator, so a resize changes only the lines that it must, and their
// comments and order stay. No TOML library for Go can edit a file, so this works on lines, and then
// decodes the result to check it.

// oldConfigFile keeps a fleet.toml that could not be edited.
const oldConfigFile = configFile + ".old"

// rewrite changes fleet.toml from c to next. If it has been laid out in a way that editing does
// not understand, it is written afresh, and the old text is kept beside it.
func (c *Config) rewrite(next *Config) error {
	old, err := os.ReadFile(c.path(configFile))
	if err != nil {
		return err
	}
	text := c.edit(string(old), next)
	if !next.hasGroupsOf(text) {
		if err := writeFiles(c.Dir, file{oldConfigFile, old, public}); err != nil {
			return err
		}
		text = next.render()
	}
	return writeFiles(c.Dir, file{configFile, text, public})
}

// hasGroupsOf reports whether a text agrees with c in all that a resize changes.
func (c *Config) hasGroupsOf(text []byte) bool {
	var read Config
	return toml.Unmarshal(text, &read) == nil && read.Groups == c.Groups && read.FirstGroups == c.FirstGroups &&
		slices.EqualFunc(read.Voters, c.Voters, slices.Equal) && maps.EqualFunc(read.Zones, c.Zones, slices.Equal)
}

var (
	groupsSetting  = regexp.MustCompile(`^(\s*groups\s*=\s*)\d+`)
	rowLabel       = regexp.MustCompile(`# group \d+(, retired)?`)
	rowWithNoComma = regexp.MustCompile(`"\s*\](\s*(#|$))`)
)

// edit returns the text of c with the groups of next, as well as it can.
func (c *Config) edit(text string, next *Config) []byte {
	old := strings.Split(text, "\n")
	lines := slices.Clone(old)
	// change edits the first line whose text, without its comment, is as wanted.
	change := func(has func(code string) bool, edit func(line string) string) {
		if i := slices.IndexFunc(old, func(line string) bool { code, _, _ := strings.Cut(line, "#"); return has(code) }); i >= 0 {
			lines[i] = edit(lines[i])
		}
	}
	quotes := func(word string) func(string) bool {
		return func(code string) bool { return strings.Contains(code, `"`+word+`"`) }
	}

	change(groupsSetting.MatchString, func(line string) string {
		line = groupsSetting.ReplaceAllString(line, "${1}"+strconv.Itoa(next.Groups))
		if !c.resized {
			line += "\n" + strings.TrimSuffix(next.renderFirstGroups(), "\n")
		}
		return line
	})
	for group, addrs := range c.Voters {
		change(quotes(addrs[0]), func(line string) string {
			line = strings.Replace(line, quoted(addrs), quoted(next.Voters[group]), 1)
			line = rowLabel.ReplaceAllString(line, next.rowLabel(group))
			for added := group + 1; group == len(c.Voters)-1 && added < len(next.Voters); added++ {
				line = rowWithNoComma.ReplaceAllString(line, `"],$1`) + "\n" + next.renderRow(added)
			}
			return line
		})
	}
	for _, zone := range slices.Sorted(maps.Keys(next.Zones)) {
		had, has := c.Zones[zone], next.Zones[zone]
		if len(had) > 0 {
			last := had[len(had)-1:]
			change(quotes(last[0]), func(line string) string { return strings.Replace(line, quoted(last), quoted(has[len(had)-1:]), 1) })
		} else {
			lines = slices.Insert(lines, len(lines)-1, fmt.Sprintf("%s%q = [%s]", zonePrefix(old), zone, quoted(has)))
		}
	}
	return []byte(strings.Join(lines, "\n"))
}

// zonePrefix is what a zone's name needs before it at the end of the file.
func zonePrefix(lines []string) string {
	if slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, "[zones]") }) {
		return ""
	}
	return "zones."
}
