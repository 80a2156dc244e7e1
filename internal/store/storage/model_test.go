package storage_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/store/storage"
)

var identity = storage.Identity{Fleet: "test", Group: 7, Slot: 2}

// open returns a directory whose files are small enough that every test has several.
func open(fs storage.FS, path string, seed uint64) *storage.Dir {
	return openAs(fs, path, identity, seed)
}

func openAs(fs storage.FS, path string, id storage.Identity, seed uint64) *storage.Dir {
	var key [32]byte
	copy(key[:], fmt.Sprint(seed))
	d := storage.Open(fs, path, id, rand.NewChaCha8(key))
	d.SegmentBytes, d.AheadBytes, d.StepBytes = 200, 1600, 64 // so only some records get zeros after them
	d.StampsEnd, d.CachedBytes = true, int64(seed%2)<<30
	return d
}

var check = require.NoError

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// entries returns the entries from first to last. Every fifth is a change of configuration.
func entries(term, first, last uint64) (list []*raftpb.Entry) {
	for index := first; index <= last; index++ {
		kind := raftpb.EntryNormal
		if index%5 == 0 {
			kind = raftpb.EntryConfChangeV2
		}
		data := fmt.Appendf(nil, "entry %d of term %d", index, term)
		list = append(list, &raftpb.Entry{Term: &term, Index: &index, Type: &kind, Data: data})
	}
	return list
}

// replySegmentsAt returns a window of reply segments that slides along with the log.
func replySegmentsAt(at storage.EntryID) (first, end uint64) {
	return at.Index / 8, at.Index/8 + min(at.Index/4, 2)
}

func replySegment(number uint64) []string {
	return []string{fmt.Sprint("annex ", number), fmt.Sprint("more of annex ", number)}
}

func stateAt(at storage.EntryID) (chunks []string) {
	for number, end := replySegmentsAt(at); number < end; number++ {
		chunks = append(chunks, replySegment(number)...)
	}
	return append(chunks, chunksAt(at)...)
}

func chunksAt(at storage.EntryID) (chunks []string) {
	for i := range at.Index % 4 {
		chunks = append(chunks, fmt.Sprintf("chunk %d of the state at %v", i, at))
	}
	return chunks
}

func snapshot(at storage.EntryID) storage.Snapshot {
	first, end := replySegmentsAt(at)
	s := storage.Snapshot{At: at, Meta: fmt.Append(nil, at), FirstReplySegment: first, Next: give(chunksAt(at))}
	for number := first; number < end; number++ {
		s.ReplySegments = append(s.ReplySegments, give(replySegment(number)))
	}
	return s
}

func give(chunks []string) storage.Chunks {
	return func(buf []byte) []byte {
		if len(chunks) == 0 {
			return nil
		}
		buf, chunks = append(buf[:0], chunks[0]...), chunks[1:]
		return buf
	}
}

// model is the plain version of what a directory holds.
type model struct {
	manifest     string
	term, commit uint64
	hasLog       bool
	base         storage.EntryID
	entries      []*raftpb.Entry
}

func (m model) last() storage.EntryID { return m.at(m.base.Index + uint64(len(m.entries))) }

func (m model) at(index uint64) storage.EntryID {
	if index == m.base.Index {
		return m.base
	}
	return storage.EntryID{Term: m.entries[index-m.base.Index-1].GetTerm(), Index: index}
}

func (m model) with(r storage.Record) model {
	m.term, m.commit = max(m.term, r.Term), max(m.commit, r.Commit)
	if len(r.Entries) > 0 {
		m.entries = slices.Concat(m.entries[:r.Entries[0].GetIndex()-m.base.Index-1], r.Entries)
	}
	return m
}

func (m model) log() string {
	if !m.hasLog {
		return "no log"
	}
	return fmt.Sprintf("base %v, commit %d, entries %s", m.base, m.commit, describe(m.entries))
}

func (m model) String() string { return fmt.Sprintf("term %d, %s", m.term, m.log()) }

func describe(list []*raftpb.Entry) string {
	var text strings.Builder
	for _, e := range list {
		fmt.Fprintf(&text, "[%d %d %d %q]", e.GetTerm(), e.GetIndex(), e.GetType(), e.GetData())
	}
	return text.String()
}

// load reads what ScanLogs found, and checks that ScanLogs and Read agree.
func load(d *storage.Dir, c storage.Contents) (model, error) {
	f := c.Log
	if f == nil {
		return model{term: c.Term}, nil
	}
	m := model{hasLog: true, base: f.Base}
	var chunks []string
	err := d.Read(f,
		func(chunk []byte) error { chunks = append(chunks, string(chunk)); return nil },
		func(r storage.Record) error { m = m.with(r); return nil })
	m.term, m.commit = c.Term, f.Commit
	changes := slices.DeleteFunc(slices.Clone(m.entries), func(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryNormal })
	switch {
	case err != nil:
		return m, err
	case !slices.Equal(chunks, stateAt(f.Base)) || string(f.Meta) != fmt.Sprint(f.Base):
		return m, fmt.Errorf("the snapshot at %v has meta %q and chunks %q", f.Base, f.Meta, chunks)
	case m.last() != f.Last || describe(changes) != describe(f.Changes):
		return m, fmt.Errorf("found %v and changes %s, but read %v", f.Last, describe(f.Changes), m)
	}
	return m, nil
}

