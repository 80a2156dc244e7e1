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

func TestSnippetsOfCommands(t *testing.T) {
	page := require.File(t, "start/redis-libraries.md")
	f := rigtest.New(t, rig.Options{Groups: 3})
	port := f.Boot()[0][0].Port

	for _, c := range []struct{ language, program, flag, probe, install string }{
		{"python", "/usr/bin/python3", "-c", "import redis", "install Debian's python3-redis"},
		{"js", "node", "-e", "require('ioredis')", "run `npm install ioredis`, and set NODE_PATH to its node_modules"},
	} {
		t.Run(c.language, func(t *testing.T) {
			if err := exec.Command(c.program, c.flag, c.probe).Run(); err != nil {
				rigtest.Skip(t, fmt.Errorf("%s cannot %s: %s", c.program, c.probe, c.install))
			}
			_, snippet, _ := strings.Cut(string(page), "```"+c.language+"\n")
			snippet, _, _ = strings.Cut(snippet, "```")
			want := ""
			for _, line := range printed.FindAllStringSubmatch(snippet, -1) {
				want += line[1] + "\n"
			}
			var stderr strings.Builder
			cmd := exec.CommandContext(t.Context(), c.program, c.flag, strings.Replace(snippet, "7000", fmt.Sprint(port), 1))
			cmd.Stderr = &stderr
			if got, err := cmd.Output(); err != nil || string(got) != want || want == "" {
				t.Errorf("%v\n%s\ngot:\n%s\nwant:\n%s", err, &stderr, got, want)
			}
		})
	}
}
