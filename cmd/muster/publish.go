package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/bundles"
	"example.com/muster/internal/operate/kube"
)

// A command that changes the fleet's files calls reconcile, makes its change, and calls spread.
// One that acts on voters or groups begins with consult instead.

// consult makes a folder fit to plan from, or says why it is not. The folder must have the hosts' latest files, and no
// edit that `muster apply` has not checked. Unless this is a dry run, it reconciles.
//
// The hosts that know better may be silent now, so the plan must still be checked against the voters that it
// concerns, and those must be heard. internal/operate/moves/consult.go has those checks.
func consult(ctx context.Context, f *fleet.Config, dryRun bool) (*fleet.Config, error) {
	update := reconcile
	if dryRun {
		update = catchUp
	}
	f, err := update(ctx, f)
	if err != nil {
		return nil, err
	}
	return f, f.CheckUnedited()
}

// reconcile catches up, and then offers the folder's bundle to hosts that lack it,
// since the last command may have died between signing and sending.
func reconcile(ctx context.Context, f *fleet.Config) (*fleet.Config, error) {
	exchange := bundles.NewExchange(f, "")
	f, err := catchUpBy(ctx, f, exchange)
	if err != nil || !exchange.FoundBehind() {
		return f, err
	}
	f, err = keepGroupsInUse(ctx, f, exchange)
	if err == nil {
		bundles.NewExchange(f, "").Spread(ctx) // the command's own checks say which voters still lack it
	}
	return f, err
}

// keepGroupsInUse comes before sending a change that was signed some time ago. If that retires groups which
// have been put to use since, it signs another that keeps them. So it does for one that no host has retired, and whose witnesses
// cannot say. It reads the folder again.
func keepGroupsInUse(ctx context.Context, folder *fleet.Config, hosts *bundles.Exchange) (*fleet.Config, error) {
	f, err := fleet.Load(folder.Dir)
	if err != nil || f.Groups == len(f.Voters) {
		return f, err
	}
	census := admin.NewClient(f).Census(ctx)
	groups := min(census.LastInUse()+1, len(f.Voters))
	for group := groups; group < min(hosts.GroupsEverywhere(), len(f.Voters)); group++ {
		if slices.ContainsFunc(f.WitnessesOf(group), func(w int) bool { return slices.Contains(census.Silent, w) }) {
			groups = group + 1
		}
	}
	if groups <= f.Groups {
		return f, ctx.Err()
	}
	next, err := f.Resized(f.Voters[:groups], nil)
	if err == nil {
		err = f.Become(next)
	}
	if err != nil {
		return nil, fmt.Errorf("this folder has retired group %d, which may be in use, and %w", groups-1, err)
	}
	fmt.Fprintf(os.Stderr, "This folder had retired group %d, which may be in use. It stays in service.\n", groups-1)
	return fleet.Load(f.Dir)
}

// onKubernetes reports whether the manifests are the one source of a fleet's files.
func onKubernetes(f *fleet.Config) bool {
	_, found := kube.Namespace(f)
	return found
}

// catchUp brings an operator's folder up to the fleet's latest bundle, and reads it again.
func catchUp(ctx context.Context, f *fleet.Config) (*fleet.Config, error) {
	return catchUpBy(ctx, f, bundles.NewExchange(f, ""))
}

// catchUpIfPossible is for a recovery, a replacement or a restore, which neither a split nor an edit may hold up.
// Their plans ask the groups what a folder that is still old would lack.
func catchUpIfPossible(ctx context.Context, f *fleet.Config) *fleet.Config {
	latest, err := catchUp(ctx, f)
	if err != nil {
		fmt.Fprintln(os.Stderr, "This folder may be out of date:", err)
		return f
	}
	return latest
}

func catchUpBy(ctx context.Context, f *fleet.Config, exchange *bundles.Exchange) (*fleet.Config, error) {
	if onKubernetes(f) {
		return f, nil
	}
	splits, _, err := takeFromFleet(ctx, f, exchange, true)
	if err != nil {
		return nil, err
	} else if len(splits) > 0 {
		return nil, fmt.Errorf("nothing has been changed, since %w", errSplit(f))
	} else if err := exchange.CheckNotWithheld(); err != nil {
		return nil, err
	}
	return fleet.Load(f.Dir)
}

func errSplit(f *fleet.Config) error {
	return fmt.Errorf("two operators have changed the fleet's files at once. No change is lost: `%s` merges them",
		admin.NewClient(f).Command("apply", ""))
}

// takeFromFleet is takeNewer of what the hosts have, for a command that is about to sign. See FindNewer for quick.
func takeFromFleet(
	ctx context.Context, f *fleet.Config, exchange *bundles.Exchange, quick bool,
) ([]*bundle.Bundle, []string, error) {
	found := exchange.FindNewer(ctx, quick)
	if err := exchange.CheckClock(); err != nil {
		return nil, nil, err
	}
	return takeNewer(ctx, f, found...)
}

// takeNewer offers bundles to an operator's folder. It returns those that have split
// from the folder's, and where the operator's edits are that had to make way.
func takeNewer(
	ctx context.Context, f *fleet.Config, found ...*bundle.Bundle,
) (splits []*bundle.Bundle, kept []string, err error) {
	for _, b := range found {
		before := f.Bundle()
		taken, err := f.Take(ctx, b, "")
		switch {
		case err != nil:
			return nil, nil, fmt.Errorf("the fleet has newer files than %s: %w", f.Dir, err)
		case taken.Relation == bundle.Split:
			splits = append(splits, b)
		case taken.Relation == bundle.Newer && before != nil:
			tellChanges("This folder has caught up with", b.Beyond(before))
			tellChanges("A change of keys has undone these, so repeat any that is still wanted", before.Beyond(b))
		}
		kept = append(kept, taken.Kept...)
	}
	tellKept(kept)
	return splits, kept, nil
}

