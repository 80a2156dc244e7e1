package redact

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
)

func FuzzTheTextDoesNotDependOnWhatIsQuoted(f *testing.F) {
	for _, key := range []string{"", "imsi-1", `a" b "c`, `\`, "\xff\n", strings.Repeat(`"`, 99)} {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		if got := Text(fmt.Sprintf("%q has %+.64q, and %.9s", key, key, `"cut short`)); got != "[hidden] has [hidden], and [hidden]" {
			t.Error(got)
		}
	})
}

func TestNoPartOfARecordKeepsWhatIsQuoted(t *testing.T) {
	var out bytes.Buffer
	err := fmt.Errorf("%q is taken", "imsi")
	log := Logger(slog.New(slog.NewJSONHandler(&out, nil))).With("with", err).WithGroup("g")
	log.Warn(err.Error(), "error", err, "text", err.Error(), slog.Group("inner", "error", err), "count", 3)
	if text := out.String(); strings.Contains(text, "imsi") || strings.Count(text, "is taken") != 5 || !strings.Contains(text, `"count":3`) {
		t.Error(text)
	}
}
