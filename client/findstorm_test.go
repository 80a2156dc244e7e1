//go:build full

package client_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/muster/client"
)

func TestSearchesMissNothingThroughFailovers(t *testing.T) { searchesMissNothing(t, newStormy(t)) }

// A roamer is a session with one writer. Its value counts its writes, and says which cell it is in.
type roamer struct {
	key          string
	saved, begun atomic.Int64
}

const cells = 3

// cellAfter gives no cell for a write that removes the session.
func cellAfter(writes int64) string {
	if writes%10 == 0 {
		return ""
	}
	return fmt.Sprint("cell-", writes/4%cells)
}

func searchesMissNothing(t *testing.T, f *stormy) {
	const residents = 500
	ctx, c := t.Context(), f.dial()
	store := client.JSON[int64](c)
	batch := store.Batch()
	for i := range residents { // half are in one hash slot, which moves
		batch.Create(fmt.Sprint([]string{"{b}resident:", "resident:"}[i%2], i), "amf", 0, client.Tags("slice", "1", fmt.Sprint("2-", i)))
	}
	for _, w := range batch.Send(ctx) {
		must(w, w.Err)
	}

	var work []func() error
	roamers := make([]roamer, 8)
	for i := range roamers {
		r := &roamers[i]
		r.key = fmt.Sprintf("ue:{%d}:%d", i%4, i)
		work = append(work, func() (err error) {
			n := r.begun.Add(1)
			defer r.saved.Store(n)
			if cell := cellAfter(n); cell == "" {
				_, err = store.Remove(ctx, r.key)
			} else {
				_, _, err = store.Put(ctx, r.key, n, client.LookupTag("cell", cell))
			}
			return err
		})
	}
	var certain atomic.Int64
	search := func() error {
		cell, since := fmt.Sprint("cell-", rand.N(cells)), make([]int64, len(roamers))
		for i := range roamers {
			since[i] = roamers[i].saved.Load()
		}
		filter := []client.Filter{
			{Where: client.ByLookupOnly("cell", cell)},
			{Where: client.And(client.AtLeast("cell", cell), client.AtMost("cell", cell))},
			{Prefix: "ue:{3}", Tags: map[string]string{"cell": cell}},
		}[rand.N(3)]
		found, err := store.Find(ctx, filter, 0)
		for i := 0; err == nil && i < len(roamers); i++ {
			r, always := &roamers[i], filter.Prefix == "" || i%4 == 3
			last := r.begun.Load()
			for n := since[i]; n <= last; n++ {
				always = always && cellAfter(n) == cell
			}
			switch at := slices.IndexFunc(found, func(s client.Session[int64]) bool { return s.Key == r.key }); {
			case at < 0 && always:
				err = fmt.Errorf("%v misses %s, which was in %s from write %d to %d", filter, r.key, cell, since[i], last)
			case at >= 0 && (found[at].Value < since[i] || found[at].Value > last || cellAfter(found[at].Value) != cell):
				err = fmt.Errorf("%v finds write %d of %s, between its writes %d and %d", filter, found[at].Value, r.key, since[i], last)
			case always:
				certain.Add(1)
			}
		}
		return err
	}
	count := func() error {
		if n, err := c.Count(ctx, client.Filter{Where: client.AtLeast("slice", "")}); n != residents {
			return fmt.Errorf("%d residents are counted, with the error %v", n, err)
		}
		return nil
	}
	list := func() error {
		listed := map[string]bool{}
		for info, err := range c.List(ctx, client.Filter{Prefix: "{b}"}) {
			if err != nil {
				return err
			}
			listed[info.Key] = true
		}
		if len(listed) != residents/2 {
			return fmt.Errorf("%d sessions are listed by their hash tag", len(listed))
		}
		return nil
	}
	f.storm(append(work, search, search, search, count, list)...)
	if certain.Load() == 0 {
		t.Error("no search had to find anything")
	}
	t.Logf("%d sessions had to be found, and were", certain.Load())
}

func TestPutsAndPatchesCountOnceThroughFailovers(t *testing.T) {
	putsAndPatchesCountOnce(t, newStormy(t))
}

func putsAndPatchesCountOnce(t *testing.T, f *stormy) {
	ctx, c := t.Context(), f.dial()
	counters, tallies := client.JSON[int64](c), client.Bytes(c)
	_, _, err := counters.Put(ctx, "counter", 0)
	fence := must(must(tallies, err).Create(ctx, "{b}tally", "smf", nil)).Fence
	var puts, patches atomic.Int64
	put := func() error {
		s, err := counters.Get(ctx, "counter")
		if err == nil {
			_, _, err = counters.Put(ctx, "counter", s.Value+1, client.IfVersion(s.Version), client.LookupTag("half", fmt.Sprint((s.Value+1)/2)))
		}
		if errors.Is(err, client.ErrConflict) {
			return nil
		}
		puts.Add(1)
		return err
	}
	patch := func() error {
		patches.Add(1)
		_, err := tallies.Patch(ctx, "{b}tally", fence, client.Append([]byte("|")))
		return err
	}
	f.storm(put, put, put, patch, patch)
	found := must(counters.Find(ctx, client.Filter{Where: client.ByLookupOnly("half", fmt.Sprint(puts.Load()/2))}, 0))
	if len(found) != 1 || found[0].Value != puts.Load() {
		t.Errorf("after %d puts, the lookup finds %v", puts.Load(), found)
	}
	if got := len(must(tallies.Get(ctx, "{b}tally")).Value); int64(got) != patches.Load() {
		t.Errorf("%d patches have added %d bytes", patches.Load(), got)
	}
}

// In its new group the hash slot's sessions are in earlier rows than the cursor.
func TestAListingByHashTagStartsAgainWhenItsHashSlotMoves(t *testing.T) {
	const sessions = 150
	f := newStormy(t)
	c := f.dial()
	for _, prefix := range []string{"{c}", "{b}"} { // both are in group 0
		batch := client.Bytes(c).Batch()
		for i := range sessions {
			batch.Create(fmt.Sprint(prefix, i), "smf", nil)
		}
		batch.Send(t.Context())
	}
	listed := map[string]bool{}
	for info, err := range c.List(t.Context(), client.Filter{Prefix: "{b}"}) {
		if len(listed) == 0 {
			f.MustRun("move", "--hash-slots", "3300-3300", "--to", "1")
		}
		listed[must(info, err).Key] = true
	}
	if len(listed) != sessions {
		t.Errorf("it listed %d of %d sessions", len(listed), sessions)
	}
}
