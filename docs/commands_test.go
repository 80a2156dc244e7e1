//go:build full

// Package docs holds no code: its tests keep the documents true.
package docs

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// A line of a snippet that prints ends in a comment with what it prints.
var printed = regexp.MustCompile(`(?m)(?:print|console\.log)\(.* (?:#|//) (.*)$`)

// A library is a language for which the page has a snippet.
type library struct {
	language, program, flag, probe, install string
	// example is where the snippet's helpers end, and driver takes the place of what follows.
	// For each line of input, it creates a session with that key and prints the outcome.
	example, driver string
}

var libraries = []library{
	{"python", "/usr/bin/python3", "-c", "import redis", "install Debian's python3-redis", "anchors = ", `
import sys
for key in sys.stdin:
    try:
        write("SESSION.CREATE", key.strip(), "smf", "attached")
        print("applied", flush=True)
    except Exception as e:
        print(repr(e), flush=True)
`},
	{"js", "node", "-e", "require('ioredis')", "run `npm install ioredis`, and set NODE_PATH to its node_modules", "async function main", `
require("node:readline").createInterface({ input: process.stdin }).on("line", (key) =>
  write("SESSION.CREATE", key, "smf", "attached").then(() => "applied", (e) => e.message).then(console.log));
`},
}

// snippet returns the library's snippet, for a fleet at a port. It skips the test if that cannot run.
func (l library) snippet(t *testing.T, port int) string {
	if err := exec.Command(l.program, l.flag, l.probe).Run(); err != nil {
		rigtest.Skip(t, fmt.Errorf("%s cannot %s: %s", l.program, l.probe, l.install))
	}
	_, snippet, _ := strings.Cut(string(require.File(t, "start/redis-libraries.md")), "```"+l.language+"\n")
	snippet, _, _ = strings.Cut(snippet, "```")
	return strings.Replace(snippet, "7000", fmt.Sprint(port), 1)
}

func TestSnippetsOfCommands(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 3})
	port := f.Boot()[0][0].Port

	for _, l := range libraries {
		t.Run(l.language, func(t *testing.T) {
			snippet, want := l.snippet(t, port), ""
			for _, line := range printed.FindAllStringSubmatch(snippet, -1) {
				want += line[1] + "\n"
			}
			var stderr strings.Builder
			cmd := exec.CommandContext(t.Context(), l.program, l.flag, snippet)
			cmd.Stderr = &stderr
			if got, err := cmd.Output(); err != nil || string(got) != want || want == "" {
				t.Errorf("%v\n%s\ngot:\n%s\nwant:\n%s", err, &stderr, got, want)
			}
		})
	}
}
