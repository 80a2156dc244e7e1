package main

import (
	"fmt"
	"log/slog"
	"os"
	"time"

	"example.com/muster/internal/operate/logqueue"
)

// Commands that serve write through these, so that they go on if whatever reads their output does not.
var queuedOut, queuedErr = logqueue.New(os.Stdout), logqueue.New(os.Stderr)

// flushLogs comes before the process ends.
func flushLogs() {
	const patience = 2 * time.Second
	queuedOut.Flush(patience)
	queuedErr.Flush(patience)
}

func newLogger(format string, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if format == "json" {
		return slog.New(slog.NewJSONHandler(queuedErr, options))
	}
	return slog.New(slog.NewTextHandler(queuedErr, options))
}

// say prints a line of `up`'s own log.
func say(format string, args ...any) {
	fmt.Fprintln(queuedOut, time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}
