package frontend

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/muster/internal/config/users"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

var megabyte = strings.Repeat("v", session.MaxValue)

func checkIdle(t interface{ Errorf(string, ...any) }, c *Conn) {
	s := c.service
	if len(c.bursts) != 0 || c.held != 0 || c.used[inFlight] != 0 || s.total(inFlight) != 0 || s.growth.total.Load() != 0 {
		t.Errorf("an idle connection holds %d bursts, %d bytes of replies, a weight of %d of the %d in all, and growth %v",
			len(c.bursts), c.held, c.used[inFlight], s.total(inFlight), s.growth.total.Load())
	}
}

// However the bytes are split, and whichever requests are refused and in what
// order, the nth reply belongs to the nth command.
func TestRepliesKeepTheirOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, b := newService(1, Config{})
		w := dial(s)
		// Without this, a refusal would be followed only by others.
		input, want := frame("CLIENT", "UNORDERED"), []string{"+OK"}
		for i := range rapid.IntRange(1, 60).Draw(t, "commands") {
			c := rapid.SampledFrom([][2]string{
				{fmt.Sprint("ECHO ", i), fmt.Sprintf(`"%d"`, i)},
				{fmt.Sprint("INCRBY k", i, " ", i), fmt.Sprint(i)},
				{"MGET a {a}b", "[null null]"},
				{"EXISTS a {a}b {a}c", "0"},
				{"GET", "-ERR wrong number of arguments; usage: GET key"},
			}).Draw(t, "command")
			input, want = append(input, frame(strings.Fields(c[0])...)...), append(want, c[1])
		}
		for len(input) > 0 || len(b.waiting) > 0 {
			n := rapid.IntRange(min(1, len(input)), min(80, len(input))).Draw(t, "bytes")
			w.send(input[:n])
			if input = input[n:]; len(b.waiting) == 0 || len(input) > 0 && rapid.IntRange(0, 2).Draw(t, "wait") > 0 {
				continue
			}
			if i := rapid.IntRange(-3, len(b.waiting)-1).Draw(t, "refuse"); i >= 0 {
				b.finish(i, &voter.Refusal{Kind: voter.Down, Reason: "x"})
			} else {
				b.finish(0, nil)
			}
		}
		got := show(w.read())
		if !slices.EqualFunc(got, want, func(got, want string) bool {
			local := want[0] == '"' || want[0] == '-' || want[0] == '+'
			return got == want || !local && got == "-CLUSTERDOWN x"
		}) {
			t.Fatalf("got  %q\nwant %q", got, want)
		}
		checkIdle(t, w.conn)
	})
}

