package sbi

import (
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Priorities run from 0, the highest. The default is the standard's.
const DefaultPriority, LowestPriority = 24, 31

// Priority returns a request's priority.
func Priority(h http.Header) (int, error) {
	text := h.Get("3gpp-Sbi-Message-Priority")
	if text == "" {
		return DefaultPriority, nil
	}
	priority, err := strconv.Atoi(text)
	if err != nil || priority < 0 || priority > LowestPriority {
		return 0, Malformed("3gpp-Sbi-Message-Priority must be from 0 to %d", LowestPriority)
	}
	return priority, nil
}

// Deadline returns when a request's sender stops waiting, or else when the longest wait from now ends. Its headers came at began.
func Deadline(h http.Header, began, now time.Time, longest time.Duration) (time.Time, error) {
	text := h.Get("3gpp-Sbi-Max-Rsp-Time")
	if text == "" {
		return now.Add(longest), nil
	}
	ms, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return now, Malformed("3gpp-Sbi-Max-Rsp-Time must be a number of milliseconds")
	}
	used := now.Sub(began)
	if text := h.Get("3gpp-Sbi-Sender-Timestamp"); text != "" {
		sent, err := time.Parse(http.TimeFormat, text) // which also takes the milliseconds
		if err != nil {
			return now, Malformed("3gpp-Sbi-Sender-Timestamp must be like Sun, 04 Aug 2019 08:49:37.845 GMT")
		}
		used = max(now.Sub(sent), used)
	}
	left := time.Duration(ms)*time.Millisecond - used
	if left <= 0 {
		return now, Problemf(http.StatusGatewayTimeout, "TIMED_OUT_REQUEST", "the request came after its own deadline, and nothing was changed")
	}
	return now.Add(min(left, longest)), nil
}

// IdempotencyKey returns what all copies of a request have in common, or "".
func IdempotencyKey(h http.Header) string {
	for parameter := range strings.SplitSeq(h.Get("3gpp-Sbi-Request-Info"), ";") {
		if key, ok := strings.CutPrefix(strings.TrimSpace(parameter), "idempotency-key="); ok {
			return strings.Trim(key, ` "`)
		}
	}
	return ""
}
