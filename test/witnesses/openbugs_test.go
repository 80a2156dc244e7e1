//go:build full

package witnesses

import (
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/rig"
)

func TestOpenBugAGroupAndItsWitnessThatHaveAllMovedDoNotMeetAfterAPowerCut(t *testing.T) {
	f := boot(t, 1)
	for _, voters := range slices.Concat(f.Witnesses, f.groups) {
		for slot, p := range voters {
			p.Term()
			voters[slot] = f.Start(f.Beside(p.Place))
			f.AwaitReady(voters...)
		}
	}
	rig.Kill(f.Processes()...)
	rig.RestartAll(f.Witnesses[0])
	rig.RestartAll(f.groups[0])
	f.AwaitReady(f.Witnesses[0]...)
	time.Sleep(2 * aWhile) // no event shows that they never meet
	openbug.Shows(t, rig.NoneReady(f.groups[0]...)() == nil, "the group waits for a witness that serves: %s", f.status(f.groups[0][0]).Reason)
}
