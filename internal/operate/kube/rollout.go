package kube

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// A Rollout applies manifests and replaces the pods that they change, in waves, while the fleet serves.
//
// A voter's StatefulSet changes only in its own wave, so a pod that is evicted meanwhile comes back as it was.
// A rollout may be repeated, and one of the old manifests undoes it.
type Rollout struct {
	Fleet     *fleet.Config
	Manifests []byte
	// Unchanged says to replace even the pods that the manifests do not change.
	Unchanged bool
	// Watch is how long the first voter must go on serving, and Patience how long to wait for each step.
	Watch, Patience time.Duration
	// DryRun says only to check the manifests, and to print the plan.
	DryRun bool
	Out    io.Writer

	cluster   *Cluster
	namespace string
	operator  string                 // the pod that last answered, if any
	servedAt  map[fleet.Voter]string // where each slot was last seen to serve
}

// Run returns nil only if every voter serves, and has the manifests' form.
func (r *Rollout) Run(ctx context.Context) error {
	namespace, groups, err := locate(r.Fleet)
	if err != nil {
		return err
	}
	r.namespace = namespace
	pods := slices.Concat(groups...)
	if err := checkLabelled(r.Manifests, pods); err != nil {
		return err
	}
	r.cluster, err = readRecord(ctx, r.Fleet)
	if err != nil {
		return err
	}
	pods = slices.DeleteFunc(pods, func(p pod) bool { return r.isVacant(p.Voter) })
	for _, site := range r.cluster.Sites.That(fleet.Lost) {
		fmt.Fprintf(r.Out, "%s is lost, so its pods may be left out. Run this again once it has returned.\n", site)
	}
	if !r.DryRun { // that comes first, since the plan needs an operator's pod
		if err := r.updateTheRest(ctx); err != nil {
			return fmt.Errorf("stopped at the operator's pods, and replaced no voter: %w\nMend the manifests, and run this again", err)
		}
	}
	serving, _, err := r.serving(ctx)
	if err != nil {
		return err
	}
	waves := planWaves(pods, serving)
	fmt.Fprintf(r.Out, "The plan for %s: the operator's pods, and then %s in %s, beginning with %v.\n",
		r.Fleet.Name, admin.Count(len(pods), "voter"), admin.Count(len(waves), "wave"), waves[0][0])
	if r.DryRun {
		fmt.Fprintln(r.Out, "Nothing has been changed.")
		return nil
	}
	watch := r.Watch
	for i, wave := range waves {
		replaced, err := r.replace(ctx, wave, watch)
		if err != nil {
			return fmt.Errorf("stopped at %v, and left the %s after it alone: %w\nRun this again, with these manifests or the old ones",
				wave, admin.Count(len(waves)-i-1, "wave"), err)
		}
		if replaced > 0 {
			watch = 0
		}
		fmt.Fprintf(r.Out, "%d of %d  replaced %s of %v\n", i+1, len(waves), admin.Count(replaced, "pod"), wave)
	}
	fmt.Fprintln(r.Out, "Done.")
	if now, err := ReadCluster(ctx, r.Fleet); err == nil && now.config.CheckPinned() != nil { // a rollout needs no right to list nodes
		fmt.Fprintf(r.Out, "But %v.\n", fleet.ErrUnpinned)
	}
	return nil
}

// addrOf returns the home whose pod a wave is to replace.
func (r *Rollout) addrOf(v fleet.Voter) string {
	if r.isBackHome(v) {
		return r.servedAt[v]
	}
	return r.refugeOf(v)
}

// isBackHome reports whether a slot serves at its first home. That may still be lost, if `muster site return` has not finished.
func (r *Rollout) isBackHome(v fleet.Voter) bool {
	return r.servedAt[v] == r.Fleet.Addr(v.Group, v.Slot)
}

// refugeOf returns the first of a slot's homes that is not lost, or "".
func (r *Rollout) refugeOf(v fleet.Voter) string {
	for _, addr := range r.cluster.config.Homes(v) {
		if !r.cluster.config.IsLost(fleet.HostOf(addr)) {
			return addr
		}
	}
	return ""
}

