package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/lab/drill/check"
	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/drill/recorder"
	"example.com/muster/internal/lab/drill/report"
	"example.com/muster/internal/lab/rig"
)

// prepareAhead is how long before the moment the leader is found, and its sessions are made.
const prepareAhead = 4 * time.Second

type freezeCommand struct {
	moment
	Group    int           `help:"The group. The host of its leader acts."`
	For      time.Duration `default:"40s" help:"How long the leader is frozen at least. Its copy waits for a minute."`
	Watch    time.Duration `default:"10s" help:"How long it is watched once it wakes."`
	Sessions int           `default:"5000" help:"How many sessions have a write in flight."`
}

// Run uses the clients and the checks of `muster drill pause`.
func (c freezeCommand) Run(h *host) error {
	c.await(prepareAhead)
	at := slices.IndexFunc(h.voters, func(p *rig.Process) bool { return p.Group == c.Group && h.leads(p) })
	if at < 0 {
		return nil
	}
	path := filepath.Join(h.LogDir(), fmt.Sprintf("freeze-%d.jsonl.gz", c.At))
	log, err := record.NewWriter(path, record.Header{Title: "a frozen leader", Groups: h.Groups})
	h.Must(err)
	w, err := recorder.New(h.Config, log, recorder.Options{ValueBytes: 1024})
	h.Must(err)
	defer w.Close()

	c.freeze(h, h.voters[at], w, log)
	reading, cancel := context.WithTimeout(h.Ctx, time.Minute)
	defer cancel()
	w.ReadBack(reading)
	h.Must(log.Close())

	r, err := record.Read(path)
	h.Must(err)
	verdict := check.Records([]*record.Record{r}, time.Minute)
	if report.Print(os.Stdout, verdict); verdict.Result != check.Held {
		return fmt.Errorf("the verdict on %s is %q", path, verdict.Result)
	}
	return nil
}

// leads waits out any election, so that one host is sure to find the leader among its voters.
func (h *host) leads(p *rig.Process) bool {
	h.AwaitReady(p)
	status, err := p.Status()
	h.Must(err)
	return status.Role == "leader"
}

func (c freezeCommand) freeze(h *host, old *rig.Process, w *recorder.Recorder, log *record.Writer) {
	set := w.NewSessionSet(h.Ctx, c.Group, c.Sessions)
	dial := func() *recorder.DirectConn {
		conn, err := set.DirectConn(h.Ctx, old.Addr(), 2*c.For+patience)
		h.Must(err)
		return conn
	}
	writes, reads := dial(), dial()
	defer writes.Close()
	defer reads.Close()
	oldAddr, err := net.ResolveTCPAddr("tcp", old.Addr()) // the record has no host names
	h.Must(err)

	began := c.await(0)
	var inFlight sync.WaitGroup
	inFlight.Go(func() { writes.Write(h.Ctx) })
	time.Sleep(10 * time.Millisecond) // a few rounds, so that the writes are at every stage
	old.Pause()
	place := h.moved(old.Place).On(h.Copy(old.Data)) // only now, since a copy of a large disk that is in use is torn
	// The copy waits for a minute, since the old leader is only paused.
	h.awaitReady([]*rig.Process{h.startHeir(old, place)}, began, max(c.For, patience)+time.Minute)
	ban := record.Ban{To: oldAddr.String(), Span: record.Span{From: log.Now()}, Promise: record.OnePerSlot, Why: "it had been superseded", Retired: true}
	fmt.Printf("%d writes are in flight\n", set.MoveOn(h.Ctx))
	inFlight.Go(func() { reads.Read(h.Ctx) })

	time.Sleep(max(time.Until(began.Add(c.For)), 2*time.Second)) // the reads must be in its socket before it wakes
	old.Resume()
	h.Throughout(c.Watch, "the old leader is never ready", rig.NoneReady(old))
	inFlight.Wait()
	ban.Until = log.Now()
	log.Ban(ban)
}
