package web

import (
	"log/slog"
	"net/http"
	"runtime/debug"
	"time"

	"golang.org/x/time/rate"

	"example.com/muster/internal/config/fleet"
)

// RefuseForeignNames guards a loopback port that needs no credential. The name, if there is one, is not foreign.
func RefuseForeignNames(next http.Handler, name string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fleet.IsForeignName(r.Host, name) {
			http.Error(w, "this port has no password, so call it localhost, or use its IP address", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// LogPanics logs a handler's panic as an error, and then drops its request, whose outcome is unknown.
// Package http would log it among the failed handshakes, which nobody reads.
func LogPanics(next http.Handler, log *slog.Logger, count func()) http.Handler {
	seldom := rate.Sometimes{Interval: time.Second}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			cause := recover()
			if cause == nil {
				return
			}
			if cause != http.ErrAbortHandler {
				count()
				seldom.Do(func() { log.Error("a request has hit a bug", "panic", cause, "stack", string(debug.Stack())) })
			}
			panic(http.ErrAbortHandler)
		}()
		next.ServeHTTP(w, r)
	})
}
