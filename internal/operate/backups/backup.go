package backups

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

const (
	// parallelBackups is how many groups send at once. They are still cut one at a time.
	parallelBackups = 4
	// stallTimeout is how long a voter may send nothing before another is asked.
	stallTimeout = 5 * time.Second
)

// BackupOptions say where and how a backup is made.
type BackupOptions struct {
	Dir string
	// Stream, if set, takes the backup in place of Dir.
	Stream     io.Writer
	Recipients []string
	// BytesPerSecond limits all groups together.
	BytesPerSecond float64
	// Patience bounds the wait for any one group.
	Patience time.Duration
}

func (o BackupOptions) create(fleet string) (*backup.Writer, error) {
	if o.Stream != nil {
		return backup.CreateStream(o.Stream, fleet, o.Recipients)
	}
	return backup.Create(o.Dir, fleet, o.Recipients)
}

// A backupRun is one `muster backup`.
type backupRun struct {
	*admin.Client
	patience time.Duration
	keyspace keyspace.Map
	writer   *backup.Writer
	limiter  *rate.Limiter
	meter    Meter
	// doubted has the groups that had [backup.Part.MayHideReturn] when the backup began.
	doubted map[int]bool
	// lag is how far this machine's clock is behind most voters'. A cut that was dated by it alone would look too old to a restore.
	lag time.Duration

	cutting sync.Mutex // held from before a cut is asked for until it has been made
	cuts    int
}

