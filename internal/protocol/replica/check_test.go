package replica

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/storage"
)

func founded() *Replica {
	var voters roster.BySlot[roster.Occupant]
	for slot := range roster.DataSlots {
		voters[slot].Slot = slot
	}
	r := New(1)
	r.Found(roster.FoundingID{}, 1, true, voters, time.Time{})
	return r
}

// An older build stores whatever its leader sends, and would panic at every start.
func TestALogWithAMalformedEntryIsAnErrorAndNoPanic(t *testing.T) {
	r, dir := founded(), storage.Open(storage.OS, t.TempDir(), storage.Identity{}, rand.Reader)
	own, err := dir.Begin(nil)
	require.NoError(t, err)
	defer own.Close()
	snapshot, view := r.WholeSnapshot(nil)
	defer view.Close()
	cutShort := append(Header{Proposer: r.Roster.VoterOf(0).RaftID()}.Append(nil), 1)
	entry := &pb.Entry{Term: new(uint64(1)), Index: new(uint64(2)), Data: cutShort}
	require.NoError(t, own.Reset(snapshot, storage.Record{Term: 1, Commit: 2, Entries: []*pb.Entry{entry}}))
	found, err := dir.ScanLogs()
	require.NoError(t, err)
	if _, err := Load(dir, found.Log, 0); err == nil || !strings.Contains(err.Error(), "entry 2") {
		t.Fatalf("the error is %v", err)
	}
}

func TestRaftIsToldWhatAChangeDidAndNotWhatItsEntrySays(t *testing.T) {
	r := founded()
	voter, learner := r.Roster.VoterOf(2), roster.Incarnation{Era: 1, Slot: 2, Generation: 2}
	for _, step := range []struct {
		roster.Step
		kind pb.ConfChangeType
		who  roster.Incarnation
	}{
		{roster.Admit, pb.ConfChangeAddLearnerNode, learner},
		{roster.Retire, pb.ConfChangeRemoveNode, voter},
		{roster.Promote, pb.ConfChangeAddNode, learner},
	} {
		change := roster.Change{Step: step.Step, Proposer: r.Roster.VoterOf(0).RaftID(), Version: r.Roster.Seats[2].Version}
		change.Subject.Slot, change.Subject.Generation = 2, r.Roster.Seats[2].Issued+1
		data, err := proto.Marshal(&pb.ConfChange{Type: pb.ConfChangeType(99).Enum(), NodeId: new(uint64(7)), Context: binfmt.JSON(change)})
		require.NoError(t, err)
		cc := r.Apply(&pb.Entry{Type: pb.EntryConfChange.Enum(), Index: new(r.Applied.Index + 1), Data: data})
		if cc.GetType() != step.kind || cc.GetNodeId() != step.who.RaftID() {
			t.Errorf("for %s, Raft is told %v of node %d", step.Step, cc.GetType(), cc.GetNodeId())
		}
	}
}
