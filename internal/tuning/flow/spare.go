package flow

import (
	"slices"
	"time"
)

// A spare finds how much of its gain a catch-up may take, by what that does to the prompt followers' round trips.
// Those grow with any queue that it causes, whether on a link, a disk or a processor.
//
// They also grow for other reasons. So when they do, the gain pauses, and its share is cut only if that
// helps, and they grow again as soon as it resumes. After a bad window the next is usually better whatever is done.
// On a restless machine that happens by chance too, so growth counts only if it is well beyond the machine's own swings.
type spare struct {
	share float64
	// growth is the share's factor for each window that shows no harm. It is large until the first cut.
	growth float64
	// usual is the median of the last window that no catch-up can have delayed, and worse the one that began the pause, or 0.
	usual, worse time.Duration
	last         time.Duration // the median of the last window
	// blamed means that the last window was a pause's, and better than the one before the pause.
	blamed bool
	// swings are the latest differences between consecutive windows while nobody was catching up, oldest first.
	swings [9]time.Duration

	// The window under way has these samples, and clear counts those before it in which nothing was gained.
	samples []time.Duration
	began   time.Duration
	used    bool
	clear   int
}

const (
	// The group is a voter short meanwhile, so the share has a floor.
	firstShare, leastShare  = 1.0 / 4, 1.0 / 8
	quickGrowth, slowGrowth = 1.25, 1.06
	// windowSamples is the fewest that make a window. It also lasts for a heartbeat, in which a full queue empties.
	windowSamples = 16
	// restWindows without a catch-up make the next begin afresh.
	restWindows = 40
	// byChance times the median swing is seldom exceeded by chance.
	byChance = 4
)

func newSpare() spare { return spare{share: firstShare, growth: quickGrowth} }

// allows returns how much of a gain may be sent now. That is at least modest, until so much has done harm.
func (s *spare) allows(gain, modest int64) int64 {
	if s.worse != 0 {
		return int64(float64(modest) * leastShare / firstShare)
	}
	return int64(max(s.share*float64(gain), min(s.share/firstShare, 1)*float64(modest)))
}

// add takes a round trip.
func (s *spare) add(cfg *Config, now, took time.Duration) {
	s.samples = append(s.samples, took)
	if len(s.samples) < windowSamples || now < s.began+cfg.Heartbeat {
		return
	}
	median := sortedMedian(s.samples)
	if !s.used && s.clear > 1 {
		copy(s.swings[:], s.swings[1:])
		s.swings[len(s.swings)-1] = (median - s.last).Abs()
	}
	swings := s.swings
	chance := byChance * sortedMedian(swings[:])
	harms := func(with, without time.Duration) bool { return with > without+max(without/5+cfg.Hedge/8, chance) }
	gained := s.used && s.worse == 0
	blamed := s.blamed
	s.blamed = false
	switch {
	case gained && s.usual != 0 && !harms(median, s.usual):
		s.share = min(s.share*s.growth, 1)
	case gained && blamed:
		s.share, s.growth, s.worse = max(s.share/2, leastShare), slowGrowth, median
	case gained:
		s.worse = median
	case s.clear > 0 && (s.worse == 0 || !harms(s.last, median)): // until then a queue may still be emptying
		s.blamed, s.usual, s.worse = harms(s.worse, median), median, 0
	}
	s.samples, s.began, s.used, s.clear, s.last = s.samples[:0], now, false, s.clear+1, median
	if gained {
		s.clear = 0
	} else if s.clear == restWindows {
		s.share, s.growth = firstShare, quickGrowth
	}
}

// sortedMedian sorts the times, and returns the middle one.
func sortedMedian(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[len(times)/2]
}