// Backup writes every session to a folder or a stream. Each group's part holds all the writes that were
// acknowledged before the call. The caller holds the folder's lock, so that no move begins.
func Backup(ctx context.Context, c *admin.Client, o BackupOptions, meter Meter) (*backup.Backup, error) {
	census, err := c.AwaitCensus(ctx, func(census *owners.Census) error {
		switch {
		case census.LastInUse() >= c.Config.Groups:
			return fmt.Errorf("group %d is in use, and is not in service in this fleet.toml: fetch the latest with `muster pull`", census.LastInUse())
		case len(census.Frozen) > 0:
			return fmt.Errorf("hash slots are on their way between groups: first run `%s`", c.Command("move", "--finish"))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	key, err := c.Config.OperatorKey()
	if err != nil {
		return nil, err
	}
	limiter := rate.NewLimiter(rate.Limit(o.BytesPerSecond), session.MaxPiece)
	run := &backupRun{Client: c, patience: o.Patience, keyspace: census.Map, meter: meter, limiter: limiter}
	run.writer, err = o.create(c.Config.Name)
	if err != nil {
		return nil, err
	}
	defer run.writer.Discard()
	run.writer.SignWith(key)
	run.writer.NameFormations(census.Formations())
	owning := slices.DeleteFunc(c.EveryGroup(), func(group int) bool { return len(run.keyspace.RangesOf(group)) == 0 })
	groups := c.Look(ctx, owning...)
	if !slices.ContainsFunc(groups, (*admin.Group).Answers) {
		return nil, fmt.Errorf("no voter answers (%s): see `%s`", groups[0].Slots[0].Reason, c.Command("status", ""))
	}
	run.lag = max(-admin.SkewFromMost(groups), 0)
	notes, _ := c.Config.LossNotes() // they only add doubts, and an emergency is no time to refuse a backup
	run.doubted = mayHideReturns(groups, run.keyspace, len(notes) > 0)
	meter.Begin("writing", health.Total(groups).Sessions, "session")
	// A recovery below the floor level closed nothing, so no cut tells of it. The sessions of such a group yield their
	// aliases to all others. It is cut first, so that this is also right for an alias that passes during the backup.
	for _, early := range []bool{true, false} {
		batch := slices.DeleteFunc(slices.Clone(groups), func(g *admin.Group) bool { return run.doubted[g.Number] != early })
		if err := run.copyGroups(ctx, batch); err != nil {
			return nil, err
		}
	}
	b, err := run.writer.Finish()
	if err == nil {
		announceBackup(context.WithoutCancel(ctx), c, groups[0])
	}
	return b, err
}

// mayHideReturns returns the groups that may have a session which a recovery below the floor level has brought back.
// Such a session can move, and no closing goes with it. So any sign of one casts doubt on every hash slot that has moved.
func mayHideReturns(groups []*admin.Group, m keyspace.Map, isNoted bool) map[int]bool {
	isAnywhere := isNoted || slices.ContainsFunc(groups, (*admin.Group).MayHideReturn)
	doubted := map[int]bool{}
	for _, g := range groups {
		hasMoved := slices.ContainsFunc(m.RangesOf(g.Number), func(r keyspace.Range) bool { return r.Epoch > 0 })
		doubted[g.Number] = g.MayHideReturn() || isAnywhere && hasMoved
	}
	return doubted
}

// recoveredUnseen reports whether a voter's roster shows a recovery below the floor level, which may be later than the backup's start.
func (b *backupRun) recoveredUnseen(ctx context.Context, group int, addr string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, admin.AskTimeout)
	defer cancel()
	status, err := b.Status(ctx, addr, group)
	if err != nil {
		return false, err
	} else if status.Roster == nil {
		return false, fmt.Errorf("%s has stopped serving", addr)
	}
	return status.Roster.MayHideLoss(status.RepairedEra), nil
}

// announceBackup lets one group's voters tell Prometheus that a backup is complete. One that hears is enough.
func announceBackup(ctx context.Context, c *admin.Client, g *admin.Group) {
	uri := fmt.Sprint(adminapi.BackedUpPath, "?at=", time.Now().Unix())
	_ = admin.ForEach(g.Running(), func(p admin.Process) error { return c.Ask(ctx, admin.LookTime(ctx), g.Number, p.Addr, uri, nil, nil) })
}

func (b *backupRun) copyGroups(ctx context.Context, groups []*admin.Group) error {
	senders, ctx := errgroup.WithContext(ctx)
	senders.SetLimit(parallelBackups)
	for _, g := range groups {
		senders.Go(func() error { return b.copyGroup(ctx, g) })
	}
	return senders.Wait()
}

// copyGroup tries one voter after another. Each attempt is a new cut.
func (b *backupRun) copyGroup(ctx context.Context, g *admin.Group) error {
	return admin.Retry(ctx, b.patience, g.Number, func(attempt int) error {
		if attempt > 0 {
			g = b.Look(ctx, g.Number)[0]
		}
		sources := b.sources(g)
		switch {
		case g.Health == admin.Restoring || g.Health == admin.Unformed:
			return admin.Permanent(fmt.Errorf("it is %s: see `%s`", g.Health, b.Command("status", "")))
		case len(sources) == 0:
			return fmt.Errorf("it is %s: see `%s`", g.Health, b.StatusCommand(g.Number))
		}
		return b.copyFrom(ctx, g.Number, sources[attempt%len(sources)].Addr)
	})
}

// sources returns a group's serving voters, those on which its writes depend least first.
func (b *backupRun) sources(g *admin.Group) (sources []admin.Process) {
	preference := b.Config.Preference(g.Number)
	for _, condition := range []admin.Condition{admin.Follower, admin.Leader} {
		for _, slot := range slices.Backward(preference[:]) {
			if g.Slots[slot].Condition == condition {
				sources = append(sources, g.Slots[slot])
			}
		}
	}
	return sources
}

func (b *backupRun) copyFrom(ctx context.Context, group int, addr string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watch := stallWatch{cancel: cancel}
	var cut adminapi.Cut
	var pieces io.ReadCloser
	var err error
	b.cutting.Lock()
	watch.during(func() { cut, pieces, err = b.Cut(ctx, group, addr, adminapi.BackupPath, nil) })
	b.cuts++
	number, part := b.cuts, backup.Part{Group: group, CutAt: time.Now().Add(b.lag).UTC(), HashSlots: b.keyspace.RangesOf(group)}
	b.cutting.Unlock()
	if err != nil {
		return err
	}
	defer pieces.Close()
	if cut.HashSlots == nil {
		cut.HashSlots = keyspace.Even(b.keyspace.FirstGroups()).RangesOf(group)
	}
	if cut.Moving || !slices.Equal(cut.HashSlots, part.HashSlots) {
		return admin.Permanent(errors.New("its hash slots are moving, or have moved since the backup began: run it again"))
	}
	part.Sessions, part.Counter, watch.body = cut.Sessions, backup.Blur(cut.Counter, part.CutAt), pieces
	part.DatedIDs, part.Births, part.Level = cut.DatedIDs, cut.Births, cut.Level
	part.HasReplies, part.AwaitsRepair = cut.HasReplies, cut.AwaitsRepair
	unseen, err := b.recoveredUnseen(ctx, group, addr)
	if err != nil {
		return err
	}
	part.MayHideReturn = unseen || b.doubted[group]
	counted, hasStored := 0, false
	err = b.writer.Add(part, number, watch, func(sessions, bytes int) error {
		counted, hasStored = counted+sessions, true
		b.meter.Advance(sessions)
		return b.limiter.WaitN(ctx, bytes)
	})
	if err == nil {
		return nil
	}
	b.meter.Advance(-counted)
	if _, theirs := errors.AsType[backup.SourceError](err); theirs || ctx.Err() != nil {
		err = fmt.Errorf("reading from %s: %w", addr, err)
		if hasStored {
			return admin.ProgressError{Err: err}
		}
		return err
	}
	return admin.Permanent(err)
}

// A stallWatch cancels a transfer whose voter keeps it waiting. Time spent here does not count.
type stallWatch struct {
	cancel context.CancelCauseFunc
	body   io.Reader
}

var errStalledTransfer = errors.New("it has stopped sending: it is frozen, overloaded or cut off")

func (w stallWatch) during(wait func()) {
	defer time.AfterFunc(stallTimeout, func() { w.cancel(errStalledTransfer) }).Stop()
	wait()
}

func (w stallWatch) Read(p []byte) (n int, err error) {
	w.during(func() { n, err = w.body.Read(p) })
	return n, err
}

// A Meter is told the progress of a long task. Its methods are called from several goroutines.
type Meter interface {
	// Begin starts a stage of so many units.
	Begin(stage string, total int, unit string)
	// Advance counts units. They are negative when a part has to be done again.
	Advance(units int)
}