// expect checks that the directory is sound and holds one of the wanted states.
func expect(t testing.TB, d *storage.Dir, wanted ...model) {
	t.Helper()
	c, err := d.ScanLogs()
	check(t, err)
	if len(c.Damage) > 0 {
		t.Fatalf("damage: %q", c.Damage)
	}
	got, err := load(d, c)
	check(t, err)
	for _, want := range wanted {
		hasNote := slices.ContainsFunc(c.Manifests, func(manifest []byte) bool { return string(manifest) == want.manifest })
		if got.String() == want.String() && (hasNote || want.manifest == "") {
			return
		}
	}
	t.Fatalf("found manifests %q and\n%v\nwant one of\n%v", c.Manifests, got, wanted)
}

// writer makes random calls, as a series of incarnations would, and keeps the model.
type writer struct {
	dir    *storage.Dir
	own    *storage.Writer
	random *rand.Rand
	// saved is confirmed; tried is what the call in progress would make it.
	saved, tried model
	ownsLog      bool
}

func newWriter(d *storage.Dir, seed uint64) *writer {
	return &writer{dir: d, random: rand.New(rand.NewPCG(seed, 0))}
}

func (w *writer) close() {
	if w.own != nil {
		w.own.Close()
	}
}

func (w *writer) run(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
		w.saved = w.tried
	}
	return nil
}

func (w *writer) runRandom(steps int) error {
	return w.run(slices.Repeat([]func() error{w.step}, steps)...)
}

func (w *writer) step() error {
	switch n := w.random.IntN(20); {
	case w.own == nil || n == 0:
		return w.begin()
	case n == 1:
		return w.amend()
	case n == 2:
		return w.promise()
	case n == 3 || !w.ownsLog:
		return w.reset()
	case n == 4:
		return w.own.Check()
	case n < 8:
		return w.checkpoint()
	case n < 10:
		return w.own.Prune(n == 9)
	}
	return w.append()
}

func (w *writer) begin() (err error) {
	w.close()
	w.tried.manifest, w.ownsLog = fmt.Sprint("note ", w.random.Uint32()), false
	w.own, err = w.dir.Begin([]byte(w.tried.manifest))
	return err
}

func (w *writer) amend() error {
	w.tried.manifest = fmt.Sprint("note ", w.random.Uint32())
	return w.own.ReplaceManifest([]byte(w.tried.manifest))
}

func (w *writer) promise() error {
	w.tried.term++
	return w.own.Append(storage.Record{Term: w.tried.term})
}

func (w *writer) reset() error {
	term := w.saved.term + 1
	at := storage.EntryID{Term: term, Index: w.saved.last().Index + 1}
	r := storage.Record{Term: term, Commit: at.Index, Entries: entries(term, at.Index+1, at.Index+w.random.Uint64N(3))}
	w.tried, w.ownsLog = model{manifest: w.saved.manifest, hasLog: true, base: at}.with(r), true
	return w.own.Reset(snapshot(at), r)
}

func (w *writer) between(low, high uint64) uint64 { return low + w.random.Uint64N(high-low+1) }

func (w *writer) append() error {
	r, first := storage.Record{Term: max(w.saved.term, 1)}, w.saved.last().Index+1
	if w.random.IntN(3) == 0 {
		r.Term, first = r.Term+1, w.between(w.saved.commit+1, first)
	}
	last := w.between(first, first+3)
	r.Entries, r.Commit = entries(r.Term, first, last), w.between(w.saved.commit, last)
	w.tried = w.saved.with(r)
	return w.own.Append(r)
}

func (w *writer) checkpoint() error {
	return w.checkpointAt(w.between(w.saved.base.Index, w.saved.commit))
}

func (w *writer) checkpointAt(index uint64) error {
	m, at := w.saved, w.saved.at(index)
	w.tried.base, w.tried.entries = at, m.entries[at.Index-m.base.Index:]
	return w.own.Checkpoint(snapshot(at))
}

// cycle fills some segments, and then makes them obsolete.
func (w *writer) cycle() error {
	if err := w.run(slices.Repeat([]func() error{w.append}, 8)...); err != nil {
		return err
	}
	return w.checkpointAt(w.saved.commit)
}

// populate leaves one subdirectory with a snapshot and several segments.
func populate(t testing.TB, d *storage.Dir) *writer {
	t.Helper()
	w := newWriter(d, 1)
	t.Cleanup(w.close)
	check(t, w.run(w.begin, w.reset, w.append, w.append, w.checkpoint))
	check(t, w.run(slices.Repeat([]func() error{w.append}, 7)...))
	return w
}

// withZerosAhead leaves an open segment that has room for many more records.
func withZerosAhead(t testing.TB, fs storage.FS) *writer {
	w := populate(t, open(fs, "data", 1))
	w.dir.SegmentBytes, w.dir.AheadBytes = 1<<20, 1<<20
	check(t, w.run(slices.Repeat([]func() error{w.append}, 20)...))
	size := func() int64 { return must(fs.Stat(openSegment(fs, w))).Size }
	for before := size(); size() == before; {
		check(t, w.run(w.append))
	}
	return w
}

func openSegment(fs storage.FS, w *writer) string {
	folder := must(fs.Open(w.own.Path()))
	defer folder.Close()
	names := must(folder.List())
	return w.own.Path() + "/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".open") })]
}
