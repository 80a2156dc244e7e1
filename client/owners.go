package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Fencing says how to fence an owner.
type Fencing struct {
	// Prefix, if set, confines the fence to these keys. So do the prefixes of the client's user.
	Prefix string
	// Heirs share the owner's sessions, by hash slot. There may be up to 64. With none, the sessions stay as they are.
	Heirs []string
	// TTL, if set, ends the fence. It is at least a second, and must outlast the owner's process. A group holds 4,096 fences.
	TTL time.Duration
}

const (
	// fencingsAtOnce is enough that groups which wait for their consumers leave the owner free in no other.
	fencingsAtOnce = 1024
	// consumersPause follows a step for which a group's consumers had no room.
	consumersPause = 50 * time.Millisecond
)

// FenceOwner shuts an owner out of every group, and has each group hand the owner's sessions to the heirs.
// Once it has returned nil, the owner's creates, handovers to it, and other writes to its sessions fail with ErrFenced.
// Only a handover to another owner still works. A session that has left it then refuses any other write that does not name its
// present owner, so the heirs must set [Options.Owner] or use [Store.As].
// Heirs learn of their sessions from [HandedOver] events, or from [Client.List]. If those events would overflow
// a group's buffer, the handovers go at the pace of the consumers that are working. The owner is shut out at once all the same.
//
// It returns how many sessions it knows to have been handed over, even with an error. It does not know of a step whose
// reply was lost just as that group's hash slots changed. A group that is down does not stop the others.
// It may be repeated, and several survivors may call it at once. Each should have [Options.Owner] or be among the heirs that it names,
// so that one which has been fenced itself can fence no other. Below feature level 8 only the second has that effect.
// The error is ErrFenced if an heir or this process has itself been fenced, and otherwise
// ErrUnknown if only part of the work was done.
func (c *Client) FenceOwner(ctx context.Context, owner string, how Fencing) (handedOver int, err error) {
	handedOver, err = c.Raw().FenceOwner(ctx, owner, how, func() {})
	if errors.Is(err, ErrCountLost) {
		err = nil
	}
	return handedOver, err
}

// ErrCountLost is the ErrUnknown of a fence whose work is all done. Only [Raw.FenceOwner] returns it.
var ErrCountLost = fmt.Errorf("%w: the fence is complete, but the count of one step was lost with its reply, as hash slots moved", ErrUnknown)

// FenceOwner is the client's. It calls shutOut, once or more, when every group has fenced the owner and only handovers are left.
// If it returns nil, the count is exact. So it returns ErrCountLost if all the work is done, and only the count is in doubt.
func (r Raw) FenceOwner(ctx context.Context, owner string, how Fencing, shutOut func()) (handedOver int, err error) {
	c := r.client
	var fenced sync.Map
	isFree := func(a anchor) bool { _, is := fenced.Load(a); return !is }
	options := []any{"PREFIX", how.Prefix, "TTL", milliseconds(cmp.Or(how.TTL, Forever))}
	for _, heir := range how.Heirs {
		options = append(options, "HEIR", heir)
	}
	var w fleetWrite
	var count atomic.Int64
	var uncounted atomic.Bool
	err = c.inAllGroups(ctx, fencingsAtOnce, func(ctx context.Context, a anchor) error {
		options, err := c.withSender(ctx, a, options)
		if err != nil {
			return err
		}
		for cursor := "0"; ; {
			reply, err := c.doAnchored(ctx, lasting, append([]any{"OWNER.FENCE", a.key, owner, "CURSOR", cursor, "ID", rand.Text()}, options...)...)
			if reply == nil && errors.Is(err, errStaleInDoubt) && len(how.Heirs) > 0 {
				uncounted.Store(true)
			}
			var malformed error // apart from err, since a reply beside an error counts too
			f := fieldsOf(reply, &malformed)
			next := f.text()
			count.Add(f.number())
			err = cmp.Or(w.step(reply, err), malformed)
			if err == nil && cursor == "0" {
				fenced.Store(a, true)
				if !slices.ContainsFunc(*c.fleet.anchors.Load(), isFree) {
					shutOut()
				}
			}
			if err != nil || next == "0" {
				return err
			}
			if next == cursor && sleep(ctx, consumersPause) != nil {
				return outOfTime(ctx.Err())
			}
			cursor = next
		}
	})
	if err == nil && uncounted.Load() {
		err = ErrCountLost
	} else if !errors.Is(err, ErrFenced) {
		err = w.outcome(err)
	}
	return int(count.Load()), err
}

