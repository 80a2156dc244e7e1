package turns

import (
	"testing"
	"time"
)

func crowd(n int) *Queue[int] {
	q := new(Queue[int])
	for p := range n {
		q.Wait(p)
	}
	return q
}

func TestNewEventsAreGatheredButABacklogDoesNotWait(t *testing.T) {
	q := crowd(200)
	turn := func(now time.Duration, cursor, end uint64, want int) {
		t.Helper()
		woken, _ := q.Wake(now, cursor, end)
		if again, _ := q.Wake(now, cursor, end+1); len(woken) != want || len(again) > 0 && cursor < end {
			t.Fatalf("at %v, with events %d to %d, %v and then %v were woken", now, cursor, end, woken, again)
		}
		for _, p := range woken {
			q.Wait(p)
		}
	}
	turn(0, 0, 150, 1)
	turn(0, 100, 160, 1)
	turn(gap-1, 160, 170, 0)
	turn(gap, 160, 170, 1)
}

func TestSilentProcessesArePassedOverQuicklyAndASlowOneIsGivenTime(t *testing.T) {
	q, now := crowd(200), time.Duration(0)
	for _, want := range []int{1, 2, 4, 8} {
		var woken []int
		if woken, now = q.Wake(now, 0, 1); len(woken) != want {
			t.Fatalf("%d were woken, want %d", len(woken), want)
		}
	}
	q.Read(q.woken[0], now)
	if woken, _ := q.Wake(now+timeToHandle-1, 0, 1); len(woken) != 0 {
		t.Errorf("%v were woken while a page was being handled", woken)
	}
	woken, _ := q.Wake(now+timeToHandle, 0, 1)
	q.Leave(woken[0])
	if next, _ := q.Wake(now+timeToHandle, 0, 1); len(woken) != 1 || len(next) != 1 {
		t.Errorf("%v were woken after a slow one, and %v after that had left", woken, next)
	}
}

func TestACrowdAsksHardlyMoreOftenThanOneProcess(t *testing.T) {
	for n, most := range map[int]float64{1: 1.2, 20: 1.2, 200: 4} {
		q, total := crowd(n), time.Duration(0)
		for range 10_000 {
			total += q.Wait(0)
		}
		if perSecond := float64(n) * 10_000 / total.Seconds(); perSecond > most {
			t.Errorf("%d processes ask %.1f times a second", n, perSecond)
		}
	}
}
