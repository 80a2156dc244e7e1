package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// TermCeiling is the highest term that is taken on a peer's word. No group gets near it, and far more
// terms lie above it than operators' orders could use. It rises by a million a second, so that a group
// which a thief has taken to the ceiling has further terms a moment later.
func TermCeiling(wall time.Time) uint64 { return LowestCeiling + uint64(max(wall.UnixMicro(), 0)) }

const (
	// LowestCeiling is TermCeiling at its lowest, so a term below it needs no look at the clock.
	LowestCeiling = 1 << 62
	// OrderMargin is how far above the ceiling an operator's order may be. The ceiling gains that in a second.
	OrderMargin = 1 << 20
	// ImpossibleTerm and those above it are beyond every ceiling. Only a thief can have had an older build promise one.
	ImpossibleTerm = 1 << 63
)

// Check verifies that each promiser is in its own slot's place, and that they are a quorum.
func (b *Ballot) Check() error {
	if !b.Shape().Commits(len(b.Present())) {
		return errors.New("a ballot has too few promisers")
	}
	for slot, p := range b.Promisers.All() {
		if p.Slot != slot {
			return fmt.Errorf("a ballot has slot %d in the place of slot %d", p.Slot, slot)
		}
		if err := p.Check(); err != nil {
			return err
		}
	}
	return nil
}

// Bounds on a summary's lists. Each restart or promise adds a manifest until a voter is seated again, so it
// takes hundreds of failed roll calls in one outage, or a thief, to reach one.
const (
	maxSeals, maxShutdowns = 8192, 2048
	maxBallots, maxForks   = 512, 2048
	maxMarks               = 64
)

// Check verifies that no list is longer than Abridge would leave it.
func (s *Summary) Check() error {
	if len(s.Seals) > maxSeals || len(s.Shutdowns) > maxShutdowns || len(s.Ballots) > maxBallots ||
		len(s.Forks) > maxForks || len(s.Marks) > maxMarks {
		return errors.New("a summary of storage has a list that is too long")
	}
	return nil
}

// Abridge makes the summary of any disk fit in a message. A missing seal or shutdown notice can only raise
// a doubt, but a missing ballot or fork could hide one, so the summary then says that it is incomplete.
// It keeps the latest ballots. Those that a survey finds [Survey.Dead] then make room for earlier ones.
func (s *Summary) Abridge() {
	s.Abridged = len(s.Ballots) > maxBallots || len(s.Forks) > maxForks
	if s.Abridged {
		slices.SortStableFunc(s.Ballots, func(a, b Ballot) int { return cmp.Compare(b.Term, a.Term) })
	}
	s.Seals, s.Shutdowns = cut(s.Seals, maxSeals), cut(s.Shutdowns, maxShutdowns)
	s.Ballots, s.Forks = cut(s.Ballots, maxBallots), cut(s.Forks, maxForks)
	s.Marks = cut(slices.Compact(slices.Sorted(slices.Values(s.Marks))), maxMarks)
}

// mayHide reports whether Abridge may have left out a fork, or a ballot with a later term than this.
func (s *Summary) mayHide(term uint64) bool {
	return s.Abridged && (len(s.Forks) == maxForks || len(s.Ballots) == 0 || s.Ballots[len(s.Ballots)-1].Term > term)
}

// Dead reports whether so many of a ballot's promisers have ended that the rest can never be a quorum, nor be unsound
// slots too many for a later roll call.
func (s *Survey) Dead(b *Ballot) bool {
	mayLive := 0
	for _, p := range b.Promisers.All() {
		if !s.hasEnded(p) {
			mayLive++
		}
	}
	return !b.Shape().Blocks(mayLive)
}

func cut[T any](list []T, limit int) []T { return list[:min(len(list), limit)] }