// namedFencesLevel is the feature level from which OWNER.FENCE takes BY.
const namedFencesLevel = 8

// withSender adds this process's name to the options of OWNER.FENCE, if it has one and the group takes it.
func (c *Client) withSender(ctx context.Context, a anchor, options []any) ([]any, error) {
	if c.options.Owner == "" {
		return options, nil
	}
	// Any user may make this read, whatever its prefixes. It lists next to nothing.
	takes, err := c.hasLevel(ctx, namedFencesLevel, "OWNER.FENCES", a.key, "AFTER", "\xff")
	if !takes {
		return options, err
	}
	return append(slices.Clip(options), "BY", c.options.Owner), nil
}

// UnfenceOwner lifts those of an owner's fences whose prefixes begin with this one, so that its name can be used again.
// If only some groups have done so, the error is ErrUnknown: call it again.
func (c *Client) UnfenceOwner(ctx context.Context, owner, prefix string) error {
	return c.writeInAllGroups(ctx, "OWNER.UNFENCE", owner, "PREFIX", prefix)
}

// An OwnerFence is what FenceOwner leaves.
type OwnerFence struct {
	Owner, Prefix string
	TTL           time.Duration // what is left, or Forever
}

// OwnerFences returns the fences that any group holds, in order.
func (c *Client) OwnerFences(ctx context.Context) ([]OwnerFence, error) {
	var mu sync.Mutex
	var all []OwnerFence
	seen := map[[2]string]bool{}
	err := c.inAllGroups(ctx, groupsAtOnce, func(ctx context.Context, a anchor) error {
		return c.eachFence(ctx, a, func(f OwnerFence) {
			mu.Lock()
			defer mu.Unlock()
			if !seen[f.name()] {
				seen[f.name()], all = true, append(all, f)
			}
		})
	})
	slices.SortFunc(all, func(a, b OwnerFence) int {
		return cmp.Or(cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.Prefix, b.Prefix))
	})
	return all, err
}

// eachFence visits the fences of one group.
func (c *Client) eachFence(ctx context.Context, a anchor, visit func(OwnerFence)) error {
	for last := (OwnerFence{}); ; {
		reply, err := c.doAnchored(ctx, harmless, "OWNER.FENCES", a.key, "AFTER", last.Owner)
		page := fieldsOf(reply, &err)
		ended := !page.more()
		for page.more() {
			f := page.array()
			last = OwnerFence{f.text(), f.text(), max(time.Duration(f.number())*time.Millisecond, Forever)}
			visit(last)
		}
		if err != nil || ended {
			return err
		}
	}
}

func (f OwnerFence) name() [2]string { return [2]string{f.Owner, f.Prefix} }

func (f OwnerFence) outlasts(other OwnerFence) bool {
	return other.TTL != Forever && (f.TTL == Forever || f.TTL > other.TTL)
}

// RestoreFences is only for `muster recover`. It gives the groups that may lack fences every fence of those that have not gone back, and hands no session over.
// Nothing is copied from the others, since a fence that has come back may have been lifted. It calls wrote, perhaps concurrently, after each write.
func (r Raw) RestoreFences(ctx context.Context, wentBack, mayLack func(group int) bool, wrote func()) error {
	c := r.client
	var mu sync.Mutex
	intact := map[[2]string]OwnerFence{}
	err := c.inAllGroups(ctx, groupsAtOnce, func(ctx context.Context, a anchor) error {
		if wentBack(a.group) {
			return nil
		}
		return c.eachFence(ctx, a, func(f OwnerFence) {
			mu.Lock()
			defer mu.Unlock()
			if f.outlasts(intact[f.name()]) {
				intact[f.name()] = f
			}
		})
	})
	if err != nil || len(intact) == 0 {
		return err
	}
	return c.inAllGroups(ctx, groupsAtOnce, func(ctx context.Context, a anchor) error {
		if !mayLack(a.group) {
			return nil
		}
		lacking := maps.Clone(intact)
		err := c.eachFence(ctx, a, func(f OwnerFence) {
			if !lacking[f.name()].outlasts(f) {
				delete(lacking, f.name())
			}
		})
		if err != nil {
			return err
		}
		for _, f := range lacking {
			if f.TTL != Forever {
				f.TTL = max(f.TTL, time.Second)
			}
			if _, err := c.doAnchored(ctx, lasting, "OWNER.FENCE", a.key, f.Owner, "ID", rand.Text(), "PREFIX", f.Prefix, "TTL", milliseconds(f.TTL)); err != nil {
				return err
			}
			wrote()
		}
		return nil
	})
}
