package sites

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/operate/upkeep"
	"example.com/muster/internal/store/witness"
)

// settleTime is how long voters have to notice that a site has gone, and hosts to start theirs, before Lose judges what it sees.
const settleTime = 5 * time.Second

// startTime is how long Lose waits if too few processes answer, as when the power has only just come back.
const startTime = 30 * time.Second

// An Operator carries out the commands. It is not safe for concurrent use.
type Operator struct {
	Platform Platform
	// Patience bounds each step, and each wait for the next.
	Patience time.Duration
	// Report is told of each thing that has been done, and Say of what is being waited for. Calls may be concurrent.
	Report, Say func(format string, args ...any)
	// Confirm is the ID of the [TakeOver] that the operator accepts, if any.
	Confirm string
	// Recovered is given the last of that take-over's recoveries, to finish what needs every group.
	Recovered func(context.Context, *admin.Client, *rescue.Plan)

	confirmed *TakeOver
	urgent    bool  // see [Layout.Urgent]
	skipsLost bool  // see [admin.Client.SkipsLost]
	leftOut   []int // see [Group.LeftOut]

	// These are from the last look.
	client  *admin.Client
	running map[fleet.Voter][]string
}

// Look returns the fleet as it is now.
func (o *Operator) Look(ctx context.Context) (*Layout, error) { return o.look(ctx, false) }

// look leaves out the data groups if told to. After a power cut, asking them all would delay each step that they are waiting for.
func (o *Operator) look(ctx context.Context, onlyWitnesses bool) (*Layout, error) {
	l, config, err := o.Platform.Layout(ctx)
	if err != nil {
		return nil, err
	}
	if o.client != nil && o.client.Config != config {
		o.client.Close()
		o.client = nil
	}
	if o.client == nil {
		o.client = admin.NewClient(config)
	}
	l.Groups = slices.DeleteFunc(l.Groups, func(g *Group) bool { return onlyWitnesses && !witness.Is(g.Number) })
	l.Urgent, l.Confirmed, o.client.SkipsLost = o.urgent, o.urgent && o.confirmed != nil, o.skipsLost
	o.running = l.observe(ctx, o.client)
	for _, g := range l.Groups {
		g.LeftOut = slices.Contains(o.leftOut, g.Number)
	}
	return l, ctx.Err()
}

// Drain moves all leadership away from a site, and keeps it away.
func (o *Operator) Drain(ctx context.Context, site string) (*Layout, error) {
	l, err := o.Look(ctx)
	if err == nil {
		err = cmp.Or(l.checkKnown(site), l.CheckDrain(site))
	}
	if err == nil {
		err = o.Platform.Apply(ctx, Change{Note: "site drain " + site, Sites: l.Sites.With(site, fleet.Drained)})
	}
	if err != nil {
		return nil, err
	}
	_, err = o.drive(ctx, nil, func(l *Layout, g *Group) (Step, error) { return l.NextToDrain(g, site) })
	return o.inForce(ctx, err)
}

// Lose makes the fleet do without a site. It restarts each witness that the loss keeps down, and seats stand-ins.
// For one of two zones it restarts the groups too, and first returns a [TakeOver] to be confirmed.
func (o *Operator) Lose(ctx context.Context, site string) (*Layout, error) {
	o.urgent = o.Confirm != ""
	l, err := o.lookAtLoss(ctx, site)
	if err != nil {
		return nil, err
	}
	return o.doWithout(ctx, l.with(site, fleet.Lost), site)
}

// LoseAll is Lose for several sites, as when a witness lacks more than one host. Losing each alone would wait for the others.
func (o *Operator) LoseAll(ctx context.Context, sites ...string) (*Layout, error) {
	if len(sites) == 1 {
		return o.Lose(ctx, sites[0])
	}
	l, err := o.lookAtLoss(ctx, sites...)
	if err != nil {
		return nil, err
	}
	after := l.without(sites...)
	if after.hasLostOneOfTwo() && !l.hasLostOneOfTwo() || after.lacksMajority() {
		return nil, errors.New("going on in one of two zones takes a plan, so name just one site at a time")
	}
	return o.doWithout(ctx, after, strings.Join(sites, " "))
}