func TestOversizedCommandIsSkippedNotBuffered(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	input := slices.Concat(
		frame("SET", "k", strings.Repeat(megabyte, 5), "EX", "1"),
		frame(slices.Repeat([]string{"MGET"}, resp.MaxWords+1)...),
		frame("SET", "k", megabyte+"v"), frame("SET", "k", megabyte), frame("STRLEN", "k"))
	for piece := range slices.Chunk(input, 9973) {
		if w.send(piece); len(w.in) > resp.MaxFrame {
			t.Fatalf("%d bytes are buffered", len(w.in))
		}
	}
	w.serve(b)
	want := []string{"-" + string(tooBig), "-" + string(tooBig), "-ERR a value must have 0 to 1048576 bytes, not 1048577", "+OK", "1048576"}
	if got := show(w.read()); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestInputWaitsForASlowVoter(t *testing.T) {
	const most = 8 << 10
	const n = 3 * most
	s, b := newService(1, Config{})
	w := dial(s)
	w.send(bytes.Repeat(frame("INCR", "n"), n))
	if !w.paused || b.ops() > most {
		t.Fatalf("paused is %v, with %d ops waiting", w.paused, b.ops())
	}
	w.serve(b)
	if got := show(w.read()); len(got) != n || got[n-1] != fmt.Sprint(n) {
		t.Errorf("%d replies, the last %s", len(got), got[len(got)-1])
	}
}

func TestScansCountAsTheWorkThatTheyAre(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	w.send(bytes.Repeat(frame("SCAN", "0"), 1000))
	if !w.paused || len(b.waiting) == 0 || b.waiting[0].Len() > 10 {
		t.Fatalf("paused is %v, with %d requests waiting", w.paused, len(b.waiting))
	}
	w.serve(b)
	checkIdle(t, w.conn)
}

func TestNoCommandSwellsAFullStoreWithoutEnd(t *testing.T) {
	const limit, sessions = 16 << 10, 200
	long := megabyte[:session.MaxKey]
	for name, swell := range map[string]func(n string) []byte{
		"tags":    func(n string) []byte { return frame("SESSION.UPDATE", n, n, "", "TAG", long, long) },
		"owners":  func(n string) []byte { return frame("SESSION.HANDOVER", n, n, long) },
		"replies": func(n string) []byte { return frame("SESSION.DELETE", "absent", "1", "ID", n) },
	} {
		s, b := newService(1, Config{MaxBytes: limit})
		w := dial(s)
		run := func(command []byte) { w.send(command); w.serve(b) }
		for n := range sessions {
			run(frame("SESSION.CREATE", fmt.Sprint(n+1), "smf", ""))
		}
		for n := range 25 * sessions {
			run(swell(fmt.Sprint(n + 1)))
		}
		w.read()
		run(frame("SESSION.DELETE", fmt.Sprint(sessions), fmt.Sprint(sessions)))
		if reply := show(w.read())[0]; b.StoreBytes() > 3*limit || reply[0] == '-' {
			t.Errorf("%s: the store has %d bytes, and a delete gets %s", name, b.StoreBytes(), reply)
		}
	}
}

func TestClientThatNeverReads(t *testing.T) {
	var log bytes.Buffer
	s, b := newService(1, Config{Log: slog.New(slog.NewTextHandler(&log, nil))})
	w := dial(s)
	w.send(slices.Concat(frame("SET", "k", megabyte), bytes.Repeat(frame("GET", "k"), 500), frame("INCR", "n")))
	w.serve(b)
	w.send(frame("PING"))
	if !w.paused || w.Unsent() > 2*maxUnread+2*session.MaxValue || !strings.Contains(log.String(), "not reading") {
		t.Fatalf("paused is %v, with %d bytes unsent; the log has %q", w.paused, w.Unsent(), &log)
	}
	// Once it reads, every command gets its real reply.
	var got []string
	for w.Unsent() > 0 {
		got = append(got, show(w.read())...)
		w.serve(b)
	}
	if len(got) != 503 || got[500][0] != '"' || got[501] != "1" || got[502] != "+PONG" {
		t.Fatalf("%d replies, ending %.20q", len(got), got[len(got)-3:])
	}
	w.send(frame(append([]string{"MGET"}, slices.Repeat([]string{"k"}, 500)...)...))
	w.serve(b)
	if got := show(w.read()); !slices.Equal(got, []string{"-" + string(resp.ReplyTooBig)}) {
		t.Errorf("after reading: %.200q", got)
	}
	checkIdle(t, w.conn)
}

func TestAClientThatDoesNotReadIsReadAheadWithinHalfTheMemory(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	w.send(slices.Concat(frame("SET", "k", megabyte), bytes.Repeat(frame("GET", "k"), 500)))
	w.serve(b)
	for _, ahead := range []int{0, maxBuffered / 2, maxBuffered / 4} {
		w.ahead = ahead
		w.send(nil)
		if w.closed || w.readsAhead != (ahead < maxBuffered/2) {
			t.Errorf("with %d bytes read ahead, closed is %v and readsAhead is %v", ahead, w.closed, w.readsAhead)
		}
	}
}

func TestClientThatHoldsMostIsDropped(t *testing.T) {
	s, b := newService(1, Config{})
	modest := dial(s)
	modest.send(slices.Concat(frame("SET", "k", megabyte), frame("GET", "k")))
	modest.serve(b)
	for range maxBuffered/maxUnread + 1 {
		w := dial(s)
		w.send(bytes.Repeat(frame("GET", "k"), 40))
		if w.serve(b); s.total(memory) > maxBuffered {
			t.Fatalf("%d bytes are buffered", s.total(memory))
		}
	}
	if stats := s.Stats(); stats.Evictions == 0 || modest.aborted {
		t.Errorf("%d evictions; the modest client's: %v", stats.Evictions, modest.aborted)
	}
}

func TestUnauthenticatedClientGetsLittle(t *testing.T) {
	s, _ := newService(1, Config{NeedPassword: true})
	for name, input := range map[string][]byte{
		"big frame":    frame("SET", "k", megabyte)[:100],
		"long line":    bytes.Repeat([]byte("x"), maxFrameBeforeAuth),
		"blank lines":  bytes.Repeat([]byte("\n"), 1000),
		"empty arrays": bytes.Repeat([]byte("*0\r\n"), 1000),
		"guessing":     bytes.Repeat(frame("AUTH", "guess"), 1000),
	} {
		w := dial(s)
		if w.send(input); !w.closed || len(show(w.out)) > maxCommandsBeforeAuth+1 {
			t.Errorf("%s: closed is %v, after %d replies", name, w.closed, len(show(w.out)))
		}
	}
}

func TestUnauthenticatedClientsAreFewAndTheOldestGoes(t *testing.T) {
	s, _ := newService(1, withPassword("right"))
	known, oldest := dial(s), dial(s)
	known.send(frame("AUTH", "right"))
	for range maxUnauthenticated {
		dial(s)
	}
	if known.closed || !oldest.closed || s.Len() != maxUnauthenticated+1 {
		t.Errorf("%d are open; closed is %v for a known client and %v for the oldest without a password", s.Len(), known.closed, oldest.closed)
	}
}

func TestHalfClosedClientGetsItsReplies(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	w.send(frame("INCR", "n"))
	if w.conn.Ended(); w.closed {
		t.Fatal("closed before the reply")
	}
	if w.serve(b); !w.closed || string(w.out) != ":1\r\n" {
		t.Errorf("closed is %v, after %q", w.closed, w.out)
	}
}

func TestVanishedClientLeavesNothingBehind(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	for range 3 {
		w.send(slices.Concat(frame("INCR", "n"), frame("PING")))
	}
	b.finish(1, &voter.Refusal{Kind: voter.TryAgain})
	w.conn.Closed(nil)
	w.serve(b)
	checkIdle(t, w.conn)
	if len(w.out) != 0 || s.total(memory) != 0 || s.Stats().Connections != 0 {
		t.Errorf("output %q, %d bytes buffered, %+v", w.out, s.total(memory), s.Stats())
	}
}

// steadyLoad returns a function that pushes n updates, each with a new ID, and
// 2n reads through a connection. The session is in cache, so this is the work
// of the protocol and the state machine, with no waiting for memory.
func steadyLoad(name string, n int) func() {
	const key, id = "imsi-001010000000001", "1900000000000-01234567"
	table := users.NewTable(users.List{Users: []users.User{user("smf", "write", "ip:", "teid:", "imsi-")}})
	s, b := newService(1, Config{Users: func() *users.Table { return table }})
	b.store.BeginDatingIDs()
	s.cfg.Wall = func() time.Time { return time.UnixMilli(1900000000000).Add(b.store.Now()) }
	w, value := dial(s), strings.Repeat("v", 1024)
	w.send(frame("AUTH", name, name))
	w.send(frame("SESSION.CREATE", key, "smf-1", value))
	three := slices.Concat(frame("session.update", key, "1", value, "TTL", "60000", "ID", id), frame("session.get", key), frame("session.get", key))
	input, idAt, serial := bytes.Repeat(three, n), bytes.Index(three, []byte(id)), uint64(0)
	return func() {
		birth := strconv.AppendInt(input[idAt:idAt], s.cfg.Wall().UnixMilli(), 10)
		for i := range n {
			serial++
			next := input[i*len(three)+idAt:]
			binary.BigEndian.PutUint64(next[copy(next, birth)+len("-"):], serial)
		}
		b.store.Advance(b.store.Now() + time.Second)
		w.conn.Received(input)
		w.serve(b)
		w.out = w.out[:0]
	}
}

func BenchmarkSteadyLoad(b *testing.B) { benchmarkSteadyLoad(b, users.Default) }

func BenchmarkSteadyLoadWithPrefixes(b *testing.B) { benchmarkSteadyLoad(b, "smf") }

func benchmarkSteadyLoad(b *testing.B, name string) {
	const updates = 16
	load := steadyLoad(name, updates)
	b.ReportAllocs()
	for b.Loop() {
		load()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*3*updates), "ns/command")
}

