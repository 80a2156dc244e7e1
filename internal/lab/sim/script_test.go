package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/lab/tier"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// scriptSeeds is how many seeds each script gets. They vary only its timing and its load.
func scriptSeeds() uint64 {
	if tier.Quick() {
		return 1
	}
	return 3
}

// scenario runs a script and then settles the world, so every script ends by
// showing that nothing was lost and that five voters are ready.
func scenario(t *testing.T, script func(w *World)) {
	t.Helper()
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		script(w)
		w.Settle()
	})
}

// variant is a scenario that is one of a test's several.
func variant(t *testing.T, name string, script func(w *World)) {
	t.Run(name, func(t *testing.T) { scenario(t, script) })
}

// serving returns a group under load. a leads.
func serving(w *World) (a, b, c, d, e *Process) {
	a, b, c, d, e = w.Form()
	w.StartLoad(400 * ms)
	w.Run(second)
	return a, b, c, d, e
}

// seated waits until each process holds its slot, knows it, and has pruned its directory.
func seated(w *World, ps ...*Process) {
	for _, p := range ps {
		w.Await(p.String()+" is seated", func() bool { return p.Seated() && p.Is(voter.Serving)() })
	}
	w.Run(50 * ms)
}

// refused waits until p is refused on these grounds, and checks that it is not ready.
func refused(w *World, p *Process, grounds evidence.Grounds) {
	w.Await(p.String()+" is refused: "+string(grounds), func() bool { return p.Status().Grounds == grounds })
	w.Require("it is not ready, and says what to run", !p.Ready() && strings.HasPrefix(p.Status().Advice, "muster replace"))
}

// latched waits until p needs an operator on this evidence, and checks that time does not change that.
func latched(w *World, p *Process, evidence string) {
	w.Await(p.String()+" latches with: "+evidence, func() bool {
		return p.Is(voter.RecoveryRequired)() && strings.Contains(strings.Join(p.Status().Evidence, "\n"), evidence)
	})
	w.Throughout(15*second, "the latch holds", p.Is(voter.RecoveryRequired))
	w.Require("it is not ready, and refuses requests", !p.Ready() && ask(w, p, get("k0")).Refusal.Kind == voter.Down)
}

// noRollCall runs for a while, in which nobody may promise.
func noRollCall(w *World, d time.Duration) {
	before := w.Count("roll call: promise made")
	w.Throughout(d, "nobody promises", func() bool { return w.Count("roll call: promise made") == before })
}

// recoverGroup is muster recover, repeated until a new era is in effect.
func recoverGroup(w *World, p *Process) {
	era := w.Roster().Era
	w.Await("recover begins an era", func() bool {
		w.Order(orders.Recover, p)
		return w.Within(3*second, func() bool { return w.Roster().Era != era })
	})
}

func kill(ps ...*Process)   { each(ps, (*Process).Kill) }
func pause(ps ...*Process)  { each(ps, (*Process).Pause) }
func resume(ps ...*Process) { each(ps, (*Process).Resume) }

func each(ps []*Process, do func(*Process)) {
	for _, p := range ps {
		do(p)
	}
}

// restart restarts processes at one instant, and updates the variables that name them.
func restart(ps ...**Process) {
	for _, p := range ps {
		*p = (*p).Restart()
	}
}

// supersede returns a copy of p's directory that a restart has superseded.
func supersede(w *World, p **Process) *Directory {
	old := (*p).Dir.Copy()
	restart(p)
	seated(w, *p)
	return old
}

// damage rots the middle of a directory's snapshot.
func damage(d *Directory) *Directory {
	file := fileEndingIn(d, ".snapshot")
	d.Rot(file, len(d.Read(file))/2)
	return d
}

// fileEndingIn returns the newest such file of a directory that has one subdirectory.
func fileEndingIn(d *Directory, suffix string) string {
	files := d.Files()
	slices.Reverse(files)
	return files[slices.IndexFunc(files, func(f string) bool { return strings.HasSuffix(f, suffix) })]
}

// unchanged returns a condition: that every file which is in d now still has its bytes.
func unchanged(d *Directory) func() bool {
	files, was := d.Files(), map[string][]byte{}
	for _, f := range files {
		was[f] = d.Read(f)
	}
	return func() bool {
		return !slices.ContainsFunc(files, func(f string) bool { return !bytes.Equal(d.Read(f), was[f]) })
	}
}

// is reports whether a packet holds a B.
func is[B any](p Packet) bool {
	_, ok := p.Body.(*B)
	return ok
}

// onlyCoordinator keeps every slot but one from surveying the others, and so from calling the roll.
func onlyCoordinator(w *World, slot int) *Trap {
	return w.Catch(func(p Packet) bool { return is[message.Survey](p) && p.From.Slot != slot })
}

// coordinatorOf returns the slot that would call the roll with the term so far above the leader's.
func coordinatorOf(w *World, above uint64) int {
	return int((w.referee.term + above) % roster.DataSlots)
}

// ask sends an op to one process, and waits for whatever it says.
func ask(w *World, p *Process, op session.Op) (reply Reply) {
	done := false
	w.Send(p, &op, time.Minute, func(r Reply) { reply, done = r, true })
	w.Await("there is a reply", func() bool { return done })
	return reply
}

func get(key string) session.Op { return session.Op{Kind: session.Get, Key: []byte(key)} }

func create(w *World, key string) session.Op {
	return session.Op{Kind: session.Create, Key: []byte(key), Owner: []byte("smf"), Value: []byte("v"), ID: w.newID()}
}

// save creates a session, and returns a check that it is still there.
func save(w *World, key string) (kept func()) {
	created := w.Do(create(w, key))
	return func() { w.Require(key+" is still there", w.Do(get(key)).Version == created.Version) }
}

func isTimeoutNow(p Packet) bool { return p.holds(pb.MsgTimeoutNow) }
