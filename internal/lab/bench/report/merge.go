package report

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// maxSkew bounds how far apart the shards of one run may have begun.
const maxSkew = time.Second

// Merge adds to r the result of another client machine in the same run.
// A group's longest gap becomes the longest that any one machine saw, which can only overstate it.
func (r *Result) Merge(other *Result) error {
	sameLength := func(a, b Step) bool { return a.Seconds == b.Seconds }
	switch skew := r.Began.Sub(other.Began).Abs(); {
	case r.Load != other.Load || !slices.EqualFunc(r.Steps, other.Steps, sameLength):
		return errors.New("its load or its steps differ, so it is not of the same run")
	case skew > maxSkew:
		return fmt.Errorf("it began %v apart from the others; give every shard the same --start-at", skew)
	case slices.ContainsFunc(other.Shards, func(s string) bool { return slices.Contains(r.Shards, s) }):
		return fmt.Errorf("%v is already counted", other.Shards)
	}
	r.Shards = append(r.Shards, other.Shards...)
	for i := range r.Steps {
		r.Steps[i].add(&other.Steps[i])
	}
	for i, second := range other.Timeline {
		r.Timeline[i].Answered += second.Answered
		r.Timeline[i].Failed += second.Failed
		r.Timeline[i].Writes.Add(second.Writes)
	}
	for _, g := range other.Groups {
		r.addGroup(g)
	}
	r.Check.Add(other.Check)
	r.Voters.add(other.Voters)
	r.GeneratorCores += other.GeneratorCores
	r.StolenCores += other.StolenCores
	r.Packets += other.Packets
	r.Clients += other.Clients
	return nil
}

func (s *Step) add(other *Step) {
	s.Rate += other.Rate
	s.Writes.Add(other.Writes)
	s.Reads.Add(other.Reads)
	s.Creates.Add(other.Creates)
	s.Reserved.Add(other.Reserved)
	s.Lookups.Add(other.Lookups)
	s.Commands += other.Commands
	s.Refusals.Add(other.Refusals)
	s.Retries += other.Retries
	s.Gap = s.Gap.OrLonger(other.Gap)
	addCounts(s.Answered, other.Answered)
	addCounts(s.Unmet, other.Unmet)
	addCounts(s.Failed, other.Failed)
}

func addCounts(to, from map[string]int64) {
	for name, n := range from {
		to[name] += n
	}
}

func (r *Result) addGroup(other Group) {
	i, found := slices.BinarySearchFunc(r.Groups, other.Number, func(g Group, n int) int { return g.Number - n })
	if !found {
		r.Groups = slices.Insert(r.Groups, i, other)
		return
	}
	g := &r.Groups[i]
	g.Failed += other.Failed
	g.Gap = g.Gap.OrLonger(other.Gap)
	for w, window := range other.Windows {
		g.Windows[w].Add(window)
	}
}

// add relies on each voter being metered by one shard only.
func (v *Voters) add(other Voters) {
	v.Count += other.Count
	v.Unmetered += other.Unmetered
	v.Cores += other.Cores
	v.MaxBytes = max(v.MaxBytes, other.MaxBytes)
	v.TotalBytes += other.TotalBytes
	v.Elections += other.Elections
}