// doWithout takes the fleet to a layout in which a site is lost.
func (o *Operator) doWithout(ctx context.Context, l *Layout, site string) (_ *Layout, err error) {
	if l.hasLostOneOfTwo() {
		l, err = o.goOnAlone(ctx, l, site)
	}
	if err != nil {
		return nil, err
	}
	o.urgent, l.Urgent = false, false
	_, err = o.makeUpFor(ctx, l, site)
	return o.inForce(ctx, err)
}

// goOnAlone returns once every group serves in the zone that is left.
func (o *Operator) goOnAlone(ctx context.Context, l *Layout, site string) (*Layout, error) {
	if l.lacksMajority() || o.Confirm != "" {
		if plan := o.planTakeOver(ctx, l); plan.ID == o.Confirm {
			o.confirmed = plan
		} else if l.lacksMajority() { // otherwise a step that needs a plan will show it
			return nil, plan
		}
	}
	o.urgent, l.Urgent = true, true
	return o.makeUpFor(ctx, l, site)
}

// makeUpFor marks a site as lost, starts stand-ins, and takes every step that follows.
func (o *Operator) makeUpFor(ctx context.Context, l *Layout, site string) (*Layout, error) {
	if err := o.startStandIns(ctx, l, site); err != nil {
		return nil, err
	}
	// A witness that stops meanwhile needs more stand-ins. So does a group that is left out, or whose stand-in has got another node than was planned.
	planAgain := func(l *Layout) (bool, error) {
		if len(l.StandIns()) == 0 || !l.isAllHeard() && len(o.leftOut) == 0 {
			return false, nil
		}
		return true, o.startStandIns(ctx, l, site)
	}
	l, err := o.drive(ctx, planAgain, (*Layout).NextAfterLoss)
	if !errors.Is(err, errUnconfirmed) {
		return l, err
	}
	l, err = o.Look(ctx)
	if err != nil {
		return nil, err
	}
	return nil, o.planTakeOver(ctx, l)
}

// lookAtLoss returns the fleet once some sites look lost, and its file has caught up with the moves that ended there.
func (o *Operator) lookAtLoss(ctx context.Context, sites ...string) (*Layout, error) {
	l, err := o.awaitLoss(ctx, sites...)
	if err != nil {
		return nil, err
	}
	arrived := l.without(sites...).arrivals()
	if len(arrived) == 0 {
		return l, nil
	}
	o.Report("recording the end of %s", admin.Count(len(arrived), "interrupted move"))
	if err := o.Platform.Apply(ctx, Change{Note: "site lose " + strings.Join(sites, " "), Sites: l.Sites, Arrive: arrived}); err != nil {
		return nil, err
	}
	return o.awaitLoss(ctx, sites...)
}

func (o *Operator) awaitLoss(ctx context.Context, sites ...string) (*Layout, error) {
	for began := time.Now(); ; admin.Pause(ctx, settleTime/20) {
		waited := time.Since(began)
		l, err := o.Look(ctx)
		if err != nil {
			return nil, err
		}
		for _, site := range sites {
			if err := l.checkKnown(site); err != nil {
				return nil, err
			}
			err = cmp.Or(err, l.CheckLoss(site))
		}
		switch {
		case err == nil && l.without(sites...).isAllHeard():
			return l, nil
		case waited < settleTime:
		case err == nil || isPermanent(err) || waited > min(startTime, o.Patience):
			return l, err
		default:
			o.Say("waiting: %v", err)
		}
	}
}

func (o *Operator) startStandIns(ctx context.Context, l *Layout, site string) error {
	change := Change{Note: "site lose " + site, Sites: l.Sites, Start: l.StandIns(), Running: o.running}
	if len(change.Start) > 0 {
		o.Report("starting %s", admin.Count(len(change.Start), "stand-in"))
	}
	return o.Platform.Apply(ctx, change)
}

