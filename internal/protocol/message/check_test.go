package message

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

func TestAMessageThatCouldCrashOrExhaustItsReceiverDoesNotParse(t *testing.T) {
	wire := func(body Body) []byte { return Append(nil, Message{Body: body}) }
	withJSON := func(body Body, text string) []byte { return append(wire(body)[:wireHeader], text...) }
	var long roster.Roster
	long.Seats[2].Learner.Addr = strings.Repeat("a", 300)
	noSuchSlot := evidence.Ballot{Promisers: roster.BySlot[roster.Process]{{}, {Slot: 1}, {Slot: 2}, {Slot: 3}, {Slot: 5}}}
	for name, b := range map[string][]byte{
		"a ballot of slot 5":          wire(&Prepare{Ballot: noSuchSlot}),
		"a sender of slot 7":          Append(nil, Message{Sender: roster.Incarnation{Slot: 7}, Body: &Hello{}}),
		"a snapshot of no era":        wire(&Chunk{Head: &SnapshotHead{}}),
		"a stored ballot of slot 5":   wire(&Answer{Storage: evidence.Summary{Ballots: []evidence.Ballot{noSuchSlot}}}),
		"a leader of slot -1":         wire(&Answer{Leader: &roster.Process{Slot: -1}}),
		"a long address":              wire(&RosterReply{Roster: long}),
		"an address that would swell": wire(&Answer{Known: []roster.Process{{Addr: "<"}}}),
		"a record at no witness":      wire(&RosterReply{Roster: roster.Roster{Records: witness.List{{Witness: -1}}}}),
		"many marks":                  wire(&Claim{Storage: evidence.Summary{Marks: make([]string, 100)}}),
		"many empty values":           withJSON(&Answer{}, `{"Known":[`+strings.Repeat("{},", 1<<16)+"{}]}"),
		"a long text":                 withJSON(&Ruling{}, `{"Refusal":"`+strings.Repeat("x", 1<<20)+`"}`),
		"many empty entries":          wire(&Raft{Message: &pb.Message{Entries: slices.Repeat([]*pb.Entry{{}}, 1<<18)}}),
		"messages inside a message":   wire(&Raft{Message: &pb.Message{Responses: []*pb.Message{{}}}}),
		"a snapshot inside a message": wire(&Raft{Message: &pb.Message{Snapshot: &pb.Snapshot{}}}),
	} {
		if _, err := Parse(b, roster.Five); err == nil {
			t.Errorf("[parse] %s parses", name)
		}
	}
}

// Otherwise a thief who filled a disk with ballots would silence its voter for good.
func TestTheLargestHonestAnswerParses(t *testing.T) {
	const many = 10_000
	var five roster.BySlot[roster.Process]
	var voters roster.BySlot[roster.Occupant]
	for slot := range roster.DataSlots {
		five[slot] = roster.Process{Slot: slot, Addr: strings.Repeat("a", 260), Bound: strings.Repeat("b", 80)}
		voters[slot].Process = five[slot]
	}
	var r roster.Roster
	for era := range uint64(100) {
		r.Found(roster.Founding{Era: math.MaxUint64 - era, ID: roster.FoundingID{1}}, voters)
	}
	r.Former = slices.Repeat(five.All(), 3)
	s := evidence.Summary{
		Roster: &r, Seals: make([]roster.SealHash, many),
		Ballots:   slices.Repeat([]evidence.Ballot{{Term: math.MaxUint64, Promisers: five}}, many),
		Shutdowns: slices.Repeat([]ShutdownNotice{{Signature: make([]byte, 64)}}, many),
		Forks:     slices.Repeat([]Fork{{Older: math.MaxUint64, Newer: math.MaxUint64, Unfenced: true}}, many),
	}
	s.Abridge()
	for _, body := range []Body{&Answer{Storage: s, Known: slices.Repeat(five.All(), 20)}, &Rejected{Roster: r}} {
		if _, err := Parse(Append(nil, Message{Body: body}), roster.Five); err != nil {
			t.Error(err)
		}
	}
	survey := evidence.Survey{Respondents: []evidence.Respondent{{Storage: evidence.Summary{Abridged: s.Abridged}}}}
	if v := survey.Weigh(evidence.Policy{IsDeadlock: func(time.Duration) bool { return false }}); !slices.Contains(v.Doubts.Kinds(), evidence.UnseenQuorum) {
		t.Errorf("ballots were left out, and the doubts are %v", v.Doubts)
	}
}
