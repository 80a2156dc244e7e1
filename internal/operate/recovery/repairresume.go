package recovery

import (
	"context"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// resumeCheck is how often [RepairJob.KeepResuming] looks for work.
const resumeCheck = 2 * time.Second

// KeepResuming finishes each repair that has stopped in the folder, once every group serves. It runs until ctx ends.
func (j RepairJob) KeepResuming(ctx context.Context, failed func(error)) {
	for admin.Pause(ctx, resumeCheck) {
		if j.Config.OwesRepair() {
			if err := j.resume(ctx); err != nil && ctx.Err() == nil {
				failed(err)
			}
		}
	}
}

func (j RepairJob) resume(ctx context.Context) (err error) {
	j.Config, err = fleet.Load(j.Config.Dir)
	if err != nil {
		return err
	}
	operator := admin.NewClient(j.Config)
	defer operator.Close()
	looking, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	if _, err := BeginAliasRepair(looking, operator); err != nil {
		return nil // a group is still down, as `muster status` says
	}
	unlock, err := j.Config.LockForRecover(ctx, "up, repairing aliases")
	if err != nil {
		return err
	}
	return j.Run(ctx, unlock)
}
