// Package build says which build of Muster this is.
package build

import (
	"os"
	"runtime/debug"
	"strings"
	"sync"
)

// Release numbers the section of CHANGELOG.md that describes this tree.
const Release = 8

// name overrides what Go records, for builds made without the repository's
// history, as the image's is:
//
//	go build -ldflags "-X example.com/muster/internal/config/build.name=v1.2.3"
var name string

// Version returns the commit's tag, or else the commit, or else "devel". It
// ends in "+dirty" if the tree had changes that were not committed.
var Version = sync.OnceValue(func() string {
	if name != "" {
		return name
	}
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return unknown
	}
	return versionOf(info)
})

const (
	unknown      = "devel"
	commitDigits = 12 // as in Go's pseudo-versions
)

func versionOf(info *debug.BuildInfo) string {
	version, dirty := strings.CutSuffix(info.Main.Version, "+dirty")
	for _, s := range info.Settings {
		// Go names an untagged commit v0.0.0-TIME-COMMIT, which is too long for a table.
		if commit := s.Value[:min(len(s.Value), commitDigits)]; s.Key == "vcs.revision" && strings.HasSuffix(version, "-"+commit) {
			version = commit
		}
	}
	switch {
	case version == "" || version == "(devel)":
		return unknown
	case dirty:
		return version + "+dirty"
	}
	return version
}

// IsReplacedAt reports whether the file at a path, from which this process was started, is now another than its binary.
func IsReplacedAt(path string) bool {
	running, err := os.Stat("/proc/self/exe")
	if err != nil {
		return false
	}
	installed, err := os.Stat(path)
	return err == nil && !os.SameFile(running, installed)
}
