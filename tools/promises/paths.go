package main

import (
	"debug/buildinfo"
	"regexp"
	"slices"
	"strings"
)

// Some of a voter's code runs only under a load that the record could not hold, or only for some values.
// The check provokes it, and the voters' own counters must show that it has run.

// restless, set by the linker, has leaders pass their clients from thread to thread several times a second.
const restless = "example.com/muster/internal/serve/server.restless"

const (
	threadsCounter = "muster_client_thread_changes_total"
	diffsCounter   = "muster_diffed_entries_total"
)

func isRestless(binary string) bool {
	info, err := buildinfo.ReadFile(binary)
	return err == nil && strings.Contains(info.String(), restless)
}

// watchBusyPaths asks one voter after another, until each counter has risen at some.
func watchBusyPaths() {
	if isRestless(w.checked) {
		add(&rec.Unmoved, threadsCounter)
	} else {
		add(&rec.Skipped, "the threads of a busy leader, since the binary is not restless")
	}
	add(&rec.Unmoved, diffsCounter)
	go func() {
		for left := 1; left > 0; sleep(0.05) {
			_, metrics := w.get(w.anyAddress(), "/metrics", "monitor")
			recMu.Lock()
			rec.Unmoved = slices.DeleteFunc(rec.Unmoved, func(counter string) bool { return hasRisen(metrics, counter) })
			left = len(rec.Unmoved)
			recMu.Unlock()
		}
	}()
}

func hasRisen(metrics, counter string) bool {
	return regexp.MustCompile(`(?m)^` + counter + `\S* [1-9]`).MatchString(metrics)
}
