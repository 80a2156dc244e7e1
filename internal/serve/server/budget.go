package server

import (
	"fmt"
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"example.com/muster/internal/store/memory"
	"example.com/muster/internal/tuning/flow"
)

// newBudget returns the memory budget for max_store_mib, made smaller if the
// process's cgroup would kill it first. It refuses a limit that no budget is known to fit.
func (s *server) newBudget() (memory.Budget, error) {
	wanted := memory.ForStore(s.cfg.Fleet.MaxStoreBytes())
	limit, err := memlimit.FromCgroup()
	if err != nil { // there is no limit, or none that can be read
		return wanted, nil
	}
	budget := wanted.Within(int64(min(limit, math.MaxInt64)))
	switch {
	case s.isWitness(): // which has no sessions and no clients
	case budget.Total < memory.LeastTotal:
		return budget, fmt.Errorf("the memory limit is %d MiB, and clients that do not read their replies could get this voter killed: raise it to at least %d MiB",
			budget.Total>>20, memory.LeastTotal>>20)
	case budget != wanted:
		s.log.Warn("the memory limit is too low for max_store_mib, so this voter's group answers OOM sooner: "+
			"raise the limit, or lower max_store_mib",
			"limit_mib", budget.Total>>20, "needed_mib", wanted.Total>>20, "store_mib", budget.Store>>20)
	}
	return budget, nil
}

// loweredStoreLimit returns the size of store that fits this process's memory limit, or 0 if max_store_mib does.
func (s *server) loweredStoreLimit() int64 {
	if s.budget.Store < s.cfg.Fleet.MaxStoreBytes() {
		return s.budget.Store
	}
	return 0
}

// storeLimit returns the size of store that every voter of the group can hold. It runs on the loop.
func (s *server) storeLimit() int64 { return s.voter.LeastStoreLimit(s.budget.Store) }

// memoryIsShort reports whether some voter of the group should be given nothing more to hold. It runs on the loop.
func (s *server) memoryIsShort() bool { return s.governor.Short() || s.voter.PeerIsCrowded() }

// watchLoading gives up the start if the group's store turns out not to fit this process's memory limit.
func (s *server) watchLoading() {
	if s.cfg.Abort == nil || s.isWitness() {
		return
	}
	s.loaded = memory.WatchLoading(func(err error) {
		s.cfg.Abort(fmt.Errorf("%w: raise it to %d MiB, which max_store_mib asks for, and start this voter again",
			err, memory.ForStore(s.cfg.Fleet.MaxStoreBytes()).Total>>20))
	})
}

// reviewMemory runs in each turn.
func (s *server) reviewMemory() {
	s.voter.SetCrowded(s.governor.Crowded())
	if s.loaded != nil && s.voter.IsSeated() && s.voter.Position().Entry.Index > 0 { // a learner may have a snapshot yet to load
		s.loaded()
		s.loaded = nil
	}
}

// limitsWithin returns the voter's limits, with those on memory lowered to fit a budget.
func limitsWithin(b memory.Budget) flow.Limits {
	l := flow.DefaultLimits()
	l.Retained, l.RetainedForCatchUp = b.Log(), b.Store
	l.Transfer = min(l.Transfer, int(b.Log()/8))
	return l
}
