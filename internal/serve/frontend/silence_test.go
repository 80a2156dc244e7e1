package frontend

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/serve/inputage"
	"example.com/muster/internal/store/session"
)

func TestAWriteWithAnIDIsAsOldAsTheSilenceBeforeIt(t *testing.T) {
	lifetime := session.AttemptLifetime(session.DefaultIDWindow)
	write, read := frame("ONCE", "id", "INCR", "n"), frame("GET", "n")
	type step struct {
		after time.Duration
		input []byte
	}
	for name, c := range map[string]struct {
		steps []step
		late  bool
	}{
		"a long silence":     {[]step{{0, read}, {lifetime, write}}, true},
		"from the start":     {[]step{{lifetime, frame("SESSION.DELETE", "k", "1", "ID", "id")}}, true},
		"a transaction":      {[]step{{0, slices.Concat(frame("MULTI"), write)}, {lifetime, frame("EXEC")}}, true},
		"a slow command":     {[]step{{lifetime / 2, write[:9]}, {lifetime / 2, write[9:]}}, true},
		"behind a read":      {[]step{{lifetime, slices.Concat(read, write[:9])}, {0, write[9:]}}, true},
		"short silences":     {[]step{{lifetime - time.Second, read}, {lifetime - time.Second, write}}, false},
		"a stalled pipeline": {[]step{{lifetime / 2, slices.Concat(read, write[:9])}, {lifetime / 2, write[9:]}}, true},
		"just after a PING":  {[]step{{lifetime, frame("PING")}, {200 * time.Millisecond, write}}, true},
		"well after a PING":  {[]step{{lifetime, frame("PING")}, {time.Second, write}}, false},
		"a trickle":          {[]step{{lifetime / 2, slices.Concat(read, read[:9])}, {lifetime / 3, slices.Concat(read[9:], read[:9])}, {lifetime / 3, slices.Concat(read[9:], write)}}, true},
		"a write with no ID": {[]step{{lifetime, frame("INCR", "n")}}, false},
		"a read with an ID":  {[]step{{lifetime, frame("ONCE", "id", "GET", "n")}}, false},
		"its own deadline":   {[]step{{0, frame("CLIENT", "DEADLINE", "999999999")}, {lifetime, write}}, false},
	} {
		s, clock := serviceWithOwnClock()
		w := dial(s)
		for _, step := range c.steps {
			w.serve(clock.backend)
			clock.pass(s, step.after, step.after)
			w.arrive(step.input)
		}
		if notAfter := clock.waiting[0].NotAfter; (notAfter != 0 && notAfter <= clock.now) != c.late {
			t.Errorf("[exactly-once] %s: at %v, the last command may begin until %v", name, clock.now, notAfter)
		}
	}
}

// The client sends a pipeline at once, and reads its replies so slowly that the voter takes minutes over it.
func TestAWriteWithAnIDIsAsOldAsThePipelineBeforeIt(t *testing.T) {
	s, clock := serviceWithOwnClock()
	w, sent := dial(s), clock.now
	for range 30 {
		w.out = make([]byte, maxUnread)
		w.arrive(frame("PING"))
		clock.pass(s, 10*time.Second, 10*time.Second)
		w.out = nil
		s.ResumeWaiting()
		if len(w.out) == 0 {
			t.Fatal("the voter did not go on reading")
		}
	}
	w.arrive(frame("ONCE", "id", "INCR", "n"))
	if notAfter := clock.waiting[0].NotAfter; notAfter == 0 || notAfter > sent+session.AttemptLifetime(session.DefaultIDWindow) {
		t.Errorf("[exactly-once] a write that was sent at %v may begin until %v", sent, notAfter)
	}
}

// A backlog crosses a slow link for five minutes, and every fortieth packet happens to end with a command.
// TLS keeps the part of a command that a packet ends in, so the voter is offered only whole ones.
func TestAWriteWithAnIDIsAsOldAsItsWaitForASlowLink(t *testing.T) {
	const gap = 100 * time.Millisecond
	ping := frame("PING")
	for name, receive := range map[string]func(w *wire, part int){
		"plain": func(w *wire, part int) { w.arrive(bytes.Repeat(ping, 2)[len(w.in) : len(ping)+part]) },
		"TLS":   func(w *wire, part int) { w.arrive(ping); w.conn.HeldByTLS(0, part > 0) },
	} {
		s, clock := serviceWithOwnClock()
		w, sent := dial(s), clock.now
		for packet := range 3000 {
			receive(w, min((packet+1)%40, 5))
			w.read()
			clock.pass(s, gap, gap)
		}
		w.arrive(frame("ONCE", "id", "INCR", "n"))
		if notAfter := clock.waiting[0].NotAfter; notAfter == 0 || notAfter > sent+session.AttemptLifetime(session.DefaultIDWindow) {
			t.Errorf("[exactly-once] %s: a write that was sent at %v may begin until %v", name, sent, notAfter)
		}
	}
}

