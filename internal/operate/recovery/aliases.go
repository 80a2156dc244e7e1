package recovery

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// A recovery that may lose writes closes its group to aliases until they are repaired. See session/recoveries.go.

// postToLeader makes a signed call that is safe to repeat. It waits out an election.
func postToLeader(ctx context.Context, c *admin.Client, g *admin.Group, path string, body, out any) error {
	return callLeader(ctx, c, g, func(addr string) error { return c.PostOrder(ctx, admin.AskTimeout, g.Number, addr, path, body, out) })
}

// callLeader repeats a call for as long as an election may take, from its first failure.
func callLeader(ctx context.Context, c *admin.Client, g *admin.Group, call func(addr string) error) error {
	for wait := sync.OnceValue(func() *admin.Wait { return admin.NewWait(2 * admin.CheckPatience) }); ; g = c.Look(ctx, g.Number)[0] {
		err := errors.New("it has no leader")
		if leader := g.Leader(); leader != nil {
			err = call(leader.Addr)
		}
		if err == nil {
			return nil
		} else if admin.Forbidden(err) || !wait().Again(ctx, err) {
			return fmt.Errorf("group %d: %w", g.Number, err)
		}
	}
}

// An AliasRepair is the fleet as a repair of its aliases found it.
type AliasRepair struct {
	// Map has the owners of the hash slots once the ordered moves are over.
	Map keyspace.Map

	client *admin.Client
	groups []*admin.Group
	moving bool
	// finished has the owners before the unfinished moves.
	finished keyspace.Map
	// shifted are the hash slots that changed groups while the groups were looked at. Any closed group may have had them.
	shifted []keyspace.Range
	// notes are the folder's, of losses whose groups may no longer show them.
	notes []fleet.LossNote
}

// AnyAliasesClosed reports whether some group says that it awaits a repair.
func AnyAliasesClosed(ctx context.Context, c *admin.Client) bool {
	return slices.ContainsFunc(c.LookAtAll(ctx), func(g *admin.Group) bool {
		return slices.ContainsFunc(g.Running(), func(p admin.Process) bool { return len(p.Status.Unrepaired) > 0 })
	})
}

// BeginAliasRepair returns an error if a group that owns hash slots is down. It waits out an election.
func BeginAliasRepair(ctx context.Context, c *admin.Client) (*AliasRepair, error) {
	notes, err := c.Config.LossNotes()
	if err != nil {
		return nil, err
	}
	for wait := admin.NewWait(admin.CheckPatience); ; {
		before := c.Census(ctx).Finished()
		groups, census := c.LookAtAll(ctx), c.Census(ctx)
		for _, g := range census.Groups[census.InService:] {
			if mayHaveSessions(census, g.Number) { // the repair could not revoke its tokens
				return nil, fmt.Errorf("group %d has hash slots, and this folder's fleet.toml does not list it as in service", g.Number)
			}
		}
		isDown := func(g *admin.Group) bool { return !g.Health.Serving() || g.Leader() == nil }
		i := slices.IndexFunc(groups, func(g *admin.Group) bool { return isDown(g) && mayHaveSessions(census, g.Number) })
		if err := census.Check(); i < 0 && err == nil {
			a := &AliasRepair{Map: census.Map, finished: census.Finished(), client: c, groups: slices.DeleteFunc(groups, isDown), moving: len(census.Frozen) > 0, notes: notes}
			a.shifted = keyspace.Select(a.finished.Ranges(), func(hashSlot int) bool { return !a.finished.Agrees(before, hashSlot) })
			return a, nil
		} else if i < 0 && !wait.Again(ctx, err) {
			return nil, err
		} else if i < 0 {
			continue
		}
		g := groups[i]
		err := fmt.Errorf("group %d is %s", g.Number, g.Health)
		if g.Health == admin.Latched || len(g.Running()) < roster.Five.Quorum() || !wait.Again(ctx, err) {
			return nil, err
		}
	}
}

// mayHaveSessions reports whether a group is to own hash slots, or has some that a move's target has yet to receive.
func mayHaveSessions(c *owners.Census, group int) bool {
	awaited := func(m keyspace.Move) bool { return m.Source == group && !c.HasArrived(&m) }
	return len(c.Map.RangesOf(group)) > 0 || slices.ContainsFunc(c.Frozen, awaited)
}

// Closed returns the hash slots of the groups that await the repair.
func (a *AliasRepair) Closed() (hashSlots []keyspace.Range) {
	for _, g := range a.groups {
		if len(g.Unrepaired()) > 0 {
			hashSlots = append(hashSlots, a.Map.RangesOf(g.Number)...)
			if a.moving { // those that it has been ordered to give away are suspect too
				hashSlots = append(hashSlots, a.finished.RangesOf(g.Number)...)
			}
		}
	}
	if len(hashSlots) > 0 {
		hashSlots = append(hashSlots, a.shifted...)
	}
	return hashSlots
}

