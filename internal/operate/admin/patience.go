package admin

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"
)

// A command gives up soon on voters that are dead, frozen or cut off, since its operator has to act. It waits for
// those that show that they are alive and merely slow, for as long as its --timeout allows.

const (
	// LookTimeout is how long a voter has to answer, while none has shown itself slow.
	LookTimeout = 2 * time.Second
	// CheckPatience is how long a check may fail with no sign of a slow voter. It outlasts an election or a restart.
	CheckPatience = 5 * time.Second
)

// patience is what one command has learnt of how slow the voters are.
type patience struct {
	timeout time.Duration
	say     func(error)

	mu sync.Mutex
	// slowAt is when a voter last showed itself slow, and longer is what voters have had to answer in since.
	slowAt time.Time
	longer time.Duration
}

type patienceKey struct{}

// WithPatience returns a context under which looks and checks wait for slow voters, up to a timeout for each check.
// A check that outlasts CheckPatience tells say why.
func WithPatience(ctx context.Context, timeout time.Duration, say func(why error)) context.Context {
	return context.WithValue(ctx, patienceKey{}, &patience{timeout: timeout, say: say})
}

func patienceOf(ctx context.Context) *patience {
	if p, ok := ctx.Value(patienceKey{}).(*patience); ok {
		return p
	}
	return &patience{say: func(error) {}}
}

// LookTime is how long a voter has to answer a question that takes it no work.
func LookTime(ctx context.Context) time.Duration {
	p := patienceOf(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.slowAt) > CheckPatience+p.longer {
		return LookTimeout
	}
	return max(p.longer, LookTimeout)
}

// noteSlow records that a live voter needed most of the time that it had, or more. The next questions get twice as long.
func noteSlow(ctx context.Context, had time.Duration) {
	p := patienceOf(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.slowAt, p.longer = time.Now(), min(2*had, p.timeout/2)
}

// A Wait bounds the repeats of one check.
type Wait struct {
	// began is its start, and hopeful is when a voter was last found behind.
	began, hopeful time.Time
	least          time.Duration
}

// NewWait begins a wait that lasts for at least so long.
func NewWait(least time.Duration) *Wait {
	return &Wait{began: time.Now(), hopeful: time.Now(), least: least}
}

// Again is called when a check has failed. It pauses, and reports whether to check again.
func (w *Wait) Again(ctx context.Context, why error) bool {
	p := patienceOf(ctx)
	p.mu.Lock()
	slowAt := p.slowAt
	p.mu.Unlock()
	if errors.Is(why, ErrBehind) {
		w.hopeful = time.Now()
	}
	if waited := time.Since(w.began); waited > w.least {
		if waited > p.timeout || min(time.Since(w.hopeful), time.Since(slowAt)) > w.least {
			return false
		}
		p.say(why)
	}
	return Pause(ctx, 4*PollEvery)
}

// Insist repeats a check until it passes, fails for good, or has used up a Wait of CheckPatience.
func Insist(ctx context.Context, check func() error) error {
	for wait := NewWait(CheckPatience); ; {
		err := check()
		if _, final := errors.AsType[PermanentError](err); err == nil || final || !wait.Again(ctx, err) {
			return cmp.Or(ctx.Err(), err)
		}
	}
}
