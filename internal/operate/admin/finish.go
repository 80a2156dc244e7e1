package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/writeid"
)

// An UnfinishedUpgrade is the groups that have come from an earlier release, and still accept undated IDs.
type UnfinishedUpgrade struct {
	Groups []int `json:"groups"`
	// UndatedIDs has, by user, the writes that those groups would refuse once the upgrade is
	// finished, because their IDs are undated or misdated. Each voter counts from its own start.
	UndatedIDs map[string]writeid.Tally `json:"undated_ids,omitempty"`
	// Command finishes it.
	Command string `json:"command"`
}

// unfinishedUpgrade returns nil if there is none.
func (c *Client) unfinishedUpgrade(groups []*Group) *UnfinishedUpgrade {
	u := &UnfinishedUpgrade{UndatedIDs: map[string]writeid.Tally{}, Command: c.Command("upgrade", "--finish")}
	for _, g := range groups {
		if !g.toleratesUndatedIDs() {
			continue
		}
		u.Groups = append(u.Groups, g.Number)
		for _, p := range g.running() {
			for user, tally := range p.status.ToleratedIDs {
				u.UndatedIDs[user] = u.UndatedIDs[user].Plus(tally)
			}
		}
	}
	if len(u.Groups) == 0 || highestLevel(groups) < session.DatedIDsLevel {
		return nil
	}
	return u
}

// senders describes each user that has sent such a write since some time.
func (u *UnfinishedUpgrade) senders(since time.Time) (senders []string) {
	for _, user := range slices.Sorted(maps.Keys(u.UndatedIDs)) {
		if tally := u.UndatedIDs[user]; !tally.Last.Before(since) {
			senders = append(senders, fmt.Sprintf("%+.64q (%s, the last at %s)",
				user, Count(int(tally.Writes), "write"), tally.Last.UTC().Format(time.RFC3339)))
		}
	}
	return senders
}

func (p Printer) unfinishedUpgrade(u *UnfinishedUpgrade) {
	if u == nil {
		return
	}
	p.printf("The upgrade is not finished: undated IDs are still accepted in %s.\n", Count(len(u.Groups), "group"))
	for _, sender := range u.senders(time.Time{}) {
		p.printf("  Undated or misdated IDs have come from user %s.\n", sender)
	}
	p.printf("  Once every voter is upgraded and no user sends any, run: %s\n\n", u.Command)
}

// quietFor is for how long no user must have sent an undated ID, before an upgrade is finished unforced.
const quietFor = time.Minute

// PlanFinish returns the groups whose upgrade is unfinished, or an error if it cannot be finished now.
// With force, users that still send undated IDs are no obstacle.
func (c *Client) PlanFinish(ctx context.Context, force bool) ([]*Group, error) {
	groups := c.lookTwice(ctx)
	if err := checkUpgraded(groups, session.NewestLevel); err != nil {
		return nil, err
	}
	for _, g := range groups {
		if !g.Health.Serving() {
			return nil, fmt.Errorf("group %d is not serving: see `%s`", g.Number, c.statusCommand(g.Number))
		}
		if lowestLevel([]*Group{g}) < session.NewestLevel {
			return nil, fmt.Errorf("a voter of group %d is down, and has yet to run the new build: see `%s`", g.Number, c.statusCommand(g.Number))
		}
	}
	if u := c.unfinishedUpgrade(groups); u != nil && !force {
		if senders := u.senders(latestTime(groups).Add(-quietFor)); len(senders) > 0 {
			return nil, fmt.Errorf("in the last minute these users have sent undated or misdated IDs, which would be refused: %s. "+
				"Change their programs or their clocks first, or add --force", FirstFew(senders))
		}
	}
	return slices.DeleteFunc(groups, (*Group).datesIDs), nil
}

// FinishUpgrade has the groups that [Client.PlanFinish] returned keep a horizon, and refuse undated IDs.
// That raises their feature level, so it cannot be undone. It may be repeated.
func (c *Client) FinishUpgrade(ctx context.Context, groups []*Group) error {
	lead := time.Until(latestTime(groups))
	return forEach(groups, func(g *Group) error {
		return retry(ctx, 2*checkPatience, g.Number, func(int) error { // each attempt states the time anew
			leader := c.Look(ctx, g.Number)[0].leader()
			if leader == nil {
				return errors.New("it has no leader")
			}
			return c.postOrder(ctx, askTimeout, g.Number, leader.Addr, adminapi.DateIDsPath, writeid.BirthAt(time.Now().Add(lead)), nil)
		})
	})
}
