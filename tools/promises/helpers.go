package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"
)

func await(seconds float64, done func() bool) bool {
	for until := now() + seconds; !done(); sleep(0.03) {
		if now() > until {
			return false
		}
	}
	return true
}

// arrives reports whether a channel is closed within so many seconds.
func arrives(done <-chan struct{}, seconds float64) bool {
	select {
	case <-done:
		return true
	case <-time.After(duration(seconds)):
		return false
	}
}

// inEach runs do for all the items at once.
func inEach[T any](items []T, do func(T)) {
	var all sync.WaitGroup
	for _, item := range items {
		all.Go(func() {
			defer saveOnPanic()
			do(item)
		})
	}
	all.Wait()
}

func together(tasks ...func()) { inEach(tasks, func(task func()) { task() }) }

// meanwhile repeats each step in the background. The function that it returns waits for the last ones.
func meanwhile(rest float64, steps ...func()) (stop func()) {
	over, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		inEach(steps, func(step func()) {
			for step(); !arrives(over, max(rest, 0.001)); {
				step()
			}
		})
	}()
	return func() { close(over); <-ended }
}

// pick and chance steer the clients. Faults draw from the world's seed.
func pick[T any](choices ...T) T { return choices[rand.N(len(choices))] }

func chance(share float64) bool { return rand.Float64() < share }

func draw[T any](choices ...T) T { return choices[w.rng.IntN(len(choices))] }

func shuffled[T any](list []T) []T {
	list = slices.Clone(list)
	w.rng.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// A sharedSource lets faults that overlap draw from one seed.
type sharedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *sharedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}

func without[T comparable](all []T, some ...T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(x T) bool { return slices.Contains(some, x) })
}

func those[T any](all []T, fits func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(x T) bool { return !fits(x) })
}

func distinct(list []string) []string { return slices.Compact(slices.Sorted(slices.Values(list))) }

func hostRange(network string, first, last int) (list []string) {
	for i := first; i <= last; i++ {
		list = append(list, fmt.Sprint(network, i))
	}
	return list
}

func oneIf(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}

func atoi(digits string) int64 { n, _ := strconv.ParseInt(digits, 10, 64); return n }
