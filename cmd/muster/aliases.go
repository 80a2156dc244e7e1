package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/aliases"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/store/keyspace"
)

// stallCheck is how often a repair looks whether it is getting on.
const stallCheck = 500 * time.Millisecond

// A suspicion chooses the hash slots to repair.
type suspicion func(*recovery.AliasRepair) []keyspace.Range

// repairAliases is the last step of a recover that may have lost writes in some hash slots. It needs every group,
// so it calls letRecoversIn before it waits for anything. Its length grows with the fleet, so the timeout bounds only a stall.
func (c *recoverCmd) repairAliases(ctx context.Context, f *fleet.Config, letRecoversIn func(), suspect suspicion) error {
	const command = "recover, repairing aliases"
	unlock, err := f.LockForRepair(ctx, command, 0) // first, so that no move begins in between
	letRecoversIn()
	if err != nil {
		fmt.Println("Waiting for another repair of aliases to end.")
		unlock, err = f.LockForRepair(ctx, command, c.Timeout)
	}
	if err != nil {
		return err
	}
	defer unlock()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var progressed atomic.Bool
	go func() { stop(c.awaitStall(ctx, f, &progressed)) }()
	err = c.repairUnderLock(ctx, f, suspect, func() { progressed.Store(true) })
	switch {
	case err == nil, errors.Is(err, errContested): // which only an operator can settle
		return errors.Join(err, f.ForgetRepairOwed())
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	}
	return errors.Join(err, f.NoteRepairOwed())
}

const (
	// resumeCheck is how often `muster up` looks whether a repair can be resumed, and resumePatience how long that may stall.
	resumeCheck    = 2 * time.Second
	resumePatience = time.Minute
)

// resumeRepairs finishes each repair that has stopped in a folder, once every group serves. It runs until ctx ends.
func resumeRepairs(ctx context.Context, folder fleetFlag, f *fleet.Config) {
	c := &recoverCmd{fleetFlag: folder, timeoutFlag: timeoutFlag{resumePatience}}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(resumeCheck):
		}
		if f.OwesRepair() {
			if err := c.resumeRepair(ctx); err != nil && ctx.Err() == nil {
				say("the aliases have not been repaired: %v", err)
			}
		}
	}
}

func (c *recoverCmd) resumeRepair(ctx context.Context) error {
	f, err := c.load()
	if err != nil {
		return err
	}
	operator := admin.NewClient(f)
	defer operator.Close()
	looking, cancel := c.bound(ctx)
	defer cancel()
	if _, err := recovery.BeginAliasRepair(looking, operator); err != nil {
		return nil // a group is still down, as `muster status` says
	}
	unlock, err := f.LockForRecover(ctx, "up, repairing aliases")
	if err != nil {
		return err
	}
	return c.repairAliases(ctx, f, unlock, func(now *recovery.AliasRepair) []keyspace.Range { return now.Closed() })
}

// awaitStall returns why a repair should end: it has made no progress for the whole timeout,
// or it waits for a group that is down, while a command that might mend that waits for it.
func (c *recoverCmd) awaitStall(ctx context.Context, f *fleet.Config, progressed *atomic.Bool) error {
	for since := time.Now(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(stallCheck):
		}
		switch {
		case progressed.Swap(false):
			since = time.Now()
			f.NoteRepairProgress()
		case time.Since(since) > c.Timeout:
			return fmt.Errorf("the repair has made no progress for %v", c.Timeout)
		case f.LockIsWanted():
			looking, cancel := context.WithDeadline(ctx, since.Add(c.Timeout))
			_, err := recovery.BeginAliasRepair(looking, admin.NewClient(f))
			cancel()
			if err != nil && !progressed.Load() {
				return fmt.Errorf("giving way to another command, since %w", err)
			}
		}
	}
}

func (c *recoverCmd) repairUnderLock(ctx context.Context, f *fleet.Config, suspect suspicion, progress func()) (failure error) {
	looking, cancel := c.bound(ctx)
	defer cancel()
	now, err := recovery.BeginAliasRepair(looking, admin.NewClient(f))
	if err != nil {
		return err
	}
	progress()
	if c.Aliases {
		count, err := now.ForgetMadeUpTokens(ctx)
		if err != nil {
			return fmt.Errorf("looking for made-up tokens: %w", err)
		} else if count > 0 {
			fmt.Printf("Unblocked the aliases behind %s that no group knew it had issued.\n", admin.Count(count, "revoked token"))
		}
	}
	options := client.Options{RepairsAliases: true}
	if err := optionsFromFolder(f, &options); err != nil {
		return err
	}
	if _, lacking := f.Password(); options.Credentials != nil && lacking != nil {
		login, err := f.RepairLogin()
		if err != nil {
			return err
		}
		options.Credentials, options.Username, options.Password = nil, login.User, login.Password
		defer func() {
			if failure != nil && !errors.Is(failure, errContested) {
				failure = fmt.Errorf("%w (if TLS is off, set MUSTER_PASSWORD to the default user's password)", failure)
			}
		}()
	}
	fleetClient, err := client.Dial(ctx, options)
	if err != nil {
		return err
	}
	defer fleetClient.Close()
	repair := aliases.Repair{Client: fleetClient, Map: now.Map, Suspect: suspect(now), Heirs: now.Heirs, Take: c.Take, Progress: progress}
	repair.Doubts = func(ctx context.Context) (aliases.Doubts, error) {
		return recovery.BeginAliasRepair(ctx, admin.NewClient(f))
	}
	repair.Taken = func(alias, from, keeper string) {
		fmt.Printf("Session %q lost alias %q, which session %q carries.\n", from, alias, keeper)
	}
	repair.TokensAreVoid, err = now.RevokeTokens(ctx, repair.Suspect)
	if err != nil {
		return fmt.Errorf("revoking old tokens: %w", err)
	}
	progress()
	undecided, err := repair.Run(ctx)
	if err != nil {
		return err
	}
	progress()
	var contested []string
	for _, u := range undecided {
		contested = append(contested, u.Alias, u.Holder, u.Other)
		fmt.Printf("Alias %q is on two sessions. To take it from %q: --take %s. To take it from %q: --take %s.\n",
			u.Alias, u.Holder, u.Code(u.Holder), u.Other, u.Code(u.Other))
	}
	if err := now.Reopen(ctx, contested...); err != nil {
		return err
	}
	if len(undecided) > 0 {
		return errContested
	}
	if c.Aliases && c.All {
		if err := now.EndDoubts(ctx); err != nil {
			return err
		}
	}
	fmt.Println("Every alias is on one session, and a look-up finds it.")
	return nil
}

var errContested = errors.New("the fleet cannot tell which session had given up each alias above, and the other aliases are repaired. " +
	"Find out from the program that owns the sessions, and add one --take for each alias to `recover --aliases`. " +
	"A code holds only until the next recovery or move")

// repairAliasesAlone is `recover --aliases`.
func (c *recoverCmd) repairAliasesAlone(ctx context.Context, f *fleet.Config, letRecoversIn func()) error {
	return c.repairAliases(ctx, f, letRecoversIn, func(now *recovery.AliasRepair) []keyspace.Range {
		if c.All {
			return now.Map.Ranges()
		}
		return append(now.Closed(), now.Map.RangesOf(c.Group)...)
	})
}

// which returns the flag that chose the groups.
func (c *recoverCmd) which() string {
	if c.All {
		return "--all"
	}
	return fmt.Sprint("--group ", c.Group)
}
