package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"example.com/muster/internal/store/textfile"
)

// fleet.toml belongs to the operator, so a command changes only the lines that it must, and their
// comments and order stay. No TOML library for Go can edit a file, so this works on lines, and then
// decodes the result to check it.

// oldConfigFile keeps a fleet.toml that could not be edited.
const oldConfigFile = configFile + oldSuffix

// rewrite returns fleet.toml, changed from c to next. If it has been laid out in a way that editing
// does not understand, it is written afresh, and the old text is kept beside it.
//
// It fails if the groups, homes or zones in the file have changed since c was read, as next would undo that.
func (c *Config) rewrite(next *Config) ([]byte, error) {
	old, err := textfile.Read(c.path(configFile))
	if err != nil {
		return nil, err
	} else if !c.hasGroupsOf(old) {
		return nil, errors.New("another command has just changed the fleet's hosts or groups: run this one again")
	}
	if text := c.edit(string(old), next); next.hasGroupsOf(text) {
		return text, nil
	}
	return next.render(), writeFiles(c.Dir, file{oldConfigFile, old, public})
}

// hasGroupsOf reports whether a text agrees with c in all that commands change.
func (c *Config) hasGroupsOf(text []byte) bool {
	var read Config
	if toml.Unmarshal(text, &read) != nil {
		return false
	}
	return c.HasHomesOf(&read) && read.FeatureLevel == c.FeatureLevel && slices.Equal(read.WitnessHosts, c.WitnessHosts) &&
		cmp.Or(read.FirstGroups, len(read.Voters)) == c.FirstGroups && maps.EqualFunc(read.Zones, c.Zones, slices.Equal)
}

var (
	groupsSetting  = regexp.MustCompile(`^(\s*groups\s*=\s*)\d+`)
	formatSetting  = regexp.MustCompile(`^\s*format\s*=`)
	tableHeader    = regexp.MustCompile(`^\s*\[\w[\w.-]*\]`)
	rowLabel       = regexp.MustCompile(`# group \d+(, retired)?`)
	rowWithNoComma = regexp.MustCompile(`"\s*\](\s*(#|$))`)
)

// These match what renderCommandsLines writes.
var (
	commandsHeadings = []string{formedWitnessesHeading, witnessHostsHeading, sitesHeading, secondHomesHeading}
	commandsSetting  = regexp.MustCompile(`^((formed_witnesses|witness_hosts)\s*=|sites\.|second_homes\.)`)
)

// renderCommandsLines returns the lines that only commands write, and that each edit writes afresh.
func (c *Config) renderCommandsLines() string {
	return c.renderFormedWitnesses() + c.renderWitnessHosts() + c.renderSites() + c.renderSecondHomes()
}

// edit returns the text of c with the groups of next, as well as it can.
func (c *Config) edit(text string, next *Config) []byte {
	old := slices.DeleteFunc(strings.Split(strings.TrimSuffix(text, "\n")+"\n", "\n"), func(line string) bool {
		return slices.Contains(commandsHeadings, line) || commandsSetting.MatchString(line)
	})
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

	if c.FeatureLevel == 0 && next.FeatureLevel != 0 {
		change(formatSetting.MatchString, func(line string) string { return line + "\n" + strings.TrimSuffix(next.renderLevel(), "\n") })
	}
	change(groupsSetting.MatchString, func(line string) string {
		line = groupsSetting.ReplaceAllString(line, "${1}"+strconv.Itoa(next.Groups))
		if next.resized && !c.resized {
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
	for w, addrs := range c.WitnessVoters {
		change(quotes(addrs[0]), func(line string) string {
			return strings.Replace(line, quoted(addrs), quoted(next.WitnessVoters[w]), 1)
		})
	}
	for zone, had := range c.Zones {
		change(quotes(cmp.Or(had...)), func(line string) string {
			if has, kept := next.Zones[zone]; kept {
				return strings.Replace(line, quoted(had), quoted(has), 1)
			}
			return ""
		})
	}
	for w := len(c.WitnessVoters); w < len(next.WitnessVoters) && c.HasWitnesses(); w++ {
		change(quotes(c.WitnessVoters[len(c.WitnessVoters)-1][0]), func(line string) string {
			return fmt.Sprintf("%s\n  [%s], # witness %d", rowWithNoComma.ReplaceAllString(line, `"],$1`), quoted(next.WitnessVoters[w]), w)
		})
	}
	for _, zone := range slices.Sorted(maps.Keys(next.Zones)) {
		if _, had := c.Zones[zone]; !had {
			line := fmt.Sprintf("%s%q = [%s]", zonePrefix(old), zone, quoted(next.Zones[zone]))
			lines = slices.Insert(lines, len(lines)-1, line)
		}
	}
	return []byte(strings.Join(beforeTables(lines, next.renderCommandsLines()), "\n"))
}

// beforeTables adds some text to the lines that belong to no table. The last of the lines is empty.
func beforeTables(lines []string, text string) []string {
	if text == "" {
		return lines
	}
	at := slices.IndexFunc(lines, tableHeader.MatchString)
	if at < 0 {
		at = len(lines) - 1
	}
	return slices.Insert(lines, at, strings.TrimSuffix(text, "\n"))
}

// zonePrefix is what a zone's name needs before it at the end of the file.
func zonePrefix(lines []string) string {
	if slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, "[zones]") }) {
		return ""
	}
	return "zones."
}
