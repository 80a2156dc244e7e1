package moves

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/muster/internal/operate/admin"
)

// quietWait is how long a wait lasts before its reason is told.
const quietWait = 2 * time.Second

// A Mover carries out plans.
type Mover struct {
	*admin.Client
	// Patience bounds each wait: for one move, or for the voters to be ready.
	Patience time.Duration
	// Rate is how many bytes a second to move, or zero for a rate that suits the fleet's size.
	Rate int64
	// Say is told of progress, and of what is being waited for. Calls may be concurrent.
	Say func(format string, args ...any)
	// Found makes one attempt at some steps that found groups. Only a resize needs it.
	Found func(context.Context, []Step) error

	gaveWay atomic.Pointer[admin.PermanentError] // see giveWay
}

// Until repeats an attempt until it succeeds, fails for good, or has taken too long.
func (m *Mover) Until(ctx context.Context, what string, attempt func(context.Context) error) error {
	bounded, cancel := context.WithTimeout(ctx, m.Patience)
	defer cancel()
	var last error
	for began := time.Now(); ; {
		tried := time.Now()
		err := attempt(bounded)
		if _, final := errors.AsType[admin.PermanentError](err); err == nil || final {
			return err
		}
		if time.Since(began) > giveWayAfter {
			m.giveWay(err)
		}
		if gaveWay := m.gaveWay.Load(); gaveWay != nil {
			return *gaveWay
		}
		if bounded.Err() == nil || last == nil {
			last = err
		}
		if time.Since(began) > quietWait {
			m.Say("waiting for %s: %v", what, last)
		}
		if !admin.Pause(bounded, admin.RestAfter(tried)) {
			return cmp.Or(ctx.Err(), fmt.Errorf("gave up waiting for %s after %v: %w", what, m.Patience, last))
		}
	}
}

// moveAskTimeout is how long a leader has to answer an order before the group is looked at
// again. An order that is given up goes on in the group, so a slow disk loses nothing by it.
const moveAskTimeout = 10 * time.Second

// checkLatches returns an error if one of a move's groups needs `muster recover`. That command needs
// the folder's lock, so if anyone is waiting for it, all the Mover's waits end. Otherwise they go
// on, since a latch also clears when the voters return.
func (m *Mover) checkLatches(groups []*admin.Group) error {
	// A group of a move has been formed, so one that says otherwise has lost its disks.
	i := slices.IndexFunc(groups, func(g *admin.Group) bool { return g.Health == admin.Latched || g.Health == admin.Unformed })
	if i < 0 {
		return nil
	}
	err := fmt.Errorf("group %d needs its voters back, or `%s`", groups[i].Number, m.RecoverCommand(groups[i].Number))
	m.giveWay(err)
	return err
}

// giveWayAfter is longer than a voter's restart. A longer wait may be for a dead host, and
// `muster host remove --gone`, which would end it, needs the folder's lock.
const giveWayAfter = 15 * time.Second

// giveWay ends all the Mover's waits, if another command is waiting for the folder's lock.
func (m *Mover) giveWay(why error) {
	if m.Config.LockIsWanted() {
		m.gaveWay.Store(new(admin.Permanent(fmt.Errorf("giving way to another command, since %w", why))))
	}
}

// Linger lets some time pass. Like any long wait, it gives way to a command that needs the folder's lock.
func (m *Mover) Linger(ctx context.Context, d time.Duration) error {
	for began := time.Now(); time.Since(began) < d && admin.Pause(ctx, min(d-time.Since(began), time.Second)); {
		if waited := time.Since(began); waited > giveWayAfter && waited < d && m.Config.LockIsWanted() {
			return errors.New("giving way to another command, since the emptied groups are only redirecting clients")
		}
	}
	return ctx.Err()
}

// AwaitLayouts waits until every voter that answers knows all the groups, so that none is sent a route that it must skip.
func (m *Mover) AwaitLayouts(ctx context.Context) error {
	want, err := m.Config.Layout()
	if err != nil {
		return err
	}
	return m.Until(ctx, "the voters to have the latest files", func(ctx context.Context) error {
		return cmp.Or(CheckLayouts(m.LookAtAll(ctx), want), ctx.Err())
	})
}
