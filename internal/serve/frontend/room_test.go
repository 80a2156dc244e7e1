package frontend

import (
	"fmt"
	"testing"
	"time"

	"example.com/muster/internal/store/session"
)

func TestAVoterShortOfMemoryStillReadsAndDeletes(t *testing.T) {
	short := false
	ask, _ := asker(t, Config{MaxBytes: 1 << 20, MemoryShort: func() bool { return short }})
	ask("[1 1]", "SESSION.CREATE", "k", "smf", "v")
	short = true
	ask("-OOM", "SET", "other", "v")
	ask("-OOM", "SESSION.TOUCH", "k", "1", "1000")
	ask(`"v"`, "GET", "k")
	ask("[2 1]", "SESSION.DELETE", "k", "1", "ID", "x")
	short = false
	ask("+OK", "SET", "other", "v")
}

func TestAStoreFarOverALoweredLimitCanBeEmptied(t *testing.T) {
	ask, b := asker(t, Config{MaxBytes: 1 << 10})
	var fill session.Batch
	fill.Add(&session.Op{Kind: session.Create, Key: []byte("k"), Owner: []byte("smf"), Value: []byte(megabyte)})
	b.store.Apply(fill.Writes())
	ask("[2 1]", "SESSION.DELETE", "k", "1", "ID", "x")
}

// Polling an empty feed is all that a consumer does before a mass expiry.
func TestAConsumerThatPollsMissesNothing(t *testing.T) {
	ask, b := asker(t, Config{})
	ask("+OK", "EXPIRED.SUBSCRIBE", "0", "billing")
	for i := range session.MaxFeedBytes/session.MaxValue + 5 {
		ask("+OK", "PSETEX", fmt.Sprint(i), "600000", megabyte)
	}
	for range 10 {
		ask(`["0" 0 []]`, "EXPIRED.READ", "0", "billing")
		b.store.Advance(b.store.Now() + time.Minute)
	}
	ask(`["1" 0 [["0"`, "EXPIRED.READ", "0", "billing")
}

func TestAFullGroupDoesNotHoldUpARepairOfAliases(t *testing.T) {
	ask, b := asker(t, Config{MaxBytes: 1 << 20})
	ask(`"`, "ALIAS.RESERVE", "kept", "k")
	fillTo := func(bytes int64) {
		for b.StoreBytes() < bytes {
			var fill session.Batch
			fill.Add(&session.Op{Kind: session.Create, Key: fmt.Append(nil, b.store.Len()), Owner: []byte("smf"), Value: make([]byte, 4<<10)})
			b.store.Apply(fill.Writes())
		}
	}
	fillTo(1 << 20)
	ask("-OOM", "ALIAS.RESERVE", "kept", "k")
	ask("+OK", "CLIENT", "REPAIR")
	ask(`"`, "ALIAS.RESERVE", "lost", "k")
	ask("-OOM", "SET", "other", "v")
	fillTo(1<<20 + session.Overdraft(1<<20))
	ask(`"`, "ALIAS.RESERVE", "kept", "k")
	ask("-OOM", "ALIAS.RESERVE", "lost too", "k")
}

func TestAUserThatFillsTheStoreLeavesRoomForItsNeighbour(t *testing.T) {
	f := newTenancy(t, true)
	f.setUsers(user("smf", "write", "smf:"), user("amf", "write", "amf:"))
	f.service.cfg.MaxBytes = 32 << 20
	smf, amf := f.logIn("smf"), f.logIn("amf")
	fill := func(w *wire, prefix string) (stored int) {
		for ; ; stored++ {
			w.send(frame("SET", fmt.Sprint(prefix, stored), megabyte[:2000]))
			w.serve(f.backend)
			if reply := string(w.read()); reply[:4] == "-OOM" {
				return stored
			}
		}
	}
	most := fill(smf, "smf:")
	f.expect(amf, "SET amf:a v", "OK")

	f.setUsers(user("smf", "write", "smf:"), user("amf", "read"))
	f.service.RereadUsers()
	f.backend.store.Advance(sampleEvery)
	f.expect(smf, "SET smf:alone v", "OK")

	f.setUsers(user("smf", "write", "smf:"), user("amf", "write", "amf:"))
	f.service.RereadUsers()
	if rest := fill(amf, "amf:"); rest < most/20 || rest > most/10 {
		t.Errorf("one user stored %d sessions, and then the other %d", most, rest)
	}
}

