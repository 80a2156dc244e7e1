package upkeep

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/bundles"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/roster"
)

// InTurn runs a step that two operators must not take at once. A folder's lock does not reach another folder, so it asks
// each voter of group 0 for the turn, always in the same order, and waits while any has given that to another command.
// It waits too until a majority has answered, so that two commands cannot miss each other.
//
// The step must look at the fleet afresh, since the last turn may have changed it. Its context ends with the turn.
func InTurn(ctx context.Context, m *moves.Mover, step func(context.Context) error) error {
	return inTurn(ctx, m, roster.Five.Quorum(), step)
}

// InTurnOfAny is InTurn for a fleet that may be down. Voters that do not answer have no say.
func InTurnOfAny(ctx context.Context, m *moves.Mover, step func(context.Context) error) error {
	return inTurn(ctx, m, 0, step)
}

// ErrTurnUnheard is why a command cannot tell whether another has the turn.
var ErrTurnUnheard = errors.New("most voters of group 0 do not answer, so another operator may be taking this step too")

func inTurn(ctx context.Context, m *moves.Mover, needed int, step func(context.Context) error) error {
	var turn adminapi.Turn
	var began time.Time
	var asked []string
	end := func() {
		_ = admin.ForEach(asked, func(addr string) error {
			ended := adminapi.Turn{ID: turn.ID, End: true}
			return m.PostOrder(context.WithoutCancel(ctx), admin.LookTime(ctx), 0, addr, adminapi.TurnPath, ended, nil)
		})
		asked = nil
	}
	defer end()
	err := m.Until(ctx, "the turn", func(ctx context.Context) error {
		g := m.Look(ctx, 0)[0]
		turn, began = adminapi.Turn{ID: rand.Text()}, time.Now()
		answered := 0
		for _, p := range g.Slots {
			if !p.Runs() {
				continue
			}
			asked = append(asked, p.Addr)
			err := m.PostOrder(ctx, admin.LookTime(ctx), 0, p.Addr, adminapi.TurnPath, turn, nil)
			if admin.RefusedWith(err, http.StatusConflict) {
				end()
				return err
			} else if !bundles.IsUnreachable(err) {
				answered++
			}
		}
		if answered < needed {
			end()
			return ErrTurnUnheard
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	during, cancel := context.WithDeadline(ctx, began.Add(adminapi.TurnLasts))
	defer cancel()
	return step(during)
}
