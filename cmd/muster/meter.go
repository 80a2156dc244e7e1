package main

import (
	"fmt"
	"sync"
	"time"

	"example.com/muster/internal/operate/admin"
)

// meter is an admin.Meter that prints a line when a stage begins, and then every second or so.
type meter struct {
	mu             sync.Mutex
	began, printed time.Time
	stage, unit    string
	done, total    int
}

func newMeter() *meter { return &meter{began: time.Now()} }

func (m *meter) Begin(stage string, total int, unit string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stage, m.unit, m.done, m.total = stage, unit, 0, total
	m.print()
}

func (m *meter) Advance(units int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.done += units
	if time.Since(m.printed) >= progressEvery {
		m.print()
	}
}

func (m *meter) print() {
	m.printed = time.Now()
	// A backup's total is only what the groups held when it began.
	fmt.Printf("%5.0f s  %s: %d of %s\n", m.elapsed(), m.stage, m.done, admin.Count(max(m.total, m.done), m.unit))
}

func (m *meter) elapsed() float64 { return time.Since(m.began).Seconds() }
