package storage

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.com/muster/internal/lab/bubble"
)

func inBackground(task func()) (wait func()) {
	var running sync.WaitGroup
	running.Go(task)
	return running.Wait
}

// A chunkSink takes chunks, each of which begins with its number.
type chunkSink struct {
	Sink
	prepare func(number byte) Step
}

func (s chunkSink) Chunk(chunk []byte) Step { return s.prepare(chunk[0]) }

// giveChunks gives a pipeline so many chunks of a size, until it refuses one.
func giveChunks(count, size int, prepare func(number byte) Step) error {
	p, chunk := newPipeline(chunkSink{prepare: prepare}, inBackground), make([]byte, size)
	for i := range count {
		chunk[0] = byte(i)
		if p.addChunk(chunk) != nil {
			break
		}
	}
	return p.drain()
}

func TestStepsArePreparedTogetherAndTakenInOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var taken []byte
		var prepared atomic.Int32
		first := make(chan struct{})
		go func() {
			synctest.Wait()
			if prepared.Load() != batchesAhead || len(taken) > 0 {
				t.Errorf("while the first is prepared, %d others are, and %d steps are taken", prepared.Load(), len(taken))
			}
			close(first)
		}()
		err := giveChunks(100, batchBytes, func(number byte) Step {
			if number == 0 {
				<-first
			}
			prepared.Add(1)
			return Step{Take: func() error { taken = append(taken, number); return nil }}
		})
		if err != nil || len(taken) != 100 || !slices.IsSorted(taken) {
			t.Errorf("the steps were %v: %v", taken, err)
		}
	})
}

func TestNoStepIsTakenAfterOneHasFailed(t *testing.T) {
	refusal := errors.New("malformed")
	for _, count := range []int{31, 33, 200} {
		taken := 0
		err := giveChunks(count, batchBytes/4, func(number byte) Step {
			if number == 30 {
				return Refusal(refusal)
			}
			return Step{Take: func() error { taken++; return nil }}
		})
		if err != refusal || taken != 30 {
			t.Errorf("%d steps of %d were taken: %v", taken, count, err)
		}
	}
}

func TestChunksThatExpandGreatlyAreNotAllPreparedAhead(t *testing.T) {
	var mu sync.Mutex
	held, most := 0, 0
	hold := func(change int) error {
		mu.Lock()
		defer mu.Unlock()
		held += change
		most = max(most, held)
		return nil
	}
	err := giveChunks(10_000, batchBytes/1000, func(byte) Step {
		_ = hold(+1)
		return Step{Bytes: preparedBytes, Take: func() error { return hold(-1) }}
	})
	if err != nil || held != 0 || most > batchesAhead+1 {
		t.Errorf("%d steps were held at once, and %d at the end: %v", most, held, err)
	}
}
