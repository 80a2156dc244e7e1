package admin

import (
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/store/witness"
)

// Command returns a command line that works on this fleet.
func (c *Client) Command(subcommand, format string, args ...any) string {
	line := "muster " + subcommand
	if dir := c.Config.Dir; dir != fleet.DefaultDir {
		line += " --dir " + ShellWord(dir)
	}
	return strings.TrimSpace(line + " " + fmt.Sprintf(format, args...))
}

func (c *Client) StatusCommand(group int) string {
	return c.Command("status", "%s", witness.GroupFlag(group))
}
func (c *Client) RecoverCommand(group int) string {
	return c.Command("recover", "%s", witness.GroupFlag(group))
}

func (c *Client) ReplaceCommand(g *Group, p Process) string {
	return c.Command("replace", "%s --slot %d --with %s", witness.GroupFlag(g.Number), p.Slot, p.Addr)
}

// Title returns the name of a data group or a witness, to begin a sentence.
func Title(group int) string {
	name := witness.GroupName(group)
	return strings.ToUpper(name[:1]) + name[1:]
}

// ShellWord quotes a path, if a shell would not take it as it is.
func ShellWord(path string) string {
	if strings.ContainsAny(path, " \t\n\"'\\`$&;()<>|*?#~!") {
		return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
	}
	return path
}

// FirstFew lists some names, and counts those that would make the list too long.
func FirstFew(names []string) string {
	const few = 6
	if len(names) > few {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:few], ", "), len(names)-few)
	}
	return strings.Join(names, ", ")
}

// Count puts a number before a regular noun.
func Count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

// Size writes a number of bytes for people.
func Size(bytes int64) string {
	if bytes < 1<<20 {
		return fmt.Sprintf("%d KiB", (bytes+1<<10-1)>>10)
	}
	return fmt.Sprintf("%.1f MiB", float64(bytes)/(1<<20))
}

const LayoutAdvice = "`muster apply` publishes this folder's, and `muster pull` fetches the fleet's. On Kubernetes, " +
	"apply the manifests."

func GroupName(number int) string { return fleet.GroupLabel(number) }

// GroupsOf names the first few groups that have these problems.
func GroupsOf(problems []Problem) string {
	var numbers []string
	for _, p := range problems {
		numbers = append(numbers, strings.TrimPrefix(witness.GroupName(p.Group), "group "))
	}
	numbers = slices.Compact(numbers)
	if len(numbers) == 1 {
		return witness.GroupName(problems[0].Group)
	}
	return "groups " + FirstFew(numbers)
}
