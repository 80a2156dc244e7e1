//go:build full

package client_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/store/writeid"
)

var cellNames = []string{"c1", "c2", "c3"}

// A randomWrite is one for the model of model_test.go.
type randomWrite struct {
	kind, key, owner string
	value            []byte
	fence            int64
	ttl              time.Duration
	options          []client.Option
	claims           string  // an alias
	failures         []error // that its conditions call for
}

var collectable = []string{"create", "create", "update", "handover", "patch", "touch", "delete"}

func ttlOf(hours int) time.Duration { return cmp.Or(time.Duration(hours)*time.Hour, client.Forever) }

// newWrite chooses a write's arguments, and gives next the effect that it has if it succeeds.
func (m *model) newWrite(kind, key string, withAliases bool, next records) *randomWrite {
	w := &randomWrite{kind: kind, key: key, owner: m.owner(), value: fmt.Append(nil, m.random.IntN(1000))}
	m.history = append(m.history, fmt.Sprintf("%s %s, which was %+v:", kind, key, next[key]))
	m.addConditions(w, next[key])
	r := cmp.Or(next[key], &record{tags: map[string][]string{}})
	next[key] = r
	switch kind {
	case "create", "handover":
		r.owner, r.value = w.owner, string(w.value)
	case "update":
		r.value = string(w.value)
	case "put":
		r.value, r.hours, r.tags = string(w.value), 0, map[string][]string{}
	case "patch":
		to := []byte(r.value + string(w.value))
		w.options = append(w.options, pick(m, client.Append(w.value), client.Splice(len(r.value), 0, w.value), client.Diff([]byte(r.value), to)))
		r.value = string(to)
	case "touch":
		r.hours = m.random.IntN(3)
		w.ttl = ttlOf(r.hours)
		return w
	case "schedule":
		m.addTimer(w, r)
		return w
	case "delete", "remove":
		delete(next, key)
		return w
	}
	for _, add := range []func(*randomWrite, *record){m.addTTL, m.addTag, m.addLookup, m.addTimer} {
		if m.oneIn(2) {
			add(w, r)
		}
	}
	if withAliases && m.oneIn(2) {
		m.addAlias(w, r)
	}
	m.history[len(m.history)-1] += fmt.Sprintf(" to be %+v", *r)
	return w
}

func (m *model) addConditions(w *randomWrite, old *record) {
	failsIf := func(holds bool, err error) {
		if holds {
			w.failures = append(w.failures, err)
		}
	}
	was, unfenced := cmp.Or(old, &record{}), w.kind == "put" || w.kind == "remove"
	w.fence = pick(m, 1, 0, 0, 0, 0, 0, int64(0)) + max(was.Fence, 1)
	failsIf(old == nil && w.kind != "create" && w.kind != "put", client.ErrNotFound)
	failsIf(old != nil && w.kind == "create", client.ErrExists)
	failsIf(old != nil && w.kind != "create" && (unfenced && was.owner != "" || !unfenced && w.fence != was.Fence), client.ErrFenced)
	failsIf(was.bequeathed && w.kind == "touch", client.ErrFenced) // which takes no options, and so names no owner
	if was.bequeathed && slices.Contains([]string{"update", "patch", "delete", "schedule"}, w.kind) {
		w.options = append(w.options, client.IfOwner(was.owner))
	}
	switch n := m.random.IntN(6); {
	case n < 2 && w.kind != "create" && w.kind != "touch":
		w.options = append(w.options, client.IfVersion(max(was.Version, 1)+int64(n)))
		failsIf(old == nil, client.ErrNotFound)
		failsIf(old != nil && n == 1, client.ErrConflict)
	case n == 2 && w.kind == "put":
		w.options = append(w.options, client.IfAbsent())
		failsIf(old != nil, client.ErrExists)
	case n == 3 && w.kind == "put":
		w.options = append(w.options, client.IfPresent())
		failsIf(old == nil, client.ErrNotFound)
	}
}

// removes chooses whether a write is to take a label away.
func (m *model) removes(w *randomWrite) bool { return w.kind != "create" && m.oneIn(3) }

func (m *model) addTTL(w *randomWrite, r *record) {
	r.hours = m.random.IntN(3)
	w.options = append(w.options, client.TTL(ttlOf(r.hours)))
}

