// Package logqueue keeps a log that nobody reads from stopping the program that writes it.
package logqueue

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// maxQueued is how many bytes may wait. Further lines are dropped, and counted.
	maxQueued = 1 << 20
	// writePatience is how long a line that finds the queue empty is waited for. So a log that works has it even if the program then crashes.
	writePatience = 5 * time.Millisecond
)

// A Writer passes lines on in order. It is safe for concurrent use.
type Writer struct {
	out io.Writer

	mu      sync.Mutex
	queued  []byte
	dropped int
	drained chan struct{} // nil unless something is being written
}

// New returns a Writer to out.
func New(out io.Writer) *Writer { return &Writer{out: out} }

// Write takes whole lines, and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	if len(w.queued) < maxQueued {
		w.queued = append(w.queued, line...)
	} else {
		w.dropped++
	}
	idle := w.drained == nil
	if idle {
		w.drained = make(chan struct{})
		go w.drain()
	}
	w.mu.Unlock()
	if idle {
		w.Flush(writePatience)
	}
	return len(line), nil
}

// Flush waits until nothing is queued, for at most so long.
func (w *Writer) Flush(patience time.Duration) {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(patience):
		}
	}
}

func (w *Writer) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.queued) > 0 {
		lines := w.queued
		if w.dropped > 0 { // JSON suits a log of either format
			lines = fmt.Appendf(lines, `{"level":"WARN","msg":"lines were dropped, because this log was not being read","lines":%d}`+"\n", w.dropped)
		}
		w.queued, w.dropped = nil, 0
		w.mu.Unlock()
		_, _ = w.out.Write(lines) // there is nowhere to report a failure
		w.mu.Lock()
	}
	close(w.drained)
	w.drained = nil
}