func tellChanges(what string, changes []bundle.Change) {
	const shown = 20
	if len(changes) > 0 {
		fmt.Fprintf(os.Stderr, "%s:\n", what)
	}
	if len(changes) > shown {
		fmt.Fprintf(os.Stderr, "  %d earlier changes\n", len(changes)-shown)
	}
	for _, change := range changes[max(0, len(changes)-shown):] {
		fmt.Fprintf(os.Stderr, "  %q\n", change.Note)
	}
}

func tellKept(kept []string) {
	if len(kept) > 0 {
		fmt.Fprintf(os.Stderr, "What had been edited here is kept in %s.\n", strings.Join(kept, " and "))
	}
}

// spread offers the folder's bundle to every host, and names those that it missed. The errors are a split,
// an interruption, and hosts that all refuse the folder's keys. It tries the addresses from before the change too.
func spread(ctx context.Context, before *fleet.Config) error {
	return spreadOrOverrule(ctx, before, false)
}

// spreadOrOverrule is spread. With overrule it offers a change of keys even if that undoes what hosts have.
func spreadOrOverrule(ctx context.Context, before *fleet.Config, overrule bool) error {
	f, err := fleet.Load(before.Dir)
	if err != nil {
		return err
	}
	own := f.Bundle()
	if own == nil {
		if onKubernetes(f) {
			fmt.Println("Apply the manifests again, so that the pods get this.")
		} else {
			fmt.Printf("This fleet has no bundle, so only voters that use this folder have the change. `%s` makes one.\n",
				admin.NewClient(f).Command("apply", ""))
		}
		return nil
	}
	exchange := bundles.NewExchange(f, "")
	exchange.Overrule = overrule
	hosts, missed := exchange.Spread(ctx, before)
	if formed, err := f.Formed(); err != nil || len(formed) > 0 { // otherwise its hosts may have yet to start
		if err := f.RecordMissed(before, slices.Collect(maps.Keys(missed))); err != nil {
			return err
		}
	}
	for _, err := range missed {
		if errors.Is(err, bundles.ErrWithheld) {
			return fmt.Errorf("nothing has been sent, since %w", err)
		}
	}
	if ctx.Err() != nil && len(missed) > 0 {
		return fmt.Errorf("interrupted: the change is in this folder, but has reached only %d of %s. To send it, run `%s`",
			hosts-len(missed), admin.Count(hosts, "host"), admin.NewClient(f).Command("apply", ""))
	}
	if _, err := exchange.Answered(); err != nil {
		renewJoins(f)
		return fmt.Errorf("the change is not in force, since %w", err)
	}
	fmt.Printf("Version %d of the fleet's files has reached %d of %s.\n",
		own.Version(), hosts-len(missed), admin.Count(hosts, "host"))
	const named = 10
	for i, host := range slices.Sorted(maps.Keys(missed)) {
		if i < named {
			fmt.Printf("  not %s: %v\n", host, missed[host])
		}
		if errors.Is(missed[host], bundles.ErrSplit) {
			err = errSplit(f)
		}
	}
	if err != nil {
		return err
	} else if len(missed) == hosts {
		fmt.Printf("Once a host is running, `%s` offers it again.\n", admin.NewClient(f).Command("apply", ""))
		renewJoins(f)
	} else if len(missed) > 0 {
		fmt.Println("Each host fetches it from the others as soon as its `muster up` can reach them.")
	}
	return nil
}

// spreadToUntold is for the end of a command that may have waited, or been repeated, since its change missed some witnesses' hosts.
// Those may have fetched it meanwhile, and only an offer shows that.
func spreadToUntold(ctx context.Context, dir string) error {
	if untold, err := fleet.Folder(dir).Untold(); err != nil || len(untold) == 0 {
		return err
	}
	f, err := fleet.Load(dir)
	if err == nil {
		err = spread(ctx, f)
	}
	if err != nil {
		return err
	}
	untold, err := f.Untold()
	if len(untold) > 0 {
		fmt.Printf("Until `%s` has reached %s, `site lose` may refuse to give up the second zone.\n", admin.NewClient(f).Command("apply", ""), admin.FirstFew(untold))
	}
	return err
}

// renewJoins writes the folder's join files again, so that a fleet which has yet to start begins with its latest files.
func renewJoins(f *fleet.Config) {
	hosts := slices.DeleteFunc(namesOf(f.Members()), func(host string) bool {
		_, err := os.Stat(f.JoinPath(host))
		return err != nil
	})
	if len(hosts) > 0 && f.WriteJoin(hosts...) == nil { // the old ones still work
		fmt.Println("The join files have it too, for hosts that have yet to start.")
	}
}

// publishRecords puts the formed groups in the bundle. The command's work is done by
// then, and the next change publishes the groups too, so this tells of a failure and does not return it.
func publishRecords(ctx context.Context, f *fleet.Config, note string) {
	if f.Bundle() == nil {
		return
	}
	f, err := reconcile(ctx, f)
	if err == nil {
		err = f.PublishRecords(ctx, note)
	}
	if err != nil {
		fmt.Println("This is not in the fleet's bundle yet:", err)
		return
	}
	bundles.NewExchange(f, "").Spread(ctx)
}
