package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/password"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/aliases"
	"example.com/muster/internal/store/keyspace"
)

// stallCheck is how often a repair looks whether it is getting on.
const stallCheck = 500 * time.Millisecond

// A RepairJob is a whole repair: it takes the folder's lock, repairs the closed groups' hash slots and any others that it is given, and reopens those groups.
type RepairJob struct {
	Config *fleet.Config
	// Login fills in how to reach the fleet as a client.
	Login func(*fleet.Config, *client.Options) error
	// Timeout bounds only a stall, since a repair's length grows with the fleet.
	Timeout time.Duration
	// Groups, or All of them, are those that an operator has named.
	Groups []int
	All    bool
	// Take is as in [aliases.Repair].
	Take []string
	Out  io.Writer
}

// Run needs every group, so it calls letRecoversIn before it waits for anything.
func (j RepairJob) Run(ctx context.Context, letRecoversIn func()) error {
	const command = "recover, repairing aliases"
	unlock, err := j.Config.LockForRepair(ctx, command, 0) // first, so that no move begins in between
	letRecoversIn()
	if err != nil {
		fmt.Fprintln(j.Out, "Waiting for another repair of aliases to end.")
		unlock, err = j.Config.LockForRepair(ctx, command, j.Timeout)
		if err != nil {
			return err
		}
		fmt.Fprintln(j.Out, "It has ended, and this one begins.")
	}
	defer unlock()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var progressed atomic.Bool
	go func() { stop(j.awaitStall(ctx, &progressed)) }()
	progress := func() { progressed.Store(true) }
	for err = j.repairUnderLock(ctx, progress); errors.Is(err, errMoved); err = j.repairUnderLock(ctx, progress) {
		fmt.Fprintln(j.Out, "Another folder's command has moved hash slots meanwhile, so the repair begins again.")
	}
	switch {
	case err == nil, errors.Is(err, errContested): // which only an operator can settle
		return errors.Join(err, j.Config.ForgetRepairOwed())
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	}
	return errors.Join(err, j.Config.NoteRepairOwed())
}

// awaitStall returns why a repair should end: it has made no progress for the whole timeout,
// or it waits for a group that is down, while a command that might mend that waits for it.
func (j RepairJob) awaitStall(ctx context.Context, progressed *atomic.Bool) error {
	for since := time.Now(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(stallCheck):
		}
		switch {
		case progressed.Swap(false):
			since = time.Now()
			j.Config.NoteRepairProgress()
		case time.Since(since) > j.Timeout:
			return fmt.Errorf("the repair has made no progress for %v", j.Timeout)
		case j.Config.LockIsWanted():
			looking, cancel := context.WithDeadline(ctx, since.Add(j.Timeout))
			_, err := BeginAliasRepair(looking, admin.NewClient(j.Config))
			cancel()
			if err != nil && !progressed.Load() {
				return fmt.Errorf("giving way to another command, since %w", err)
			}
		}
	}
}

func (j RepairJob) repairUnderLock(ctx context.Context, progress func()) (failure error) {
	looking, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	now, err := BeginAliasRepair(looking, admin.NewClient(j.Config))
	if err != nil {
		return err
	}
	progress()
	if j.All || len(j.Groups) > 0 {
		count, err := now.ForgetMadeUpTokens(ctx)
		if err != nil {
			return fmt.Errorf("looking for made-up tokens: %w", err)
		} else if count > 0 {
			fmt.Fprintf(j.Out, "Unblocked the aliases behind %s that no group knew it had issued.\n", admin.Count(count, "revoked token"))
		}
	}
	options := client.Options{RepairsAliases: true}
	if err := j.Login(j.Config, &options); err != nil {
		return err
	}
	if own, lacking := j.Config.Password(); options.Credentials != nil && (lacking != nil || options.TLS != nil && !password.IsKey(own)) {
		login, err := j.Config.RepairLogin()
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
	if err := j.restoreBars(ctx, fleetClient, now, progress); err != nil {
		return fmt.Errorf("barring owners again: %w", err)
	}
	repair := aliases.Repair{Client: fleetClient, Map: now.Map, Suspect: j.suspect(now), EachHeir: now.EachHeir, Take: j.Take, Progress: progress}
	repair.Doubts = func(ctx context.Context) (aliases.Doubts, error) {
		return BeginAliasRepair(ctx, admin.NewClient(j.Config))
	}
	repair.Taken = func(alias, from, keeper string) {
		fmt.Fprintf(j.Out, "Session %q lost alias %q, which session %q carries.\n", from, alias, keeper)
	}
	repair.Superseded = func(alias, from, pool, replacement string) {
		switch {
		case replacement != "":
			fmt.Fprintf(j.Out, "Session %q has alias %q in place of %q, whose address has passed to pool %q.\n", from, replacement, alias, pool)
		case pool != "":
			fmt.Fprintf(j.Out, "Session %q lost alias %q, whose address has passed to pool %q.\n", from, alias, pool)
		default:
			fmt.Fprintf(j.Out, "Session %q lost alias %q, whose address is reserved under another pool.\n", from, alias)
		}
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
	if err := now.checkNoNewMove(ctx); err != nil {
		return err
	}
	var contested []string
	for _, u := range undecided {
		contested = append(contested, u.Alias, u.Holder, u.Other)
		fmt.Fprintf(j.Out, "Alias %q is on two sessions. To take it from %q: --take %s. To take it from %q: --take %s.\n",
			u.Alias, u.Holder, u.Code(u.Holder), u.Other, u.Code(u.Other))
	}
	if err := now.Reopen(ctx, contested...); err != nil {
		return err
	}
	if len(undecided) > 0 {
		return errContested
	}
	if j.All {
		if err := now.EndDoubts(ctx); err != nil {
			return err
		}
	}
	fmt.Fprintln(j.Out, "Every alias is on one session, and a look-up finds it.")
	return nil
}

var errContested = errors.New("the fleet cannot tell which session had given up each alias above, and the other aliases are repaired. " +
	"Find out from the program that owns the sessions, and add one --take for each alias to `recover --aliases`. " +
	"A code holds only until the next recovery or move")

func (j RepairJob) suspect(now *AliasRepair) []keyspace.Range {
	if j.All {
		return now.Map.Ranges()
	}
	hashSlots := now.Closed()
	for _, group := range j.Groups {
		hashSlots = append(hashSlots, now.Map.RangesOf(group)...)
	}
	return hashSlots
}
