package frontend

import (
	"strings"
	"testing"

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