// Return puts a site back in service. It rebuilds the disks there that have been superseded, recalls the stand-ins of
// its hosts that are still lost, and then stops the other stand-ins.
func (o *Operator) Return(ctx context.Context, site string) (*Layout, error) {
	l, _, err := o.Platform.Layout(ctx)
	if err == nil {
		err = cmp.Or(l.checkKnown(site), l.CheckReturn(site))
	}
	if err == nil {
		l, err = o.seatAll(ctx, site)
	}
	if err != nil {
		return nil, err
	} else if err := l.CheckWritesSafe(site); err != nil {
		return nil, err
	}
	change := Change{Note: "site return " + site, Sites: l.Sites.With(site, fleet.InService), Settled: l.settled(site)}
	before, isRepeat := l.config.WithSites(l.Sites), l.Sites[site] == fleet.InService
	var relieved []string
	for _, g := range slices.Concat(l.Groups, l.unused) {
		for _, slot := range l.Returning(g, site) {
			if second := g.Slots[slot].Second; second.exists() {
				change.Stop, relieved = append(change.Stop, g.voter(slot)), append(relieved, second.Addr)
			}
		}
	}
	if err := o.Platform.Apply(ctx, change); err != nil {
		return nil, err
	}
	if running := upkeep.AwaitStop(ctx, o.client, relieved); len(running) > 0 {
		o.Report("superseded stand-ins still run at %s, and can do no harm", admin.FirstFew(running))
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return o.AwaitChange(ctx, before, isRepeat)
}

// seatAll gives a site its slots back. A stand-in is recalled last, since its host no longer restarts it from then on.
func (o *Operator) seatAll(ctx context.Context, site string) (*Layout, error) {
	next := func(l *Layout, g *Group) (Step, error) { return l.NextToReturn(g, site) }
	l, err := o.drive(ctx, nil, next)
	if err != nil {
		return nil, err
	}
	recalls := l.Recalls(site)
	if len(recalls) == 0 {
		return l, nil
	}
	o.Report("starting %s for the hosts that are still lost, in their own zone", admin.Count(len(recalls), "stand-in"))
	if err := o.recall(ctx, l, site, recalls); err != nil {
		return nil, err
	}
	return o.drive(ctx, nil, next)
}

// recall starts some slots' new stand-ins. It first stops those that were replaced earlier, since on Kubernetes they have the same ports.
func (o *Operator) recall(ctx context.Context, l *Layout, site string, recalls []StandIn) error {
	note := "site return " + site
	if held := l.heldAtSecondHomes(recalls); len(held) > 0 {
		if err := o.Platform.Apply(ctx, Change{Note: note, Sites: l.Sites, Settled: held}); err != nil {
			return err
		}
	}
	return o.Platform.Apply(ctx, Change{Note: note, Sites: l.Sites, Start: recalls, Running: o.running})
}

// A rule returns a group's next step, as those in steps.go do.
type rule func(*Layout, *Group) (Step, error)

// drive takes every group's steps, until a look at the whole fleet shows that none is left.
// It shows each such look to review, if that is set. If review changes the fleet, that look is not the last.
func (o *Operator) drive(ctx context.Context, review func(*Layout) (changed bool, _ error), next rule) (*Layout, error) {
	for progressed, onlyWitnesses := time.Now(), false; ; {
		began := time.Now()
		o.skipsLost = o.confirmed != nil && began.Sub(progressed) < settleTime // after that, the zone may be back, and be leading
		l, err := o.look(ctx, onlyWitnesses)
		rest, changed := admin.RestAfter(began), false
		if err == nil && review != nil && !onlyWitnesses {
			changed, err = review(l)
		}
		if err != nil {
			return nil, err
		}
		steps, wait, hopeless := l.nextSteps(next)
		if changed && wait == nil {
			wait = errors.New("some stand-ins have yet to start")
		}
		if len(steps) == 0 && wait == nil && !onlyWitnesses {
			return l, hopeless
		}
		if wait != nil && time.Since(progressed) < settleTime { // one plan for all groups takes no longer than one for a few
			steps = slices.DeleteFunc(steps, Step.isTakeOver)
		}
		taken, ofWitnesses, failure := o.takeAll(ctx, l, steps)
		onlyWitnesses, wait = ofWitnesses, errors.Join(hopeless, cmp.Or(failure, wait))
		switch stalled := time.Since(progressed); {
		case taken > 0:
			progressed = time.Now()
			continue
		case isPermanent(wait) && stalled > settleTime:
			return nil, wait
		case wait == nil && stalled <= o.Patience: // the witnesses need no more, or a group has been left out, so the next look has news
		case stalled > o.Patience:
			return nil, fmt.Errorf("gave up waiting after %v: %w", o.Patience, wait)
		case stalled > settleTime:
			o.Say("waiting: %v", wait)
		}
		admin.Pause(ctx, rest)
	}
}

func isPermanent(err error) bool {
	_, is := errors.AsType[admin.PermanentError](err)
	return is || admin.Forbidden(err)
}
