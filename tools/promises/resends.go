package main

import (
	"fmt"
	"slices"
	"strings"
)

func isResend(r any) bool { return word(r) == "ERR" && strings.HasPrefix(fmt.Sprint(r), "ERR RESENT") }

// judgeResends requires that the proxy takes a write for a resend only if an earlier pipeline had the same command, and was not answered in full.
func (v *verdict) judgeResends() {
	isCutShort := map[int]bool{}
	for _, o := range v.Ops {
		if o.Via == "proxy" && o.Outcome == "unknown" {
			isCutShort[o.Pipe] = true
		}
	}
	for _, o := range v.Ops {
		if o.Word != "RESENT" {
			continue
		}
		isRepeated := func(words []string) bool {
			return !isReadCommand(words) && slices.ContainsFunc(o.Commands, func(own []string) bool { return slices.Equal(own, words) })
		}
		hasCause := slices.ContainsFunc(v.Ops, func(first Op) bool {
			return first.Pipe != o.Pipe && isCutShort[first.Pipe] && first.From < o.To && slices.ContainsFunc(first.Commands, isRepeated)
		})
		v.rule(p(81), hasCause, "%v, though no such write had gone unanswered", &o)
	}
}