func (m *model) addTag(w *randomWrite, r *record) {
	if name := pick(m, "cell", "supi"); m.removes(w) {
		w.options = append(w.options, client.Untag(name))
		delete(r.tags, name)
		return
	}
	switch cell := pick(m, cellNames...); m.random.IntN(3) {
	case 0:
		w.options, r.tags["cell"] = append(w.options, client.Tag("cell", cell)), []string{cell}
	case 1:
		w.options, r.tags["cell"] = append(w.options, client.Tags("cell", cellNames[1:]...)), cellNames[1:]
	case 2:
		w.options, r.tags["cell"] = append(w.options, client.AddTag("cell", cell)), plus(r.tags["cell"], cell)
	}
}

func (m *model) addLookup(w *randomWrite, r *record) {
	supi := m.supi()
	w.options, r.tags["supi"] = append(w.options, client.LookupTag("supi", supi)), plus(r.tags["supi"], supi)
}

func (m *model) addTimer(w *randomWrite, r *record) {
	if name := pick(m, "idle", "report"); m.removes(w) {
		w.options, r.timers = append(w.options, client.CancelTimer(name)), minus(r.timers, name)
	} else {
		w.options, r.timers = append(w.options, client.SetTimer(client.Timer{Name: name, After: time.Hour})), plus(r.timers, name)
	}
}

func (m *model) addAlias(w *randomWrite, r *record) {
	alias := m.alias()
	if m.removes(w) {
		w.options, r.aliases = append(w.options, client.Unalias(alias)), minus(r.aliases, alias)
		return
	}
	option := client.Alias(alias)
	if m.oneIn(3) && len(m.records.carriersOf(alias)) == 0 {
		option = must(m.client.Reserve(m.t.Context(), w.key, alias))
	}
	w.options, w.claims, r.aliases = append(w.options, option), alias, plus(r.aliases, alias)
}

func (w *randomWrite) failuresIn(next records) []error {
	if len(next.carriersOf(w.claims)) > 1 {
		return append(w.failures, client.ErrAliasTaken)
	}
	return w.failures
}

// settle checks a write's outcome, and takes its effect from next.
func (m *model) settle(w *randomWrite, next records, stamp client.Stamp, err error) {
	m.t.Helper()
	m.expect(err, w.failuresIn(next)...)
	old, r := m.records[w.key], next[w.key]
	switch {
	case err != nil:
		return
	case old == nil:
		m.created = append(m.created, client.Info{Key: w.key, Stamp: stamp})
	case stamp.Version <= old.Version, r != nil && (stamp.Fence != old.Fence) != (w.kind == "handover"):
		m.fail("the stamp %v follows %v", stamp, old.Stamp)
	}
	if delete(m.records, w.key); r != nil {
		r.Stamp, m.records[w.key] = stamp, r
	}
}

// mayLoseReplyTo has the connection break after some commands of this kind.
func (m *model) mayLoseReplyTo(kind string) {
	m.stage.play(pick(m, "session."+kind, "alias.reserve", "", ""), lostReply)
}

func (m *model) writeDirectly() {
	next := m.records.clone()
	w := m.newWrite(pick(m, slices.Concat(collectable, []string{"put", "put", "put", "remove", "schedule"})...), m.keys()[0], true, next)
	hasID := m.oneIn(2) && slices.Contains([]string{"put", "remove", "delete", "schedule"}, w.kind)
	if hasID {
		w.options = append(w.options, client.ID(writeid.New()))
	}
	m.mayLoseReplyTo(w.kind)
	stamp, err := m.perform(w)
	if hasID {
		again, errAgain := m.perform(w)
		m.expect(errAgain, w.failuresIn(next)...)
		m.same("the repeat", again, stamp)
	}
	m.settle(w, next, stamp, err)
}

func (m *model) perform(w *randomWrite) (stamp client.Stamp, err error) {
	switch ctx, s := m.t.Context(), m.store; w.kind {
	case "create":
		return s.Create(ctx, w.key, w.owner, w.value, w.options...)
	case "update":
		return s.Update(ctx, w.key, w.fence, w.value, w.options...)
	case "handover":
		return s.HandoverWith(ctx, w.key, w.fence, w.owner, w.value, w.options...)
	case "patch":
		return s.Patch(ctx, w.key, w.fence, w.options...)
	case "touch":
		return s.Touch(ctx, w.key, w.fence, w.ttl)
	case "delete":
		return s.Delete(ctx, w.key, w.fence, w.options...)
	case "schedule":
		return s.Schedule(ctx, w.key, w.fence, w.options...)
	case "remove":
		stamp.Version, err = s.Remove(ctx, w.key, w.options...)
	case "put":
		var created bool
		if stamp.Version, created, err = s.Put(ctx, w.key, w.value, w.options...); err == nil {
			m.same("Put", created, m.records[w.key] == nil)
			stamp.Fence = must(s.Get(ctx, w.key)).Fence
		}
	}
	return stamp, err
}

