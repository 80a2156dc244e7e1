package server

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestAWitnessRefusesEachCommandOnce(t *testing.T) {
	const ping = "*1\r\n$4\r\nPING\r\n"
	for input, want := range map[string]int{
		"":                       0,
		ping[:7]:                 0,
		"PING\r\n" + ping:        2,
		strings.Repeat(ping, 50): 50,
		"*x\r\n" + ping:          1,
		"*1\r\n$9000\r\n" + strings.Repeat("x", 9000) + "\r\n" + ping: 1,
	} {
		var out strings.Builder
		refuseCommands(struct {
			io.Reader
			io.Writer
		}{iotest.OneByteReader(strings.NewReader(input)), &out}, "NO")
		if out.String() != strings.Repeat("-NO\r\n", want) {
			t.Errorf("%.30q got %q", input, out.String())
		}
	}
}
