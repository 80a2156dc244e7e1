package session

import (
	"errors"
	"fmt"
	"runtime"

	"example.com/muster/internal/store/keyspace"
)

// Nearly all of a snapshot is records. A Loader does a third of each insert itself: it places the record in its table. Two
// tasks follow it, a run of records at a time. One keeps the table's index, and the other its summaries. No two of the three share any state.

// recordsPerRun makes a run a few milliseconds' work.
const recordsPerRun = 2048

// A recordRun is records that have been placed in one table, and are not yet in its index or its summaries.
type recordRun struct {
	table   *table
	rows    []row
	encoded [][]byte // in the table, where nothing moves during a load
}

// A recordFollower runs those tasks.
type recordFollower struct {
	start             func(task func()) (wait func())
	gathered, running recordRun
	waits             []func() // for running
	// alike has the records that the index lacks, since it has their key's hash already. Only the table's own goroutine may compare the keys.
	alike []tableRow
}

type tableRow struct {
	table *table
	row   row
}

func (l *Loader) record(t *table, p uint64, encoded []byte) error {
	var r record
	if !r.parseForeign(encoded) || p >= maxRows || max(r.version, r.fence) > l.store.counter || t != &l.store.sessions && !r.isSoundReservation() {
		return errors.New("the record is malformed")
	}
	if later, ok := t.used.next(row(p)); ok {
		return fmt.Errorf("row %d comes after row %d", p, later)
	}
	t.place(row(p), encoded)
	l.follower.add(t, row(p))
	if t == &l.store.sessions {
		l.store.deadlines.set(row(p), r.deadline)
		l.store.indexTimers(row(p), r.labels)
	}
	return nil
}

func (f *recordFollower) add(t *table, p row) {
	run := &f.gathered
	if t != run.table || len(run.rows) == recordsPerRun {
		f.startGathered()
	}
	run.table, run.rows, run.encoded = t, append(run.rows, p), append(run.encoded, t.at(p))
}

func (f *recordFollower) startGathered() {
	run := f.gathered
	if len(run.rows) == 0 {
		return
	}
	f.await()
	f.gathered, f.running = recordRun{rows: f.running.rows[:0], encoded: f.running.encoded[:0]}, run
	f.waits = append(f.waits, f.start(run.summarize), f.start(func() { f.alike = run.index(f.alike) }))
}

func (f *recordFollower) await() {
	for _, wait := range f.waits {
		wait()
	}
	f.waits = f.waits[:0]
}

// finish returns once the tables are whole.
func (f *recordFollower) finish() error {
	f.startGathered()
	f.await()
	for _, r := range f.alike {
		key := keyOf(r.table.at(r.row))
		if _, taken := r.table.find(key); taken {
			return fmt.Errorf("a key of hash slot %d comes twice", keyspace.HashSlot(key))
		}
		r.table.index.add(key, r.row)
	}
	return nil
}

// index appends to alike the records that it leaves out.
func (run recordRun) index(alike []tableRow) []tableRow {
	const ahead = 8
	x := run.table.index // a copy, since the table's own goroutine keeps writing to that cache line
	for i, p := range run.rows {
		if i+2*ahead < len(run.rows) {
			prefetchRecord(run.encoded[i+2*ahead][:1])
			s, hash := x.locate(keyOf(run.encoded[i+ahead]))
			s.prefetch(hash)
		}
		key := keyOf(run.encoded[i])
		if s, hash := x.locate(key); s.likelyRow(hash) != noRow {
			alike = append(alike, tableRow{run.table, p})
		} else {
			x.add(key, p)
		}
	}
	run.table.index = x
	return alike
}

func (run recordRun) summarize() {
	const header = 256
	for i, p := range run.rows {
		if ahead := i + recordsAhead; ahead < len(run.rows) {
			prefetchRecord(run.encoded[ahead][:min(len(run.encoded[ahead]), header)])
		}
		run.table.summarize(p, run.encoded[i])
	}
	runtime.KeepAlive(run.table) // its slabs are unmapped once a failed load has let go of it
}
