package client

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/muster/internal/lab/bubble"
)

func TestAConsumerHoldsOnlyThePagesThatFitAndGetsThemAll(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const groups, size, fit = 400, 100, 3
		shared, held := semaphore.NewWeighted(fit*size), make(chan func(), groups)
		begin := func(room *pageRoom, read func() ([]byte, error)) {
			go func() {
				if _, release, err := room.read(t.Context(), read, func() func() { return func() {} }); err == nil {
					held <- release
				}
			}()
			synctest.Wait()
		}
		page := func() ([]byte, error) { return make([]byte, size), nil }
		room := newPageRoom(shared)
		for range groups {
			begin(room, page)
		}
		if len(held) != fit+1 {
			t.Fatalf("it holds %d pages", len(held))
		}
		begin(newPageRoom(shared), page)
		if len(held) != fit+2 {
			t.Fatal("another consumer has no page")
		}
		reads := 0
		begin(room, func() ([]byte, error) { // a group that goes down while its page waits
			reads++
			if reads > 1 {
				<-t.Context().Done()
				return nil, t.Context().Err()
			}
			return page()
		})
		begin(room, page)
		for range groups + 2 {
			select {
			case release := <-held:
				release()
			case <-time.After(time.Minute):
				t.Fatal("a page never comes")
			}
		}
	})
}
