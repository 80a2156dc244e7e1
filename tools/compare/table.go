package main

import (
	"bufio"
	"bytes"
	"io"
	"maps"
	"sync"

	"github.com/lni/dragonboat/v4/statemachine"
)

// A snapshot is due when the log since the last is logPerData times the data, and at least leastLog bytes.
const logPerData, leastLog = 2, 64 << 20

// table is the state that Dragonboat replicates: a map in memory. It goes on changing while a snapshot is written.
type table struct {
	mu           sync.RWMutex
	rows         map[string]row
	data, logged int // bytes
}

// A row's value is never changed in place.
type row struct {
	version uint64
	value   []byte
}

// A query asks for the reply to a frame whose writes were given versions from firstVersion on.
type query struct {
	frame        []byte
	firstVersion uint64
}

func (t *table) Update(entries []statemachine.Entry) ([]statemachine.Entry, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, e := range entries {
		version := e.Index << 16 // an entry has fewer items than that
		entries[i].Result.Value, t.logged = version, t.logged+len(e.Cmd)
		for it := range itemsOf(e.Cmd) {
			t.put(it.key, version, it.value)
			version++
		}
	}
	return entries, nil
}

func (t *table) put(key []byte, version uint64, value []byte) {
	t.data += len(value) - len(t.rows[string(key)].value)
	t.rows[string(key)] = row{version, bytes.Clone(value)}
}

func (t *table) Lookup(q any) (any, error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var reply []byte
	version := q.(query).firstVersion
	for it := range itemsOf(q.(query).frame) {
		found := row{version: version}
		if len(it.value) > 0 {
			version++
		} else {
			found = t.rows[string(it.key)]
		}
		reply = item{ticket: it.ticket, version: found.version, value: found.value}.appendTo(reply)
	}
	return reply, nil
}

func (t *table) needsSnapshot() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.logged > max(logPerData*t.data, leastLog)
}

func (t *table) PrepareSnapshot() (any, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.logged = 0
	return maps.Clone(t.rows), nil
}

// SaveSnapshot writes a frame for each row.
func (t *table) SaveSnapshot(rows any, w io.Writer, _ statemachine.ISnapshotFileCollection, _ <-chan struct{}) error {
	out := bufio.NewWriterSize(w, 1<<20)
	var frame []byte
	for key, r := range rows.(map[string]row) {
		frame = item{version: r.version, key: []byte(key), value: r.value}.appendTo(frame[:0])
		out.Write(frame) // Flush reports any error
	}
	return out.Flush()
}

func (t *table) RecoverFromSnapshot(r io.Reader, _ []statemachine.SnapshotFile, _ <-chan struct{}) (err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rows, t.data, t.logged = map[string]row{}, 0, 0
	var frame []byte
	for in := bufio.NewReader(r); ; {
		if frame, err = readFrame(in, frame); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		for it := range itemsOf(frame) {
			t.put(it.key, it.version, it.value)
		}
	}
}

func (t *table) Close() error { return nil }
