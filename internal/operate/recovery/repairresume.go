package recovery

import (
	"context"
	"errors"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/redact"
	"example.com/muster/internal/operate/admin"
)

// resumeCheck is how often [RepairJob.KeepResuming] looks for work.
const resumeCheck = 2 * time.Second

// KeepResuming finishes each repair that has stopped in the folder, once every group serves. It runs until ctx ends.
// Its output is a service's log, and so names no session. `muster recover --aliases` shows what needs an operator.
// A new folder, such as a pod's, lacks its predecessor's note. So it then asks the fleet, until that has once answered in full.
func (j RepairJob) KeepResuming(ctx context.Context, isNewFolder bool, failed func(error)) {
	j.Out = redact.Writer(j.Out)
	for admin.Pause(ctx, resumeCheck) {
		isNewFolder = isNewFolder && !j.Config.OwesRepair() && j.noteIfOwed(ctx) != nil
		if j.Config.OwesRepair() {
			if err := j.resume(ctx); err != nil && ctx.Err() == nil {
				failed(errors.New(redact.Text(err.Error())))
			}
		}
	}
}

// look returns an error while a group is down.
func (j RepairJob) look(ctx context.Context) (*AliasRepair, error) {
	operator := admin.NewClient(j.Config)
	defer operator.Close()
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	return BeginAliasRepair(ctx, operator)
}

func (j RepairJob) noteIfOwed(ctx context.Context) (err error) {
	j.Config, err = fleet.Load(j.Config.Dir)
	if err != nil {
		return err
	}
	now, err := j.look(ctx)
	if err != nil || len(now.Closed()) == 0 {
		return err
	}
	return j.Config.NoteRepairOwed()
}

func (j RepairJob) resume(ctx context.Context) (err error) {
	j.Config, err = fleet.Load(j.Config.Dir)
	if err != nil {
		return err
	}
	if _, err := j.look(ctx); err != nil {
		return nil // a group is still down, as `muster status` says
	}
	unlock, err := j.Config.LockForRecover(ctx, "up, repairing aliases")
	if err != nil {
		return err
	}
	return j.Run(ctx, unlock)
}
