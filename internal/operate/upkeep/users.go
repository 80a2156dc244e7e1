package upkeep

import (
	"context"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
)

// A UserRollout says which voters have a list of users in force.
type UserRollout struct {
	Current int
	// Stale voters answered with another list, and Silent ones did not answer.
	Stale, Silent []string
}

// CheckUsers compares every voter's users with a list's digest. A voter
// rereads its users when it is asked, so there is no need to wait first.
func CheckUsers(ctx context.Context, c *admin.Client, digest string) (s UserRollout) {
	for _, g := range moves.LookPatiently(ctx, c) {
		for _, p := range g.Slots {
			switch name := (fleet.Voter{Group: g.Number, Slot: p.Slot}).String(); {
			case p.Condition == admin.Down:
				s.Silent = append(s.Silent, name)
			case p.Status.Credentials.Users != digest:
				s.Stale = append(s.Stale, name)
			default:
				s.Current++
			}
		}
	}
	return s
}
