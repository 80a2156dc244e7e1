//go:build full

package main

import (
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/bubble"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
)

func TestProgressExplainsEachNewReasonOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var out strings.Builder
		p := newProgress()
		p.out = admin.Printer{Writer: &out}
		reasons := []string{"it has no leader", "its disks are empty"}
		for _, reason := range reasons {
			for range 60 {
				time.Sleep(time.Second)
				_ = p.show(&health.Report{Problems: []admin.Problem{{What: reason}}})
			}
		}
		for _, reason := range reasons {
			if strings.Count(out.String(), reason) != 1 {
				t.Errorf("want %q once in:\n%s", reason, &out)
			}
		}
	})
}
