package rig

import (
	"fmt"
	"regexp"
	"strings"
)

// marked matches the keys, aliases and owners of the recorder and the benchmark, and the subscribers of other tests.
var marked = regexp.MustCompile(`drill:[A-Z2-7]{8}:|bench:(\{|\d+:|ip:|teid:|guti:)|owner-[0-9a-z]{1,5}\b|imsi-\d`)

// Leak returns an error if a log names a session of one of the loads. No log may: see SECURITY.md.
func Leak(log string) error {
	for line := range strings.Lines(log) {
		mayMatch := strings.Contains(line, "drill:") || strings.Contains(line, "bench:") || strings.Contains(line, "owner-") || strings.Contains(line, "imsi-")
		if mayMatch && marked.MatchString(line) {
			return fmt.Errorf("a log names a session: %.400s", line)
		}
	}
	return nil
}
