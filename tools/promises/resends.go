package main

import (
	"fmt"
	"slices"
	"strings"
)

func isResend(r any) bool { return word(r) == "ERR" && strings.HasPrefix(fmt.Sprint(r), "ERR RESENT") }

// judgeResends requires that the proxy takes a write for a resend only after one to that key has gone unanswered.
func (v *verdict) judgeResends(ops []*Op) {
	for _, o := range ops {
		if o.Word == "RESENT" {
			hasCause := slices.ContainsFunc(ops, func(first *Op) bool {
				return first.Via == "proxy" && first.Outcome == "unknown" && !first.isRead() && first.From < o.To
			})
			v.rule(p(81), hasCause, "%v, though no earlier write went unanswered", o)
		}
	}
}