func (m *model) writeInPipeline() {
	ctx, next, p := m.t.Context(), m.records.clone(), m.store.Pipeline()
	w := m.newWrite(pick(m, collectable...), m.keys()[0], true, next)
	m.mayLoseReplyTo(w.kind)
	switch w.kind {
	case "create":
		p.Create(ctx, 0, w.key, w.owner, w.value, w.options...)
	case "update":
		p.Update(ctx, 0, w.key, w.fence, w.value, w.options...)
	case "handover":
		p.HandoverWith(ctx, 0, w.key, w.fence, w.owner, w.value, w.options...)
	case "patch":
		p.Patch(ctx, 0, w.key, w.fence, w.options...)
	case "touch":
		p.Touch(ctx, 0, w.key, w.fence, w.ttl)
	case "delete":
		p.Delete(ctx, 0, w.key, w.fence, w.options...)
	}
	for p.Flush(); p.Pending() > 0; {
		<-p.Ready()
		for o := range p.Outcomes() {
			m.settle(w, next, o.Stamp, o.Err)
		}
	}
}

// A collector is a batch or a transaction.
type collector interface {
	Create(key, owner string, value []byte, options ...client.Option)
	Update(key string, fence int64, value []byte, options ...client.Option)
	HandoverWith(key string, fence int64, owner string, value []byte, options ...client.Option)
	Patch(key string, fence int64, options ...client.Option)
	Touch(key string, fence int64, ttl time.Duration)
	Delete(key string, fence int64, options ...client.Option)
}

func (w *randomWrite) addTo(c collector) *randomWrite {
	switch w.kind {
	case "create":
		c.Create(w.key, w.owner, w.value, w.options...)
	case "update":
		c.Update(w.key, w.fence, w.value, w.options...)
	case "handover":
		c.HandoverWith(w.key, w.fence, w.owner, w.value, w.options...)
	case "patch":
		c.Patch(w.key, w.fence, w.options...)
	case "touch":
		c.Touch(w.key, w.fence, w.ttl)
	case "delete":
		c.Delete(w.key, w.fence, w.options...)
	}
	return w
}

// writeInBatch lets only one write change who has an alias, since they take effect in any order.
func (m *model) writeInBatch() {
	next, batch, keys := m.records.clone(), m.store.Batch(), m.keys()
	writes := []*randomWrite{m.newWrite(pick(m, collectable...), keys[0], true, next).addTo(batch)}
	for _, key := range keys[1:3] {
		writes = append(writes, m.newWrite(pick(m, "update", "handover", "patch", "touch"), key, false, next).addTo(batch))
	}
	m.mayLoseReplyTo(writes[0].kind)
	for i, written := range batch.Send(m.t.Context()) {
		m.settle(writes[i], next, written.Stamp, written.Err)
	}
}

func (m *model) writeInTransaction() {
	next, transaction := m.records.clone(), m.store.Transaction()
	var writes []*randomWrite
	for _, key := range m.keysIn(pick(m, inGroup0, inGroup1))[:2] {
		kind := pick(m, "update", "handover", "patch", "touch", "delete", "delete")
		if next[key] == nil {
			kind = "create"
		}
		writes = append(writes, m.newWrite(kind, key, true, next).addTo(transaction))
	}
	failures := slices.Concat(writes[0].failuresIn(next), writes[1].failuresIn(next))
	if writes[0].claims != "" && writes[0].claims == writes[1].claims {
		failures = []error{client.ErrRejected}
	}
	m.mayLoseReplyTo("atomic")
	stamps, err := transaction.Commit(m.t.Context())
	m.expect(err, failures...)
	for i, stamp := range stamps {
		m.settle(writes[i], next, stamp, nil)
	}
}

