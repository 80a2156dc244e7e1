package frontend

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/muster/internal/config/users"
	"example.com/muster/internal/store/session"
)

func TestEachCommandIsSampledOnceAndOnlyWhileSomeoneAsks(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	send := func(lines ...string) {
		for _, line := range lines {
			w.send(frame(strings.Fields(line)...))
		}
		w.serve(b)
	}
	send("GET before")
	end := s.BeginSampling()
	send("PING", "SET a 1", "MGET {b}1 {b}2", "MULTI", "GET {c}1", "SET {c}2 1", "EXEC", "SCAN 0")
	samples, stride := end()
	send("GET after")
	var got []string
	for _, sample := range samples {
		got = append(got, fmt.Sprint(sample.User, " ", sample.Key, " ", sample.Writes))
	}
	if want := []string{"default a true", "default {b}1 false", "default {c}1 false", "default {c}2 true", "default  false"}; stride != 1 || !slices.Equal(got, want) {
		t.Errorf("got %q, with a stride of %d", got, stride)
	}
	for range maxSamplers {
		defer s.BeginSampling()()
	}
	if s.BeginSampling() != nil {
		t.Error("there is no bound on samplers")
	}
}

func TestASweeperThatNeedsNoPasswordIsNotSampledAsTheDefaultUser(t *testing.T) {
	s, b := newService(1, Config{GroupOfProof: strconv.Atoi})
	w, end := dial(s), s.BeginSampling()
	w.send(slices.Concat(frame("CLIENT", "SWEEPER", "0"), frame("ALIAS.GET", "a")))
	w.serve(b)
	if samples, _ := end(); len(samples) != 1 || samples[0].User != users.Sweeper {
		t.Errorf("the samples are %+v", samples)
	}
}

// The hot key comes first, and in step with any stride. The margin is over seven standard deviations.
func TestAFullSamplerFavoursNoCommand(t *testing.T) {
	const each = 20_000
	s, b := newService(1, Config{})
	w, end := dial(s), s.BeginSampling()
	for _, key := range []string{"hot", "later"} {
		for range each / 100 {
			w.send(slices.Repeat(slices.Concat(frame("GET", key), frame("GET", "other")), 100))
			w.serve(b)
			w.read()
		}
	}
	samples, stride := end()
	hot := stride * len(slices.DeleteFunc(slices.Clone(samples), func(s Sample) bool { return s.Key != "hot" }))
	if len(samples) > maxSamples || hot < each*7/10 || hot > each*13/10 {
		t.Errorf("%d samples give the hot key %d commands of its %d", len(samples), hot, each)
	}
}

// These are the commands of one `muster top`, in a usual group and in one at its peak.
func BenchmarkSampling(b *testing.B) {
	s, _ := newService(1, Config{})
	c, get, op := dial(s).conn, s.commands["GET"], &session.Op{Kind: session.Get, Key: []byte("imsi-001010000000001")}
	for _, commands := range []int{4_250, 600_000} {
		b.Run(fmt.Sprint(commands), func(b *testing.B) {
			for b.Loop() {
				end := s.BeginSampling()
				for range commands {
					c.sample(forwarded, get, op, 0)
				}
				end()
			}
		})
	}
}

func TestUsersThatHoldEverySamplerKeepNoOperatorOut(t *testing.T) {
	s, b := newService(1, Config{})
	for end := s.BeginSampling(); end != nil; end = s.BeginSampling() {
		defer end()
	}
	w, end := dial(s), s.BeginOperatorsSampling()
	if end == nil || s.BeginOperatorsSampling() != nil {
		t.Fatal("an operator has not exactly one place")
	}
	w.send(frame("GET", "k"))
	w.serve(b)
	if samples, _ := end(); len(samples) != 1 {
		t.Errorf("the samples are %+v", samples)
	}
}
