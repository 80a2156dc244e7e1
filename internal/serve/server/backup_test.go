package server

import (
	"testing"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
)

func TestAParcelThatNeverArrivesWholeStopsNoBackup(t *testing.T) {
	for stage, stops := range map[keyspace.Stage]bool{keyspace.Awaited: false, keyspace.Frozen: true, keyspace.Installing: true, keyspace.Dropped: true} {
		if got := holdsSessionsInTransit([]voter.MoveStatus{{Stage: stage}}); got != stops {
			t.Errorf("a parcel that is %s stops a backup: %v", stage, got)
		}
	}
}
