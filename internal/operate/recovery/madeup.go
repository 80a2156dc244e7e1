package recovery

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/session"
)

// A thief can revoke a token with a made-up number, and a group then refuses every real token of that hash slot.

// floorsAtOnce keeps one call small.
const floorsAtOnce = 512

// latestClock is in the year 2112. A counter begins at the wall clock, so a log that is lost may have issued any token up to this.
const latestClock = 1 << 52

// ForgetMadeUpTokens lowers each floor that is above its issuer's counter, and returns how many there were.
// Where a floor may be real, it raises the counter instead.
// It does nothing while a token's issuer is uncertain because of a move.
func (a *AliasRepair) ForgetMadeUpTokens(ctx context.Context) (count int, _ error) {
	if a.moving {
		return 0, nil
	}
	for { // again for the floors under which a token was revoked meanwhile
		madeUp, err := a.floorsAboveCounters(ctx)
		left := len(slices.Concat(slices.Collect(maps.Values(madeUp))...))
		if err != nil || left == 0 {
			return count, err
		}
		count = max(count, left)
		if err := a.raiseCounters(ctx, madeUp); err != nil {
			return 0, err
		}
		if err := a.lowerFloors(ctx, madeUp); err != nil {
			return 0, err
		}
	}
}

func mayBeReal(f session.Floor) bool { return f.Token <= latestClock }

// raiseCounters takes each issuer's counter past those of some floors that may be real.
func (a *AliasRepair) raiseCounters(ctx context.Context, above map[int][]session.Floor) error {
	greatest := map[int]uint64{}
	for _, floors := range above {
		for _, f := range floors {
			if issuer := a.Map.Owner(int(f.First)); mayBeReal(f) {
				greatest[issuer] = max(greatest[issuer], f.Token)
			}
		}
	}
	return admin.ForEach(a.groups, func(g *admin.Group) error {
		if greatest[g.Number] == 0 {
			return nil
		}
		return postToLeader(ctx, a.client, g, adminapi.FloorsPath, []session.Floor{session.Issued(greatest[g.Number])}, nil)
	})
}

// lowerFloors lowers the others to their issuers' counters, by the steps that [session.Marker] describes.
func (a *AliasRepair) lowerFloors(ctx context.Context, above map[int][]session.Floor) error {
	for group := range above {
		above[group] = slices.DeleteFunc(above[group], mayBeReal)
	}
	replaceBy := func(next func(session.Floor) uint64) error {
		return admin.ForEach(a.groups, func(g *admin.Group) error {
			for floors := range slices.Chunk(above[g.Number], floorsAtOnce) {
				for i, f := range floors {
					floors[i].Token, floors[i].InPlaceOf = next(f), f.Token
				}
				if err := postToLeader(ctx, a.client, g, adminapi.FloorsPath, floors, nil); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := replaceBy(func(session.Floor) uint64 { return session.Marker(rand.Uint64()) }); err != nil {
		return err
	}
	counters, err := a.counters(ctx)
	if err != nil {
		return err
	}
	return replaceBy(func(f session.Floor) uint64 { return counters[a.Map.Owner(int(f.First))] })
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
	err = admin.ForEach(a.groups, func(g *admin.Group) error {
		var floors []session.Floor
		err := postToLeader(ctx, a.client, g, adminapi.RevokedPath, issued, &floors)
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
