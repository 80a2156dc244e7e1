package recovery

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"example.com/muster/client"
	"example.com/muster/internal/operate/admin"
)

// restoreBars gives the groups that await a repair the barred owners of those that have lost nothing. An owner is barred in every group, so
// an intact one knows the bars that another has lost. This comes before the groups are reopened, so a repair that stops repeats it.
func (j RepairJob) restoreBars(ctx context.Context, fleetClient *client.Client, now *AliasRepair, progress func()) error {
	closed, wentBack := awaitingRepair(now.groups)
	if len(closed) == 0 {
		return nil
	}
	var restored atomic.Bool
	err := fleetClient.Raw().RestoreFences(ctx, func(group int) bool { return wentBack[group] }, func(group int) bool { return closed[group] }, func() {
		restored.Store(true)
		progress()
	})
	switch {
	case errors.Is(err, client.ErrRejected), errors.Is(err, client.ErrFull): // another attempt would fail too, and the aliases would stay closed
		fmt.Fprintf(j.Out, "Warning: a recovered group lacks some of the other groups' barred owners, so bar them again: %v.\n", err)
		return nil
	case err == nil && restored.Load():
		fmt.Fprintln(j.Out, "The owners that intact groups have barred are barred in the recovered groups too.")
	}
	return err
}

// awaitingRepair returns the groups that do, and those of them that have lost writes of their own. A move closes its target too, which keeps its bars.
func awaitingRepair(groups []*admin.Group) (closed, wentBack map[int]bool) {
	closed, wentBack = map[int]bool{}, map[int]bool{}
	for _, g := range groups {
		for _, r := range g.Unrepaired() {
			closed[g.Number] = true
			if r.Group == g.Number {
				wentBack[g.Number] = true
			}
		}
	}
	return closed, wentBack
}
