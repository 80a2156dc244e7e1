package fleet

import (
	"context"
	"slices"
)

// An heir that holds its slot goes on running if fleet.toml drops it, but nothing would start it again. Any change may drop
// one, as when it puts another voter on its host. Only the fleet knows which are in use, so every change asks before it is signed.

// A HeirsGuard returns an error unless the heirs that a configuration names for some slots may be dropped.
type HeirsGuard func(context.Context, *Config, []Voter) error

type heirsGuardKey struct{}

// WithHeirsGuard returns a context under which changes ask a guard. A nil guard allows everything.
func WithHeirsGuard(ctx context.Context, guard HeirsGuard) context.Context {
	return context.WithValue(ctx, heirsGuardKey{}, guard)
}

// guardHeirs follows nameHeirs. A revoked host's heirs must go, whatever they hold.
func (d *draft) guardHeirs(ctx context.Context) error {
	guard, _ := ctx.Value(heirsGuardKey{}).(HeirsGuard)
	if guard == nil || d.before[configFile] == nil {
		return nil
	}
	before, _ := parseConfig(d.folder.Dir, d.before[configFile])
	after, _ := d.config()
	if before == nil || after == nil { // the signing reports that
		return nil
	}
	members, err := d.members()
	var dropped []Voter
	for v := range before.Everyone() {
		host := HostOf(before.Heir(v))
		isThere := func(addr string) bool { return HostOf(addr) == host }
		if host != "" && members[host].Key != nil && after.HasVoter(v) == nil && !slices.ContainsFunc(after.Places(v), isThere) {
			dropped = append(dropped, v)
		}
	}
	if err != nil || len(dropped) == 0 {
		return err
	}
	return guard(ctx, before, dropped)
}
