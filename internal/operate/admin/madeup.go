package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"example.com/muster/internal/operate/adminapi"
	"example.com/muster/internal/store/session"
)

// A thief can revoke a token with a made-up number, and a group then refuses every real token of that hash slot.

// floorsAtOnce keeps one call small.
const floorsAtOnce = 512

// latestClock is in the year 2112. A counter begins at the wall clock, so a log that is lost may have issued any token up to this.
const latestClock = 1 << 52

// ForgetMadeUpTokens lowers each floor that is above its issuer's counter, and returns how many there were. It closes the
// issuers to aliases first, so that the new floors cover every real token. If there were any, begin the repair again to reopen them.
// Where a floor may be real, it raises the counter instead.
// It does nothing while a token's issuer is uncertain because of a move, or a group lacks the feature level.
func (a *AliasRepair) ForgetMadeUpTokens(ctx context.Context) (count int, _ error) {
	if a.moving || len(a.upgraded()) < len(a.groups) {
		return 0, nil
	}
	madeUp, err := a.floorsAboveCounters(ctx)
	if err != nil {
		return 0, err
	}
	isIssuer, mayBeReal := map[int]bool{}, map[int]uint64{}
	for _, floors := range madeUp {
		for _, f := range floors {
			issuer := a.Map.Owner(int(f.First))
			isIssuer[issuer] = true
			if f.Token <= latestClock {
				mayBeReal[issuer] = max(mayBeReal[issuer], f.Token)
			}
			count++
		}
	}
	if count == 0 {
		return 0, nil
	}
	issuers := slices.DeleteFunc(slices.Clone(a.groups), func(g *Group) bool { return !isIssuer[g.Number] })
	err = forEach(issuers, func(g *Group) error {
		if err := a.client.postToLeader(ctx, g, adminapi.RecoveriesPath, []session.Recovery{recoveryNow(g)}, nil); err != nil {
			return err
		}
		if len(a.client.Look(ctx, g.Number)[0].unrepaired()) == 0 {
			return fmt.Errorf("group %d does not say that it has closed to aliases: try again", g.Number)
		}
		return a.client.postToLeader(ctx, g, adminapi.FloorsPath, []session.Floor{session.Issued(mayBeReal[g.Number])}, nil)
	})
	if err != nil {
		return 0, err
	}
	counters, err := a.counters(ctx)
	if err != nil {
		return 0, err
	}
	return count, forEach(a.groups, func(g *Group) error {
		for floors := range slices.Chunk(madeUp[g.Number], floorsAtOnce) {
			for i, f := range floors {
				floors[i].Token, floors[i].InPlaceOf = counters[a.Map.Owner(int(f.First))], f.Token
			}
			floors = slices.DeleteFunc(floors, func(f session.Floor) bool { return f.Token >= f.InPlaceOf })
			if err := a.client.postToLeader(ctx, g, adminapi.FloorsPath, floors, nil); err != nil {
				return err
			}
		}
		return nil
	})
}

// floorsAboveCounters returns, by group, the floors that no real token can have set.
func (a *AliasRepair) floorsAboveCounters(ctx context.Context) (map[int][]session.Floor, error) {
	counters, err := a.counters(ctx)
	if err != nil {
		return nil, err
	}
	var issued []session.Floor
	for _, r := range a.Map.Ranges() {
		issued = append(issued, session.Floor{First: uint16(r.First), Last: uint16(r.Last), Token: counters[r.Group]})
	}
	var mu sync.Mutex
	above := map[int][]session.Floor{}
	err = forEach(a.groups, func(g *Group) error {
		var floors []session.Floor
		err := a.client.postToLeader(ctx, g, adminapi.RevokedPath, issued, &floors)
		mu.Lock()
		defer mu.Unlock()
		above[g.Number] = floors
		return err
	})
	if err != nil {
		return nil, err
	}
	counters, err = a.counters(ctx) // real tokens have been issued and revoked meanwhile
	for group, floors := range above {
		above[group] = slices.DeleteFunc(floors, func(f session.Floor) bool { return f.Token <= counters[a.Map.Owner(int(f.First))] })
	}
	return above, err
}
