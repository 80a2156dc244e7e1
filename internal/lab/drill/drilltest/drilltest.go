// Package drilltest lends a drill's clients and its checker to a Go test.
package drilltest

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/muster/internal/lab/drill/check"
	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/drill/recorder"
	"example.com/muster/internal/lab/drill/report"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
)

// UnderLoad runs faults while a drill's clients work, and checks their record.
func UnderLoad(t *testing.T, f *rig.Fleet, faults func()) {
	t.Helper()
	path := filepath.Join(f.Root, "record.jsonl.gz")
	log, err := record.NewWriter(path, record.Header{Groups: f.Groups})
	require.NoError(t, err)
	w, err := recorder.New(f.Config, log, recorder.Options{Rate: 1000, Clients: 8, ValueBytes: 1024})
	require.NoError(t, err)
	defer w.Close()

	var clients sync.WaitGroup
	loading, stop := context.WithCancel(t.Context())
	defer stop()
	clients.Go(func() { w.Load(loading) })
	for v := range f.Config.All() {
		clients.Go(func() { w.Watch(loading, f.Config.Addr(v.Group, v.Slot), v.Group, 100*time.Millisecond) })
	}
	time.Sleep(time.Second)
	faults()
	time.Sleep(time.Second)
	stop()
	clients.Wait()

	reading, cancel := context.WithTimeout(t.Context(), f.Patience)
	defer cancel()
	w.ReadBack(reading)
	require.NoError(t, log.Close())
	r, err := record.Read(path)
	require.NoError(t, err)
	if verdict := check.Records([]*record.Record{r}, f.Patience); verdict.Result != check.Held {
		report.Print(t.Output(), verdict)
		t.FailNow()
	}
}
