package frontend

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func (f *tenancy) crowd(name string, n int) (wires []*wire) {
	for range n {
		wires = append(wires, f.logIn(name))
	}
	return wires
}

func countClosed(wires []*wire) (n int) {
	for _, w := range wires {
		if w.closed {
			n++
		}
	}
	return n
}

// checkAccounts checks that each total is the sum of its parts. No request may be waiting.
func (f *tenancy) checkAccounts() {
	f.Helper()
	f.service.endTurns(0, 0)
	var all usage
	for name, a := range f.service.accounts {
		var sum usage
		for e := a.conns.Front(); e != nil; e = e.Next() {
			for r, amount := range e.Value.(*Conn).used {
				sum[r] += amount
				all[r] += amount
			}
		}
		if sum != a.used {
			f.Errorf("%q is charged %v, and its connections %v", name, a.used, sum)
		}
	}
	if all != f.service.used {
		f.Errorf("the service counts %v, and its connections %v", f.service.used, all)
	}
}

// Each of the idle user's connections holds less than the honest one does.
func TestMemoryIsTakenBackFromTheUserWhoHoldsMost(t *testing.T) {
	f := newTenancy(t, true)
	f.service.cfg.MaxBuffered = 8 << 20
	smf, idle := f.logIn("smf"), f.crowd("watcher", 1100)
	f.expect(smf, "SET a:big "+megabyte[:64<<10], "OK")
	smf.send(frame("GET", "a:big"))
	smf.serve(f.backend)
	for _, w := range idle {
		w.send(frame("ECHO", megabyte)[:8<<10])
	}
	if smf.closed || countClosed(idle) == 0 || f.service.total(memory) > f.service.cfg.MaxBuffered {
		t.Errorf("closed is %v, with %d idle ones closed and %d bytes held",
			smf.closed, countClosed(idle), f.service.total(memory))
	}
	f.checkAccounts()
}

func TestInputThatWaitsBehindAPauseIsCharged(t *testing.T) {
	f := newTenancy(t, true)
	f.service.cfg.MaxBuffered = 8 << 20
	smf, crowd := f.logIn("smf"), f.crowd("watcher", 100)
	for _, w := range crowd {
		w.conn.Withheld(200 << 10)
	}
	if open := len(crowd) - countClosed(crowd); smf.closed || open*200<<10 > f.service.cfg.MaxBuffered {
		t.Errorf("closed is %v, and %d of the crowd are open", smf.closed, open)
	}
	f.checkAccounts()
}

func TestAUserWhoFillsEveryConnectionMakesWayForOthers(t *testing.T) {
	f := newTenancy(t, true)
	f.service.cfg.MaxClients = 100
	refused := func(name string) {
		t.Helper()
		w := dial(f.service)
		if f.expect(w, "AUTH "+name+" "+name, "^-ERR max number of clients"); !w.closed {
			t.Errorf("%s is still connected", name)
		}
		w.conn.Closed(nil)
	}
	greedy := f.crowd("watcher", 100)
	refused("watcher")
	honest := f.crowd("smf", 50)
	refused("smf")
	refused("watcher")
	if countClosed(honest) > 0 || countClosed(greedy) != 50 || countClosed(greedy[50:]) != 50 {
		t.Errorf("%d and %d connections were closed", countClosed(honest), countClosed(greedy))
	}
	f.checkAccounts()
}

func TestConnectionsThatDoNotLogInCostAFullVotersUsersNothing(t *testing.T) {
	f := newTenancy(t, true)
	f.service.cfg.MaxClients = 10
	known := f.crowd("smf", 10)
	for range 2 * maxBeyondLimit {
		dial(f.service)
	}
	if wake := f.service.endTurns(0, time.Hour); wake != loginGrace || f.service.Len() != 10+maxBeyondLimit {
		t.Errorf("%d are open until %v", f.service.Len(), wake)
	}
	if f.service.endTurns(loginGrace, time.Hour); f.service.Len() != 10 || countClosed(known) > 0 {
		t.Errorf("%d are open, and %d known ones closed", f.service.Len(), countClosed(known))
	}
}

func TestThousandsOfConnectionsGetOneUsersShareOfATurn(t *testing.T) {
	f := newTenancy(t, true)
	s, smf, crowd := f.service, f.logIn("smf"), f.crowd("watcher", 3000)
	clock := &ticking{clocked{backend: f.backend}}
	s.cfg.Backend = clock
	s.endTurns(0, 0)
	for _, w := range crowd {
		w.arrive(frame("COMMAND", "COUNT"))
	}
	smf.arrive(frame("SET", "a:1", "v"))
	s.resumeAll()
	if clock.now > time.Duration(calmTimeBudget) || f.backend.ops() != 1 {
		t.Errorf("the turn took %v, and read %d of another user's writes", clock.now, f.backend.ops())
	}
	for s.endTurns(0, time.Hour) == 0 {
		began := clock.now
		s.resumeAll()
		if clock.now-began > time.Duration(timeBudget) {
			t.Fatalf("a later turn took %v", clock.now-began)
		}
	}
	if slices.ContainsFunc(crowd, func(w *wire) bool { return w.Unsent() == 0 }) {
		t.Error("the loop went to sleep while a connection waited")
	}
	smf.serve(f.backend)
	f.checkAccounts()
}

func TestHundredsOfLightClientsAreReadInOneTurn(t *testing.T) {
	f := newTenancy(t, true)
	crowd := f.crowd("smf", 200)
	f.service.cfg.Backend = &ticking{clocked{backend: f.backend}}
	f.service.endTurns(0, 0)
	for i, w := range crowd {
		w.arrive(frame("GET", "a:1"))
		if w.paused {
			t.Fatalf("client %d has to wait", i)
		}
	}
}

func TestACommandLongerThanATurnDelaysOnlyItsOwnUser(t *testing.T) {
	useMode(t, atHome)
	f := newTenancy(t, true)
	slow, sibling, other := f.logIn("reader"), f.logIn("reader"), f.logIn("smf")
	slow.conn.spend(time.Second)
	sibling.arrive(frame("PING"))
	if other.arrive(frame("PING")); other.paused || !sibling.paused {
		t.Errorf("paused is %v for the same user, and %v for another", sibling.paused, other.paused)
	}
}

func TestOneUsersWorkInFlightLeavesRoomForAnothers(t *testing.T) {
	f := newTenancy(t, true)
	smf := f.logIn("smf")
	for _, w := range f.crowd("reader", 500) {
		w.send(bytes.Repeat(frame("GET", "k"), 200))
	}
	before := f.backend.ops()
	if smf.send(bytes.Repeat(frame("SET", "a:1", megabyte[:1024]), 300)); smf.paused || f.backend.ops() != before+300 {
		t.Errorf("paused is %v, after %d writes", smf.paused, f.backend.ops()-before)
	}
}

func TestUsersTakeTurnsAtCommandsHeavierThanAnyShare(t *testing.T) {
	f := newTenancy(t, true)
	smf, crowd := f.logIn("smf"), f.crowd("reader", 100)
	f.expect(smf, "SET a:big "+megabyte, "OK")
	heavy := frame(strings.Fields("EXISTS" + strings.Repeat(" a:big", 100))...)
	for _, w := range crowd {
		w.send(heavy)
	}
	smf.send(heavy)
	for range 2 {
		f.backend.finish(0, nil)
		smf.send(nil)
	}
	if got := fmt.Sprint(show(smf.out)); got != "[100]" {
		t.Errorf("behind a crowd of another user's, got %s", got)
	}
}