func TestNothingIsAllocatedPerCommand(t *testing.T) {
	useMode(t, atHome)
	info, _ := debug.ReadBuildInfo()
	race := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	for _, user := range []string{users.Default, "smf"} {
		load := steadyLoad(user, 100)
		for range 300 { // seconds, until replies are forgotten as fast as they come
			load()
		}
		allocs := testing.AllocsPerRun(1000, load)
		// The race detector makes sync.Pool drop a quarter of the bursts, at random. So take a run in which it kept them.
		for i := 0; race && i < 200 && allocs > 0; i++ {
			allocs = min(allocs, testing.AllocsPerRun(1, load))
		}
		if allocs > 0 { // remembered replies take a chunk for each 256, which rounds down to none
			t.Errorf("%v allocations for 300 commands of the user %s", allocs, user)
		}
	}
}

// Any bytes must earn well-formed replies, and the same ones however they are split.
func FuzzConn(f *testing.F) {
	for name, cmd := range commandsByName() {
		f.Add(slices.Concat(frame("SET", "1", "1"), frame(append([]string{name}, slices.Repeat([]string{"1"}, max(cmd.Arity, -cmd.Arity)-1)...)...)), uint8(3))
		f.Add([]byte(name+" "+strings.NewReplacer("[", "", "]", "", ".", "").Replace(cmd.Usage)+"\r\n"), uint8(0))
	}
	f.Add([]byte("HELLO 3\nCLUSTER SHARDS\n*2\r\n$3\r\nGET\r\n$99999999\r\nxx"), uint8(1))
	f.Fuzz(func(t *testing.T, input []byte, size uint8) {
		if bytes.Contains(bytes.ToUpper(input), []byte("INFO")) {
			t.Skip("INFO shows a size that depends on when the voter ran")
		}
		play := func(size int) []string {
			s, b := newService(2, Config{})
			w := dial(s)
			for piece := range slices.Chunk(input, size) {
				w.send(piece)
			}
			w.serve(b)
			checkIdle(t, w.conn)
			return show(w.out)
		}
		if whole, split := play(len(input)+1), play(int(size)+1); !slices.Equal(whole, split) {
			t.Errorf("whole: %q\nsplit: %q", whole, split)
		}
	})
}
