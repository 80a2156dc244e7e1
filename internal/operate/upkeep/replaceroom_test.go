package upkeep

import (
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/voter"
)

func TestAReplacementNeedsRoomForItsGroupsSessions(t *testing.T) {
	leader := &adminapi.Status{Status: voter.Status{Role: voter.Leader}, StoreBytes: 100 << 20}
	g := &admin.Group{Slots: []admin.Process{{Condition: admin.Leader, Status: leader}}}
	for disk, fits := range map[adminapi.Usage]bool{
		{DiskSize: 1 << 30, DiskFree: 99 << 20}:  false,
		{DiskSize: 1 << 30, DiskFree: 100 << 20}: true,
		{}:                                       true, // it could not be measured
	} {
		if err := checkRoomForCopy(g, "db1:7000", disk); (err == nil) != fits {
			t.Errorf("with %+v: %v", disk, err)
		}
	}
}