func (m *model) modify() {
	next, w := m.records.clone(), &randomWrite{kind: "update", key: m.keys()[0]}
	r := next[w.key]
	if r == nil {
		r, w.failures = &record{tags: map[string][]string{}}, []error{client.ErrNotFound}
	}
	type session = client.Session[[]byte]
	hours, alias, owner, cell, name := m.random.IntN(3), m.alias(), m.owner(), pick(m, cellNames...), pick(m, "cell", "supi")
	edits := slices.DeleteFunc([]func(*session){
		func(s *session) { s.Value, r.value = []byte(cell), cell },
		func(s *session) { s.TTL, r.hours = ttlOf(hours), hours },
		func(s *session) { s.Aliases, r.aliases, w.claims = []string{alias}, []string{alias}, alias },
		func(s *session) { s.Tags["cell"], r.tags["cell"] = cell, plus(s.MoreTags["cell"], cell) },
		func(s *session) { delete(s.Tags, name); delete(r.tags, name) },
		func(s *session) {
			if s.Owner != owner {
				s.Owner, r.owner, w.kind = owner, owner, "handover"
			}
		},
	}, func(func(*session)) bool { return !m.oneIn(3) })
	m.mayLoseReplyTo("update")
	written, err := m.storeFor(w.key).Modify(m.t.Context(), w.key, r.Fence, func(s *session) error {
		for _, edit := range edits {
			edit(s)
		}
		return nil
	})
	m.history = append(m.history, fmt.Sprintf("modify %s from %+v to %+v", w.key, m.records[w.key], r))
	if m.settle(w, next, written.Stamp, err); !errors.Is(err, client.ErrAliasTaken) {
		m.checkSession(w.key, written, err)
	}
}

// storeFor names a session's owner only if that is needed.
func (m *model) storeFor(key string) *client.Store[[]byte] {
	if r := m.records[key]; r != nil && r.bequeathed {
		return m.store.As(r.owner)
	}
	return m.store
}

// passOn gives all of one owner's sessions to the other.
func (m *model) passOn() {
	ctx, from, heir := m.t.Context(), m.owner(), m.owner()
	if from == heir {
		return
	}
	keys := m.records.keysWhere(func(r *record) bool { return r.owner == from })
	m.history = append(m.history, fmt.Sprint("pass on ", keys))
	m.mayLoseReplyTo("handover")
	var taken []client.Info
	oneByOne := m.oneIn(2)
	if oneByOne {
		taken = must(m.store.TakeOver(ctx, client.Filter{Owner: from}, func(client.Info) string { return heir }))
		m.same("TakeOver", len(taken), len(keys))
	} else {
		must(m.client.FenceOwner(ctx, from, client.Fencing{Heirs: []string{heir}}))
		_, err := m.store.Create(ctx, m.prefix+"late", from, nil)
		m.expect(err, client.ErrFenced)
		m.expect(m.client.UnfenceOwner(ctx, from, ""))
	}
	for _, key := range keys {
		next := m.records.clone()
		next[key].owner, next[key].bequeathed = heir, next[key].bequeathed || !oneByOne
		m.settle(&randomWrite{kind: "handover", key: key}, next, must(m.store.Get(ctx, key)).Stamp, nil)
	}
	for _, info := range taken {
		m.checkSession(info.Key, client.Session[[]byte]{Info: info, Value: []byte(m.records[info.Key].value)}, nil)
	}
}

// writeRaw counts up a plain key, which no search of the model's reaches.
func (m *model) writeRaw() {
	ctx, raw, key := m.t.Context(), m.client.Raw(), "plain:"+m.keys()[0]
	increment, was := wordsOn("INCR KEY", key), m.counters[key]
	m.history = append(m.history, "INCR "+key)
	if m.oneIn(2) {
		m.stage.play(pick(m, "once", ""), lostReply)
		m.same("INCR", string(must(raw.Write(ctx, increment))), fmt.Sprintf(":%d\r\n", was+1))
		m.counters[key]++
	} else {
		m.same("two of INCR", string(must(raw.Transact(ctx, [][][]byte{increment, increment}))), fmt.Sprintf("*2\r\n:%d\r\n:%d\r\n", was+1, was+2))
		m.counters[key] += 2
	}
}

// expire has a session time out, and waits for that.
func (m *model) expire() {
	keys := m.records.keysWhere(func(*record) bool { return true })
	if len(keys) == 0 {
		return
	}
	key := pick(m, keys...)
	m.history = append(m.history, "expire "+key)
	stamp, err := m.storeFor(key).Touch(m.t.Context(), key, m.records[key].Fence, time.Millisecond)
	for m.expect(err); err == nil; {
		_, err = m.store.Get(m.t.Context(), key)
	}
	m.expect(err, client.ErrNotFound)
	delete(m.records, key)
	m.expired = append(m.expired, client.Info{Key: key, Stamp: stamp})
}
