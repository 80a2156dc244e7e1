package frontend

import (
	"strings"
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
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

func TestOpenBugOneLargeRecordMakesEveryReadTakeTheVotersLock(t *testing.T) {
	useMode(t, byPorter)
	s, b := newService(1, Config{MaxBytes: 1 << 30})
	b.store.RaiseLevel(session.NewestLevel)
	w := carried(t, dial(s))
	visitsOfARead := func() int {
		lock := new(countingLock)
		s.lock = lock
		w.ask(b, "GET", "k")
		return lock.visits
	}
	if visits := visitsOfARead(); visits != 0 {
		t.Fatalf("a read of an empty store takes the lock %d times", visits)
	}
	w.ask(b, "SET", "other", megabyte[:2*modestRecord])
	w.ask(b, "DEL", "other")
	openbug.Shows(t, visitsOfARead() > 0, "a read takes the lock, though the store's only large record is gone")
}
