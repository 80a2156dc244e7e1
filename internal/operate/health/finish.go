package health

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/store/writeid"
)

// An UnfinishedUpgrade is the groups that have come from an earlier release, and still keep some of its rules.
type UnfinishedUpgrade struct {
	// Groups accept undated IDs, or are below the feature level that their voters offer.
	Groups []int `json:"groups"`
	// Witnesses are below that level.
	Witnesses []int `json:"witnesses,omitempty"`
	// UndatedIDs has, by user, the writes that those groups would refuse once the upgrade is
	// finished, because their IDs are undated or misdated. Each voter counts from its own start.
	UndatedIDs map[string]writeid.Tally `json:"undated_ids,omitempty"`
	// Command finishes it.
	Command string `json:"command"`
}

// unfinishedUpgrade takes groups and witnesses. It returns nil if there is none.
func unfinishedUpgrade(c *admin.Client, groups []*admin.Group) *UnfinishedUpgrade {
	u := &UnfinishedUpgrade{UndatedIDs: map[string]writeid.Tally{}, Command: c.Command("upgrade", "--finish")}
	offered := admin.HighestLevel(groups)
	for _, g := range groups {
		if !g.KeepsOlderRules(offered) {
			continue
		} else if w, is := witness.Of(g.Number); is {
			u.Witnesses = append(u.Witnesses, w)
			continue
		}
		u.Groups = append(u.Groups, g.Number)
		for _, p := range g.Running() {
			for user, tally := range p.Status.ToleratedIDs {
				u.UndatedIDs[user] = u.UndatedIDs[user].Plus(tally)
			}
		}
	}
	if len(u.Groups)+len(u.Witnesses) == 0 || offered < session.FloorLevel {
		return nil
	}
	return u
}

// senders describes each user that has sent such a write since some time.
func (u *UnfinishedUpgrade) senders(since time.Time) (senders []string) {
	for _, user := range slices.Sorted(maps.Keys(u.UndatedIDs)) {
		if tally := u.UndatedIDs[user]; !tally.Last.Before(since) {
			senders = append(senders, fmt.Sprintf("%+.64q (%s, the last at %s)",
				user, admin.Count(int(tally.Writes), "write"), tally.Last.UTC().Format(time.RFC3339)))
		}
	}
	return senders
}

func printUnfinishedUpgrade(p admin.Printer, u *UnfinishedUpgrade) {
	if u == nil {
		return
	}
	where := admin.Count(len(u.Groups), "group")
	if len(u.Witnesses) > 0 {
		where += fmt.Sprintf(", and in %d of the witnesses", len(u.Witnesses))
	}
	p.Printf("The upgrade is not finished: the rules of an earlier release still hold in %s.\n", where)
	for _, sender := range u.senders(time.Time{}) {
		p.Printf("  Undated or misdated IDs have come from user %s.\n", sender)
	}
	p.Printf("  Once every voter is upgraded and no user sends undated IDs, run: %s\n\n", u.Command)
}

// quietFor is for how long no user must have sent an undated ID, before an upgrade is finished unforced.
const quietFor = time.Minute

// PlanFinish returns the groups and witnesses whose upgrade is unfinished, or an error if it cannot be finished now.
// With force, users that still send undated IDs are no obstacle.
func PlanFinish(ctx context.Context, c *admin.Client, force bool) ([]*admin.Group, error) {
	groups := append(c.LookTwice(ctx), c.Look(ctx, c.Config.WitnessGroups()...)...)
	if err := admin.CheckUpgraded(groups, session.NewestLevel); err != nil {
		return nil, err
	}
	for _, g := range groups {
		if !g.Health.Serving() {
			return nil, fmt.Errorf("%s is not serving: see `%s`", witness.GroupName(g.Number), c.StatusCommand(g.Number))
		}
		if admin.LowestLevel([]*admin.Group{g}) < session.NewestLevel {
			return nil, fmt.Errorf("a voter of %s is down, and has yet to run the new build: see `%s`", witness.GroupName(g.Number), c.StatusCommand(g.Number))
		}
	}
	if u := unfinishedUpgrade(c, groups); u != nil && !force {
		if senders := u.senders(admin.LatestTime(time.Now(), groups).Add(-quietFor)); len(senders) > 0 {
			return nil, fmt.Errorf("in the last minute these users have sent undated or misdated IDs, which would be refused: %s. "+
				"Change their programs or their clocks first, or add --force", admin.FirstFew(senders))
		}
	}
	return slices.DeleteFunc(groups, func(g *admin.Group) bool { return !g.KeepsOlderRules(session.NewestLevel) }), nil
}

// FinishUpgrade has the groups that [Client.PlanFinish] returned keep a horizon, and refuse undated IDs.
// That raises them to the newest feature level, so it cannot be undone. It may be repeated.
// The witnesses come last, since only the groups' levels tell an operator whether a rollback is open.
func FinishUpgrade(ctx context.Context, c *admin.Client, planned []*admin.Group) error {
	groups, witnesses := admin.SplitWitnesses(planned)
	if err := raiseLevel(ctx, c, groups); err != nil {
		return err
	}
	return raiseLevel(ctx, c, witnesses)
}

func raiseLevel(ctx context.Context, c *admin.Client, groups []*admin.Group) error {
	lead := time.Until(admin.LatestTime(time.Now(), groups))
	return admin.ForEach(groups, func(g *admin.Group) error {
		return admin.Retry(ctx, 2*admin.CheckPatience, g.Number, func(int) error { // each attempt states the time anew
			leader := c.Look(ctx, g.Number)[0].Leader()
			if leader == nil {
				return errors.New("it has no leader")
			}
			return c.PostOrder(ctx, admin.AskTimeout, g.Number, leader.Addr, adminapi.DateIDsPath, writeid.BirthAt(time.Now().Add(lead)), nil)
		})
	})
}
