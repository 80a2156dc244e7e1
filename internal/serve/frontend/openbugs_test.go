package frontend

import (
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/protocol/voter"
)

func TestOpenBugAVotersKeysBlockTheNewAliasesOfItsGroup(t *testing.T) {
	writer, sweeper, forged := sweptVoter(t)
	sweeper.expect("+OK", strings.Fields("CLIENT SWEEPER 0"))
	sweeper.expect(`"`, []string{"SESSION.REVOKE", "b", "c", forged})
	got := writer.addAlias()
	openbug.Shows(t, strings.HasPrefix(got, "-REVOKED"), "a fresh token gets %s", got)
}

func TestOpenBugALeaderThatNoOtherGroupAnswersCannotTellACutFromAnOutage(t *testing.T) {
	s, b := loneLeader()
	openbug.Shows(t, strings.Contains(string(askForMap(s).out), "CLUSTERDOWN"), "a new client gets no map, though the others may only be down")
	w := dial(s)
	w.arrive(frame("GET", "k"))
	b.finish(0, &voter.Refusal{Kind: voter.Down})
	openbug.Shows(t, !strings.Contains(string(w.out), "MOVED"), "phpredis is not redirected, though there may be a successor")
}

func TestOpenBugEmergencyCallsHaveNoPriorityWhileALeaderCatchesUp(t *testing.T) {
	s := newStorm(t, 3*ms)
	s.crowd(capacity * 7 / 10)
	emergency := s.add("default", 1, "UNORDERED", "PRIORITY emergency")
	s.run(4 * time.Second)
	s.slowSpell(4, time.Second)
	s.run(time.Second)
	s.run(500 * ms)
	openbug.Shows(t, !s.service.Stats().Overloaded && emergency.longest > 100*ms, "a second after the spell, emergency calls had %v", emergency)
}
