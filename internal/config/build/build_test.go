package build

import (
	"runtime/debug"
	"testing"
)

func TestVersionIsTheTagOrTheCommit(t *testing.T) {
	for recorded, want := range map[string]string{
		"v1.2.3":                             "v1.2.3",
		"v1.2.3+dirty":                       "v1.2.3+dirty",
		"v0.0.0-20270104120000-0123456789ab": "0123456789ab",
		"v1.2.4-0.20270104120000-0123456789ab+dirty": "0123456789ab+dirty",
		"(devel)": "devel",
		"":        "devel",
	} {
		info := &debug.BuildInfo{
			Main:     debug.Module{Version: recorded},
			Settings: []debug.BuildSetting{{Key: "vcs.revision", Value: "0123456789abcdef0123456789abcdef01234567"}},
		}
		if got := versionOf(info); got != want {
			t.Errorf("%q gave %q, want %q", recorded, got, want)
		}
	}
}