func (r *Rollout) isVacant(v fleet.Voter) bool { return r.refugeOf(v) == "" }

func (r *Rollout) hasStandIn(v fleet.Voter) bool {
	return !r.isVacant(v) && r.refugeOf(v) == r.cluster.config.SecondHome(v)
}

var voterLabel = regexp.MustCompile(`\bvoter"?: *["']?([gw]\d+-s\d)`)

// checkLabelled makes sure that each voter's StatefulSet can be applied by itself.
func checkLabelled(manifests []byte, pods []pod) error {
	found := map[string]bool{}
	for _, match := range voterLabel.FindAllSubmatch(manifests, -1) {
		found[string(match[1])] = true
	}
	if len(found) != len(pods) || slices.ContainsFunc(pods, func(p pod) bool { return !found[p.String()] }) {
		return fmt.Errorf("the manifests have %s, and must have exactly this fleet's %d: "+
			"make them with this build's `muster manifests`, from this folder", admin.Count(len(found), "labelled voter"), len(pods))
	}
	return nil
}

// planWaves takes every pod once, and never two of a group together. Those that
// do not serve come first, since they may be what an earlier rollout broke.
func planWaves(pods []pod, serving map[fleet.Voter]bool) (waves [][]pod) {
	rank := func(p pod) int {
		if !serving[p.Voter] {
			return -1
		}
		return p.Slot
	}
	left := slices.SortedStableFunc(slices.Values(pods), func(a, b pod) int { return rank(a) - rank(b) })
	for len(left) > 0 {
		var wave, later []pod
		for _, p := range left {
			if len(wave) < waveSize(len(waves)) && !slices.ContainsFunc(wave, func(q pod) bool { return q.Group == p.Group }) {
				wave = append(wave, p)
			} else {
				later = append(later, p)
			}
		}
		waves, left = append(waves, wave), later
	}
	return waves
}

// updateTheRest applies all but the voters' StatefulSets. Kubernetes itself then replaces the operator's pods.
func (r *Rollout) updateTheRest(ctx context.Context) error {
	if err := r.apply(ctx, r.Manifests, "!voter"); err != nil {
		return err
	}
	return r.until(ctx, func(ctx context.Context) error {
		states, err := podsOf(ctx, r.namespace, "app=muster-operator")
		stuck, wait := judgeOperators(states, len(r.cluster.Sites.That(fleet.Lost)) > 0)
		return errors.Join(err, remove(ctx, stuck...), wait)
	})
}

// judgeOperators returns the operator's pods that their StatefulSet would never replace, since it waits for each to become ready,
// and an error unless all are ready and up to date. Each needs a zone to itself, so while a site is lost, one may have no node.
func judgeOperators(states []podState, hasLostSite bool) (stuck []podState, _ error) {
	needed := states
	if i := slices.IndexFunc(states, func(s podState) bool { return s.unschedulable && !s.outdated }); hasLostSite && i >= 0 && len(states) > 1 {
		needed = slices.Delete(slices.Clone(states), i, i+1)
	}
	for _, s := range needed {
		if s.outdated && (s.trouble != "" || len(needed) < len(states)) {
			stuck = append(stuck, s)
		}
	}
	return stuck, checkReady(needed)
}