const packetBytes = 1448

// A link passes a backlog on in pieces of packetBytes. Those are full packets only if the connection's have that size.
type link struct {
	gap     time.Duration
	packets inputage.Packets
}

var (
	// A relay has connections of its own, whose packets say nothing of its backlog.
	slowRelay, fastRelay = link{gap: 100 * time.Millisecond}, link{gap: 40 * time.Millisecond}
	slowLink, fastLink   = link{slowRelay.gap, inputage.Packets{Size: packetBytes}}, link{fastRelay.gap, inputage.Packets{Size: packetBytes}}
)

// lateBy sends a write behind five minutes of equal commands, a packet at a time. It returns by how much that may begin too late.
func (l link) lateBy(command []byte) time.Duration {
	s, clock := serviceWithOwnClock()
	w, sent := dial(s), clock.now
	backlog := append(bytes.Repeat(command, int(5*time.Minute/l.gap)*packetBytes/len(command)), frame("ONCE", "id", "INCR", "n")...)
	for packet := range slices.Chunk(backlog, packetBytes) {
		clock.pass(s, l.gap, l.gap)
		l.packets.Read(len(packet), false)
		w.fullPackets = l.packets.Full()
		w.arrive(packet)
		w.read()
	}
	return clock.waiting[0].NotAfter - sent - session.AttemptLifetime(session.DefaultIDWindow)
}

func echoOf(bytes int) []byte { return frame("ECHO", strings.Repeat("x", bytes)) }

// The lengths of a command and of a packet are multiples of 8, so one packet in 3, 4 or 8 ends with a whole command.
func TestABacklogOfEqualCommandsDoesNotHideItsAge(t *testing.T) {
	for _, echoed := range []int{4, 11, 43} {
		command := echoOf(echoed)
		if late := slowRelay.lateBy(command); late > 0 {
			t.Errorf("[exactly-once] behind commands of %d bytes, a write may begin %v too late", len(command), late)
		}
	}
}

// Each packet is eight commands of 181 bytes.
func TestABacklogWhosePacketsEndWithWholeCommandsDoesNotHideItsAge(t *testing.T) {
	if late := slowLink.lateBy(echoOf(159)); late > 0 {
		t.Errorf("[exactly-once] a write may begin %v too late", late)
	}
}

// The backlog has 10 MiB, and one packet in three ends with a whole command.
func TestALongBacklogOfEqualCommandsInQuickPacketsDoesNotHideItsAge(t *testing.T) {
	if testing.Short() {
		t.Skip("it sends 450,000 commands")
	}
	if late := fastLink.lateBy(echoOf(4)); late > 0 {
		t.Errorf("[exactly-once] a write may begin %v too late", late)
	}
}

// These are the backlogs of the last two tests, in packets that are not full.
func TestOpenBugABacklogThatComesInShortPacketsCanHideItsAge(t *testing.T) {
	if testing.Short() {
		t.Skip("it sends 450,000 commands")
	}
	late := slowRelay.lateBy(echoOf(159))
	openbug.Shows(t, late > 0, "if each packet ends with a whole command, a write may begin %v too late", late)
	late = fastRelay.lateBy(echoOf(4))
	openbug.Shows(t, late > 0, "behind equal commands in quick packets, a write may begin %v too late", late)

	// A link that is cut again and again lets one short packet through each time.
	s, clock := serviceWithOwnClock()
	w, lifetime := dial(s), session.AttemptLifetime(session.DefaultIDWindow)
	for _, packet := range [][]byte{frame("PING"), frame("PING"), frame("PING"), frame("ONCE", "id", "INCR", "n")} {
		clock.pass(s, lifetime-time.Second, lifetime-time.Second)
		w.arrive(packet)
	}
	openbug.Shows(t, clock.waiting[0].NotAfter > clock.now, "after four stalls of 99 s, each after a whole command, a write counts as new")
}

// The client has no backlog: it sends one packet a second, of eight commands, and has their replies before the next.
func TestOpenBugAClientWhoseSendsExactlyFillPacketsIsRefusedItsWrite(t *testing.T) {
	refused := func(fullPacket int) bool {
		s, clock := serviceWithOwnClock()
		w, packets := dial(s), inputage.Packets{Size: fullPacket}
		send := func(input []byte) {
			clock.pass(s, time.Second, time.Second)
			packets.Read(len(input), false)
			w.fullPackets = packets.Full()
			w.arrive(input)
			w.read()
		}
		for range 120 {
			send(bytes.Repeat(echoOf(159), 8))
		}
		send(frame("ONCE", "id", "INCR", "n"))
		return clock.waiting[0].NotAfter <= clock.now
	}
	if refused(packetBytes + 1) {
		t.Fatal("the write is refused though no packet was full")
	}
	openbug.Shows(t, refused(packetBytes), "a new write is too old to begin, and so gets TRYAGAIN")
}