// ownersOf returns the group that is to own a key or an alias, and the one that is giving it away, if any.
// For a name that has shifted, that may be any.
func (a *AliasRepair) ownersOf(name string) []*admin.Group {
	if keyspace.Contains(a.shifted, keyspace.HashSlot([]byte(name))) {
		return a.groups
	}
	return slices.DeleteFunc(slices.Clone(a.groups), func(g *admin.Group) bool {
		return g.Number != a.Map.OwnerOfKey([]byte(name)) && g.Number != a.finished.OwnerOfKey([]byte(name))
	})
}

// HasMoved reports whether the hash slot of a key or an alias has ever changed groups.
func (a *AliasRepair) HasMoved(name string) bool {
	return a.Map.Epoch(keyspace.HashSlot([]byte(name))) > 0
}

// mayHaveGoneBack reports whether a name's hash slot may have lost writes that no repair has dealt with. A closing says so, and
// follows the hash slot when it moves. A group that was not closed sends no such news, and may since have been emptied or retired.
// So any group that may hide a loss, and any note of one, casts doubt on all that have moved, and inSilence judges the owner of one that has not.
func (a *AliasRepair) mayHaveGoneBack(name string, inSilence func(*admin.Group) bool) bool {
	hasMoved, owners := a.HasMoved(name), a.ownersOf(name)
	return hasMoved && len(a.notes) > 0 || slices.ContainsFunc(a.groups, func(g *admin.Group) bool {
		owns := slices.Contains(owners, g)
		closed := slices.ContainsFunc(g.Unrepaired(), func(r session.Recovery) bool { return hasMoved || r.Group == g.Number })
		return owns && (closed || inSilence(g)) || hasMoved && g.MayHideLoss()
	})
}

// CheckDoubtsRemain returns an error if retiring the groups from the given one on would take away the last sign of a
// loss that no repair has dealt with. It waits out an election. A group that is down shows nothing, and is left to the folder's notes.
func CheckDoubtsRemain(ctx context.Context, c *admin.Client, first int) error {
	groups := c.Look(ctx, c.EveryGroup()...)
	for wait := admin.NewWait(admin.CheckPatience); slices.ContainsFunc(groups, (*admin.Group).IsElecting) && wait.Again(ctx, errors.New("a group has no leader")); {
		groups = c.Look(ctx, c.EveryGroup()...)
	}
	if g := lastInDoubt(groups, first); g != nil {
		return fmt.Errorf("group %d was formed or recovered below feature level 4, and a later repair of aliases would not know that once it is retired. "+
			"Run `%s`, and resize again",
			g.Number, c.Command("recover", "--all --aliases"))
	}
	return nil
}

// lastInDoubt returns a group from the given one on that has an unaccounted past, if none before that one has, or else nil.
func lastInDoubt(groups []*admin.Group, first int) *admin.Group {
	i := slices.IndexFunc(groups, func(g *admin.Group) bool { return g.Health.Serving() && g.Leader() != nil && g.MayHideLoss() })
	if i < first {
		return nil
	}
	return groups[i]
}

// MayHaveComeBack reports whether a recovery may have brought back an old state of a session.
func (a *AliasRepair) MayHaveComeBack(key string) bool {
	return a.mayHaveGoneBack(key, (*admin.Group).MayHideReturn)
}

// MayHaveLostReservation reports whether a recovery may have lost a change to an alias's reservation.
func (a *AliasRepair) MayHaveLostReservation(alias string) bool {
	return a.mayHaveGoneBack(alias, func(g *admin.Group) bool {
		return g.MayHideLoss() || slices.ContainsFunc(a.notes, func(n fleet.LossNote) bool { return n.Group == g.Number })
	})
}

// Incident is a digest of the fleet's recoveries and moves so far. A session can come back only by one more of those.
func (a *AliasRepair) Incident() string {
	digest := sha256.New()
	fmt.Fprintln(digest, a.Map.Ranges())
	for _, g := range a.groups {
		fmt.Fprintln(digest, g.Number, g.Roster.LastOperatorEra(), g.Leader().Status.LastRecovery)
	}
	return string(digest.Sum(nil))
}

// EndDoubts follows a repair of every alias that has left no contest. It tells each group
// that may hide a loss that it does so no longer, and removes the folder's notes.
func (a *AliasRepair) EndDoubts(ctx context.Context) error {
	if err := a.client.Config.RemoveLossNotes(a.notes); err != nil {
		return err
	}
	return admin.ForEach(a.groups, func(g *admin.Group) error {
		if !g.MayHideLoss() {
			return nil
		}
		return postToLeader(ctx, a.client, g, adminapi.RepairedPath, max(g.Roster.LastOperatorEra(), 1), nil)
	})
}