// replace takes one wave, and returns how many of its pods it has replaced.
func (r *Rollout) replace(ctx context.Context, wave []pod, watch time.Duration) (int, error) {
	var names []string
	var standIns []fleet.Voter
	for _, p := range wave {
		names = append(names, p.String())
		if r.hasStandIn(p.Voter) {
			standIns = append(standIns, p.Voter)
		}
	}
	whole := false
	if err := r.until(ctx, func(ctx context.Context) error {
		serving, behind, err := r.serving(ctx, wave...)
		whole = !slices.ContainsFunc(wave, func(p pod) bool { return !serving[p.Voter] })
		return errors.Join(err, checkSpare(wave, serving, r.isVacant), checkUpToDate(wave, serving, behind))
	}); err != nil {
		return 0, err
	}
	if err := r.apply(ctx, documentsOf(r.Manifests, names), anyOf("voter", names)); err != nil {
		return 0, err
	} else if err := r.cluster.copyToStandIns(ctx, standIns); err != nil {
		return 0, err
	} else if err := r.until(ctx, func(ctx context.Context) error { return r.renewLostPods(ctx, standIns) }); err != nil {
		return 0, err
	}
	var old, fresh []podState
	if err := r.until(ctx, func(ctx context.Context) (err error) {
		old, err = r.statesOf(ctx, wave)
		return err
	}); err != nil {
		return 0, err
	}
	if checkReady(old) == nil && !r.Unchanged && whole {
		return 0, nil
	}
	old = slices.DeleteFunc(old, func(s podState) bool { return !s.outdated && !r.Unchanged })
	if err := remove(ctx, old...); err != nil {
		return 0, err
	}
	if err := r.until(ctx, func(ctx context.Context) (err error) {
		fresh, err = r.checkServing(ctx, wave)
		return err
	}); err != nil || len(old) == 0 || watch <= 0 {
		return len(old), err
	}
	return len(old), r.watch(ctx, wave, fresh, watch)
}

// renewLostPods deletes the outdated pods that some stand-ins have relieved, or those stand-ins if they have been relieved in turn, so that they come back in the new form.
// An upgrade can be finished without them, and their groups would then refuse the old build. It does not wait, since their nodes may be down.
func (r *Rollout) renewLostPods(ctx context.Context, standIns []fleet.Voter) error {
	for _, v := range standIns {
		p := pod{Voter: v}
		idle, selector := r.Fleet.Addr(v.Group, v.Slot), fmt.Sprintf("app=muster,%s=%d", p.Kind(), p.Number())
		if r.isBackHome(v) {
			idle, selector = r.refugeOf(v), everyStandIn
		}
		states, err := podsOf(ctx, namespaceOf(v, r.namespace), selector)
		if err != nil {
			return err
		}
		// One that is ready may hold the slot again, if `muster site return` has begun.
		states = slices.DeleteFunc(states, func(s podState) bool { return s.name != podAt(idle) || !s.outdated || s.trouble == "" })
		if err := startRemoving(ctx, states...); err != nil {
			return err
		}
	}
	return nil
}

// watch checks that the same processes still serve after some time.
func (r *Rollout) watch(ctx context.Context, wave []pod, before []podState, d time.Duration) error {
	fmt.Fprintf(r.Out, "Watching %v for %v.\n", wave, d)
	sleep(ctx, d)
	var after []podState
	err := r.until(ctx, func(ctx context.Context) (err error) { // an election is no fault of the image
		after, err = r.checkServing(ctx, wave)
		return err
	})
	if err == nil && !slices.Equal(before, after) {
		return errors.New("it has restarted meanwhile: see `kubectl logs --previous`")
	}
	return err
}

// documentsOf keeps those that mention some voters, since kubectl is slow to read all of a large fleet's.
func documentsOf(manifests []byte, voters []string) []byte {
	separator := []byte("\n---\n")
	wanted := func(match [][]byte) bool { return slices.Contains(voters, string(match[1])) }
	return bytes.Join(slices.DeleteFunc(bytes.Split(manifests, separator), func(document []byte) bool {
		return !slices.ContainsFunc(voterLabel.FindAllSubmatch(document, -1), wanted)
	}), separator)
}

func (r *Rollout) apply(ctx context.Context, manifests []byte, selector string) error {
	// kubectl knows these kinds, and would otherwise parse the server's schema again for each wave.
	_, err := kubectl(ctx, manifests, append(ApplyArgs(r.Fleet), "--openapi-patch=false", "-l", selector)...)
	return err
}

func (r *Rollout) until(ctx context.Context, check func(context.Context) error) error {
	return until(ctx, r.Patience, check)
}

// until repeats a check until it passes, and otherwise returns the last complaint that was not of the time running out.
func until(ctx context.Context, patience time.Duration, check func(context.Context) error) (last error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !sleep(ctx, 500*time.Millisecond) {
			return last
		}
	}
}

func sleep(ctx context.Context, d time.Duration) bool {
	wait, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	<-wait.Done()
	return ctx.Err() == nil
}
