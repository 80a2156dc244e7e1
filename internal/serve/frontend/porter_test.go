package frontend

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// carried returns a connection that a porter has.
func carried(t *testing.T, w *wire) *wire {
	t.Helper()
	s := w.conn.service
	addPorters(s)
	if s.endTurns(0, 0); !w.conn.service.isPorter() {
		t.Fatal("the connection has stayed at home")
	}
	return w
}

// hold keeps w's thread from its mail until the function that it returns is called.
func (w *wire) hold() (release func()) {
	l := w.conn.service.loop.(*thread)
	l.busy = true
	return func() {
		l.busy = false
		l.Ring(true)
	}
}

func TestNoReplyIsMadeBeforeItsReceipt(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	w.send(frame("INCR", "n"))
	r := b.waiting[0]
	b.store.Run(&r.Batch, r.Client.Answer)
	w.send(frame("PING"))
	early := w.read()
	r.Client.Done(r, &voter.Refusal{Kind: voter.Unknown, Reason: "no witness"})
	s.endTurns(0, 0)
	if got := show(w.read()); len(early) > 0 || len(got) != 2 || !strings.HasPrefix(got[0], "-UNKNOWN") {
		t.Errorf("[receipt] got %q before the receipt, and %q when none came", early, got)
	}
}

func TestTheVoterWithdrawsWhatFollowsARefusalBeforeThePorterHearsOfIt(t *testing.T) {
	useMode(t, byPorter)
	s, b := newService(1, Config{})
	w := carried(t, dial(s))
	w.send(frame("SET", "k", "1"))
	w.send(frame("SET", "k", "2"))
	release := w.hold()
	b.finish(0, &voter.Refusal{Kind: voter.TryAgain})
	w.arrive(frame("SET", "k", "3"))
	if len(b.waiting) != 2 || !b.waiting[0].Withdrawn() || !b.waiting[1].Withdrawn() {
		t.Error("[order] a write could overtake the one that was refused")
	}
	release()
}

// eras has the era that the test sets.
type eras struct {
	slowJudge
	era uint64
}

func (e *eras) Position() history.Position { return history.Position{Era: e.era} }

func TestANewEraServesNothingThatAPorterHasReadForTheOld(t *testing.T) {
	useMode(t, byPorter)
	positions := &eras{era: 1}
	s, b := newService(1, Config{Positions: positions})
	w := carried(t, dial(s))
	w.send(frame("CLIENT", "UNORDERED"))
	release := w.hold()
	positions.era++
	s.EndTurn(0, 0)
	if w.arrive(frame("SET", "k", "v")); len(b.waiting) != 1 || !b.waiting[0].Withdrawn() {
		t.Error("[order] the write is not withdrawn")
	}
	release()
}

func TestAPorterThatHasNotWokenSinceARevocationTakesNoCommand(t *testing.T) {
	useMode(t, byPorter)
	f := newTenancy(t, true)
	w := carried(t, f.logIn("smf"))
	release := w.hold()
	f.setUsers()
	f.service.RereadUsers()
	if w.arrive(frame("SET", "a:1", "v")); f.backend.ops() > 0 || !w.aborted {
		t.Errorf("[revoked] %d writes were passed on, and aborted is %v", f.backend.ops(), w.aborted)
	}
	release()
}

func TestARevocationFindsAConnectionThatIsBetweenThreads(t *testing.T) {
	useMode(t, byPorter)
	f := newTenancy(t, true)
	w := dial(f.service)
	w.arrive(frame("AUTH", "smf", "smf"))
	for _, p := range f.service.porters {
		p.loop.(*thread).busy = true
	}
	f.service.endTurns(0, 0)
	f.setUsers()
	f.service.RereadUsers()
	for _, p := range f.service.porters {
		p.loop.(*thread).busy = false
		p.loop.Ring(true)
	}
	if !w.aborted || f.service.Len() != 0 {
		t.Errorf("[revoked] aborted is %v, and %d connections are open", w.aborted, f.service.Len())
	}
}

func TestAnOldViewRefusesNoWrite(t *testing.T) {
	useMode(t, byPorter)
	cfg := Config{MaxBytes: 1 << 19}
	s, b := newService(1, cfg)
	w := carried(t, dial(s))
	w.ask(b, "SET", "big", megabyte)
	var free session.Batch
	free.Add(&session.Op{Kind: session.Set, Key: []byte("big")})
	b.store.Run(&free, func(*session.Result) {})
	w.arrive(frame("SET", "k", "v"))
	b.finish(0, nil)
	if got := show(w.read()); fmt.Sprint(got) != "[+OK]" {
		t.Errorf("with %d bytes in the store, got %s", b.store.Bytes(), got)
	}
}

type countingLock struct{ visits int }

func (l *countingLock) Lock()   { l.visits++ }
func (l *countingLock) Unlock() {}

func TestOrdinaryCommandsNeverWaitForTheVotersLock(t *testing.T) {
	useMode(t, byPorter)
	s, b := newService(1, Config{MaxBytes: 1 << 30, Positions: &eras{era: 1}})
	b.store.RaiseLevel(session.NewestLevel)
	w := carried(t, dial(s))
	for _, greeting := range []string{"UNORDERED", "GUESSES", "POSITIONS"} {
		w.ask(b, "CLIENT", greeting)
	}
	id, lock := fmt.Sprint(s.cfg.Wall().UnixMilli(), "-1"), new(countingLock)
	s.lock = lock
	for _, line := range []string{
		"CLIENT TERMS auto 0", "ALIAS.RESERVE a k", "ONCE " + id + " SESSION.CREATE k o v", "ALIAS.GET a", "SESSION.GET k", "SESSION.DESCRIBE k ALIAS a",
		"MULTI", "INCR {n}1", "INCR {n}2", "EXEC", "PING", "DEL k", "SET k " + megabyte[:4096], "GET k",
	} {
		w.send(frame(strings.Fields(line)...))
		if w.serve(b); lock.visits > 0 || bytes.Contains(w.read(), []byte("-ERR")) {
			t.Fatalf("%s took the lock %d times, or failed", line, lock.visits)
		}
	}
}

func TestAPorterRefusesNoTransactionForTheSizeOfOtherRecords(t *testing.T) {
	useMode(t, byPorter)
	s, b := newService(1, Config{})
	w := carried(t, dial(s))
	w.ask(b, "SET", "other", megabyte[:modestRecord-100])
	w.ask(b, "MULTI")
	for range 5 {
		w.ask(b, append([]string{"EXISTS"}, slices.Repeat([]string{"k"}, 1000)...)...)
	}
	if got := w.ask(b, "EXEC"); got != "[0 0 0 0 0]" {
		t.Errorf("EXEC got %s", got)
	}
}