// counters returns, by group, the last token that each may have issued.
func (a *AliasRepair) counters(ctx context.Context) (map[int]uint64, error) {
	var mu sync.Mutex
	counters := map[int]uint64{}
	return counters, admin.ForEach(a.groups, func(g *admin.Group) error {
		var counter uint64
		err := postToLeader(ctx, a.client, g, adminapi.CounterPath, nil, &counter)
		mu.Lock()
		defer mu.Unlock()
		counters[g.Number] = counter
		return err
	})
}

// parcelPatience is how long a repair waits for the parcels that are on their way, before it revokes tokens one by one.
const parcelPatience = 10 * time.Second

// issuers returns each hash slot's owner, and the counters that those had while they owned them. It waits until no
// parcel is on its way, and returns no counters if one stays so. A move that has not begun is no obstacle,
// since its target's counter will be raised to its source's.
func (a *AliasRepair) issuers(ctx context.Context) (owners keyspace.Map, counters map[int]uint64, err error) {
	if !a.moving {
		counters, err := a.counters(ctx)
		return a.Map, counters, err
	}
	var before keyspace.Map
	for began := time.Now(); counters != nil || time.Since(began) < parcelPatience; {
		r := a.client.Census(ctx)
		switch {
		case !a.isStill(r):
			counters = nil
			if !admin.Pause(ctx, admin.PollEvery) {
				return owners, nil, ctx.Err()
			}
		case counters != nil && slices.Equal(before.Ranges(), r.Map.Ranges()):
			return r.Map, counters, nil
		case counters != nil:
			counters = nil
		default:
			before = r.Map
			counters, err = a.counters(ctx)
			if err != nil {
				return owners, nil, err
			}
		}
	}
	return owners, nil, nil
}

// isStill reports whether every owner is one of the repair's groups, and no parcel is on its way.
func (a *AliasRepair) isStill(c *owners.Census) bool {
	return c.Check() == nil && len(c.Frozen) == 0 && !slices.ContainsFunc(c.Map.Ranges(), func(owned keyspace.Range) bool {
		return !slices.ContainsFunc(a.groups, func(g *admin.Group) bool { return g.Number == owned.Group })
	})
}

// RevokeTokens has every group refuse the tokens that suspect hash slots have issued so far, and the groups of those
// refuse all tokens so far. It takes one write for each group. It does nothing, and returns false,
// if a token's issuer is uncertain because a move is stuck.
func (a *AliasRepair) RevokeTokens(ctx context.Context, suspect []keyspace.Range) (done bool, _ error) {
	if len(suspect) == 0 {
		return true, nil
	}
	owners, counters, err := a.issuers(ctx)
	if err != nil || counters == nil {
		return false, err
	}
	floorOf := func(r keyspace.Range) session.Floor {
		return session.Floor{First: uint16(r.First), Last: uint16(r.Last), Token: counters[r.Group]}
	}
	var some, all []session.Floor
	isSuspect := map[int]bool{}
	for _, bounds := range suspect {
		for _, r := range owners.Within(bounds) {
			some, isSuspect[r.Group] = append(some, floorOf(r)), true
		}
	}
	for _, r := range owners.Ranges() {
		all = append(all, floorOf(r))
	}
	return true, admin.ForEach(a.groups, func(g *admin.Group) error {
		floors := some
		if isSuspect[g.Number] || a.moving { // suspect hash slots may yet move to it
			floors = all
		}
		return postToLeader(ctx, a.client, g, adminapi.FloorsPath, floors, nil)
	})
}

var errMoved = errors.New("hash slots have moved during the repair")

// checkNoNewMove returns errMoved if a move has been ordered since the repair began. Only its own folder's lock keeps those out.
// The target may be a group that the repair does not know, and the parcel may have left before its source had revoked the old tokens.
func (a *AliasRepair) checkNoNewMove(ctx context.Context) error {
	now, err := BeginAliasRepair(ctx, a.client)
	if err == nil && !slices.Equal(now.Map.Ranges(), a.Map.Ranges()) {
		return errMoved
	}
	return err
}

// Reopen tells every group that the recoveries which were known at the start are repaired, and the closed groups last.
// It leaves out those that close the group of a contested key or alias, which must go on refusing.
func (a *AliasRepair) Reopen(ctx context.Context, contested ...string) error {
	owed := map[int]bool{}
	for _, name := range contested {
		for _, g := range a.ownersOf(name) {
			for _, r := range g.Unrepaired() {
				owed[r.Group] = true
			}
		}
	}
	var news []session.Recovery
	var open, closed []*admin.Group
	for _, g := range a.groups {
		for _, r := range g.Unrepaired() {
			if !owed[r.Group] {
				r.Repaired = true
				news = append(news, r)
			}
		}
		if len(g.Unrepaired()) > 0 {
			closed = append(closed, g)
		} else {
			open = append(open, g)
		}
	}
	if len(news) == 0 {
		return nil
	}
	tell := func(g *admin.Group) error { return postToLeader(ctx, a.client, g, adminapi.RecoveriesPath, news, nil) }
	if err := admin.ForEach(open, tell); err != nil {
		return err
	}
	return admin.ForEach(closed, tell)
}
