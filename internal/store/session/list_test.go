package session

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestAListAndItsClonesAgreeWithSlices(t *testing.T) {
	type pair struct {
		list list[int]
		want []int
	}
	pairs, rng := []*pair{{}}, rand.New(rand.NewPCG(1, 1))
	for step := range 400 {
		p, action := pairs[rng.IntN(len(pairs))], rng.IntN(6)
		for range rng.IntN([]int{4, 3 * listChunk}[step/20%2]) {
			switch {
			case action < 2 || len(p.want) == 0:
				p.list.push(step)
				p.want = append(p.want, step)
			case action == 2:
				p.list.dropFirst()
				p.want = p.want[1:]
			case action == 3:
				p.list.dropLast()
				p.want = p.want[:len(p.want)-1]
			case action == 4:
				i := rng.IntN(len(p.want))
				p.list.set(i, -step)
				p.want[i] = -step
			}
		}
		if action == 5 {
			pairs = append(pairs[max(len(pairs)-3, 0):], &pair{p.list.clone(), slices.Clone(p.want)})
		}
		for _, p := range pairs {
			var got []int
			for len(got) < p.list.len {
				got = append(got, p.list.run(len(got))...)
			}
			if !slices.Equal(got, p.want) || len(p.list.chunks) > len(got)/listChunk+3 {
				t.Fatalf("step %d: %d items in %d chunks differ from the slice's %d", step, len(got), len(p.list.chunks), len(p.want))
			}
		}
	}
}

func TestDeadlinesAgreeWithAMap(t *testing.T) {
	var d deadlines
	var now time.Duration
	want, rng := map[row]time.Duration{}, rand.New(rand.NewPCG(1, 1))
	for step := range 20_000 {
		p, at := row(rng.IntN(2*listChunk)), time.Duration(rng.IntN(400))
		if step%3 == 0 && d.len() > 0 {
			p, at = d.first().row, 0
		}
		d.set(p, at)
		want[p], now = at, time.Duration(step/100)
		if at == 0 {
			delete(want, p)
		}
		if step%16 != 0 {
			continue
		}
		first, overdue := deadline{at: time.Hour}, 0
		for p, at := range want {
			overdue += int(bit(at <= now))
			if (deadline{at, p}).before(first) {
				first = deadline{at, p}
			}
		}
		if d.len() != len(want) || d.overdue(now) != overdue || d.len() > 0 && d.first() != first {
			t.Fatalf("step %d: %d deadlines with %d overdue, want %d with %d, and %v first", step, d.len(), d.overdue(now), len(want), overdue, first)
		}
	}
}

func TestAListGrowsWithZeros(t *testing.T) {
	var l list[int]
	for _, last := range []int{2, 5 * listChunk, listChunk + 7, 3*listChunk - 1, 3 * listChunk} {
		for l.len > 1 {
			*l.at(l.len - 1) = 1
			l.dropLast()
		}
		l.growTo(last)
		for i, item := range l.all() {
			if item != 0 || l.len != last+1 {
				t.Fatalf("item %d of %d is %d", i, l.len, item)
			}
		}
	}
}