func TestFirstTTLsLeaveAFullStoreRoomForHandovers(t *testing.T) {
	ask, b := asker(t, Config{MaxBytes: 540 << 10})
	ask("[1 1]", "SESSION.CREATE", "k", "smf", "v", "TTL", "1000")
	var fill session.Batch
	fill.Add(&session.Op{Kind: session.Set, Key: []byte("lasting"), Value: []byte(megabyte)})
	b.store.Apply(fill.Writes())
	ask("-OOM", "EXPIRE", "lasting", "100")
	ask("[3 1]", "SESSION.TOUCH", "k", "1", "2000")
	ask("[4 4]", "SESSION.HANDOVER", "k", "1", "amf")
}

func TestOneCommandMayWriteTwoOfTheLargestValues(t *testing.T) {
	ask, _ := asker(t, Config{})
	ask("[[1 1] [2 2]]", "SESSION.ATOMIC", "{a}", "4", "SESSION.CREATE", "{a}1", "smf", megabyte, "4", "SESSION.CREATE", "{a}2", "smf", megabyte)
	ask("+OK", "MSET", "{b}1", megabyte, "{b}2", megabyte)
	ask("-ERR", "HSET", "h", "a", megabyte, "b", megabyte)
	ask("-ERR", "RPUSH", "l", megabyte, megabyte)
	ask("-ERR", "SET", "k", megabyte+"v")
}

func TestPipelinedWritesKeepAFullStoreWithinItsOverdraft(t *testing.T) {
	const limit, sessions = 256 << 10, 1000
	for _, write := range [][]string{{"SESSION.HANDOVER", megabyte[:1000]}, {"SESSION.PATCH", "TAG", "t", megabyte[:1000]}} {
		s, b := newService(1, Config{MaxBytes: limit})
		var fill session.Batch
		for i := range sessions {
			fill.Add(&session.Op{Kind: session.Create, Key: fmt.Append(nil, i), Owner: []byte("smf"), Value: make([]byte, limit/sessions)})
		}
		b.store.Apply(fill.Writes())
		w := dial(s)
		for i := range sessions {
			w.send(frame(append([]string{write[0], fmt.Sprint(i), fmt.Sprint(i + 1)}, write[1:]...)...))
		}
		w.serve(b)
		if over := b.StoreBytes() - limit - session.Overdraft(limit); over < -limit/16 || over > 2<<10 {
			t.Errorf("%s leaves the store %d bytes over its bound", write[0], over)
		}
		if s.growth.overdraft.Load() != 0 {
			t.Errorf("%d bytes still count as in flight", s.growth.overdraft.Load())
		}
	}
}

func TestAUserWithManyConsumersLeavesPlacesForItsNeighbour(t *testing.T) {
	f := newTenancy(t, true)
	f.setUsers(user("smf", "write", "smf:"), user("amf", "write", "amf:"))
	smf, amf := f.logIn("smf"), f.logIn("amf")
	for _, subscribe := range []string{"EXPIRED.SUBSCRIBE 0 ", "EVENTS.SUBSCRIBE 0 "} {
		for i := range 60 {
			f.expect(smf, fmt.Sprint(subscribe, "smf:", i), "OK")
		}
		f.expect(smf, subscribe+"smf:more", "its share")
		f.expect(smf, subscribe+"smf:0", "OK")
		for i := range 4 {
			f.expect(amf, fmt.Sprint(subscribe, "amf:", i), "OK")
		}
	}
}

func TestAVoterShortOfMemoryDoesNotAdviseALargerStore(t *testing.T) {
	ask, _ := asker(t, Config{MaxBytes: 1 << 20, MemoryShort: func() bool { return true }})
	ask("-OOM the leader or its cgroup is short of memory", "SET", "k", "v")
}

func TestAVoterShortOfMemoryLetsNoSessionExpireThatIsBeingRenewed(t *testing.T) {
	short := false
	ask, _ := asker(t, Config{MaxBytes: 1 << 20, MemoryShort: func() bool { return short }})
	ask("[1 1]", "SESSION.CREATE", "k", "smf", "v", "TTL", "1000")
	ask("+OK", "SET", "plain", "v", "EX", "1")
	short = true
	ask("[3 1]", "SESSION.TOUCH", "k", "1", "60000", "ID", "x")
	ask("1", "EXPIRE", "plain", "60")
	ask("1", "EXPIRE", "plain", "90", "GT")
}
