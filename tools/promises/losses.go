package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/client"
)

// A Loss is a fault beyond the limits, which took some groups' saved writes, from its start until it had been mended.
// It excuses only the keys of those groups that were in use by then, and only if a plan of recover listed a loss.
type Loss struct {
	From, To float64
	Groups   []int
	// Unplanned marks the limit of docs/limits.md in which the witnesses go back too, so that no recover is needed.
	Unplanned bool
}

// A Plan of recover gave up a group's writes after an entry. A zero entry stands for all of them.
type Plan struct {
	Group       int
	Term, Index int64
}

var (
	planHeading = regexp.MustCompile(`(?m)^(Group|Witness) (\d+) would`)
	listedLoss  = regexp.MustCompile(`Could be lost: (?:any write after entry (\d+) of term (\d+)|(nothing))?`)
)

func plansIn(out string) (plans []Plan) {
	bodies := planHeading.Split(out, -1)[1:]
	for i, heading := range planHeading.FindAllStringSubmatch(out, -1) {
		if loss := listedLoss.FindStringSubmatch(bodies[i]); heading[1] == "Group" && loss != nil && loss[3] == "" {
			plans = append(plans, Plan{int(atoi(heading[2])), atoi(loss[2]), atoi(loss[1])})
		}
	}
	return plans
}

// listed reports whether a plan may have given up a write that is at or before an entry.
func (r *Record) listed(group int, term, index int64) bool {
	return slices.ContainsFunc(r.Plans, func(kept Plan) bool {
		return kept.Group == group && cmp.Or(cmp.Compare(term, kept.Term), cmp.Compare(index, kept.Index)) > 0
	})
}

func (r *Record) recoveredDuring(from, to float64) bool {
	return slices.ContainsFunc(r.Orders, func(o Order) bool { return o.recovers() && o.during(from, to) })
}

// losing is the loss that the scenario has begun on purpose. It lets the clients that judge their own replies hold back.
var losing atomic.Pointer[Loss]

func beginLoss(groups []int) { losing.Store(&Loss{From: now(), To: math.MaxFloat32, Groups: groups}) }

func lossHasBegun() bool { return rec.Lossy || losing.Load() != nil }

// mayHaveLost reports whether a loss may cover what was written to a key at some time.
func mayHaveLost(key string, at float64) bool {
	l := losing.Load()
	return l != nil && at <= l.To && (l.Groups == nil || slices.Contains(l.Groups, rec.firstOwner(key)))
}

// lossOf returns the loss that may have taken some of a key's writes, or nil. An alias is also lost with a session that carried it.
func (v *verdict) lossOf(ops []*Op) *Loss {
	for i, l := range v.Losses {
		hit := func(key string) bool {
			g := v.firstOwner(key)
			return slices.Contains(l.Groups, g) && (l.Unplanned || v.listed(g, math.MaxInt64, 0))
		}
		carried := func(o *Op) bool { return strings.HasPrefix(o.Key, "ip:") && o.Value != "" && hit(o.Value) }
		if ops[0].From <= l.To && (hit(ops[0].Key) || slices.ContainsFunc(ops, carried)) {
			return &v.Losses[i]
		}
	}
	return nil
}

// hasLostConsumers reports whether a key's group has lost everything, and so its consumers too.
func (v *verdict) hasLostConsumers(key string) bool {
	return len(v.Losses) > 0 && v.listed(v.firstOwner(key), 0, 1)
}

// judgeAround judges the parts of a key's history that a loss cannot excuse: all until it began, and what can be known after it.
func (v *verdict) judgeAround(l *Loss, ops []*Op) {
	v.excused["keys that were judged only before and after a loss"]++
	inDoubt := func(o Op) *Op {
		if o.mayBeLost = true; o.Outcome != "refused" {
			o.Outcome, o.Pipe = "unknown", 0
		}
		return &o
	}
	var before, after []*Op
	for _, o := range ops {
		if o.To < l.From {
			before = append(before, o)
		} else if o.From < l.From && !o.isRead() {
			before = append(before, inDoubt(*o))
		}
		if o.From > l.To {
			after = append(after, o)
		} else if !o.isRead() {
			after = append(after, inDoubt(*o))
		}
	}
	v.judgeKey(before)
	if ops[0].Model == "log" {
		v.judgeKey(after)
		return
	}
	v.judgeRefusedValues(ops)
	if ops[0].Model == "session" {
		v.judgeSessionAfter(l, ops)
	}
}

// judgeSessionAfter requires that versions and fences go on growing through a loss, and judges the session from its first create after that.
func (v *verdict) judgeSessionAfter(l *Loss, ops []*Op) {
	var first *Op
	for _, o := range ops {
		if o.Outcome != "ok" || o.isRead() || o.To < l.From {
			continue
		}
		v.rule(p(37), !slices.ContainsFunc(ops, func(old *Op) bool {
			return old.To < o.From && (old.GotVersion >= o.GotVersion || (o.Verb == "create" || o.Verb == "handover") && old.GotFence >= o.GotFence)
		}), "%v has a version or a fence that was used before", o)
		if o.Verb == "create" && o.From > l.To && (first == nil || o.GotVersion < first.GotVersion) {
			first = o
		}
	}
	if first != nil && !l.Unplanned { // after that limit the IDs of lost writes count as new
		v.judgeKey(those(ops, func(o *Op) bool {
			return o.From > first.To || o.Outcome == "unknown" || o.Outcome == "ok" && o.GotVersion >= first.GotVersion
		}))
	}
}

// A Marker is a key that was written once. The entry is where its group's log ended just afterwards, or zero if the group did not say.
type Marker struct {
	Key         string
	Sent        float64
	Term, Index int64
	Kept        bool
}

// writeMarkers saves a stream of them in each group. The function that it returns reads them back.
func writeMarkers() (read func()) {
	var markers []Marker
	for g := range w.groups {
		c := newCaller("app")
		every(0.05, func() {
			m := Marker{Key: keyIn(g, "marker"), Sent: now()}
			if r, _ := c.attempt(m.Key, now()+resend, []string{"SET", m.Key, "value"}); r[0] != "OK" {
				return
			}
			r, _ := c.attempt(m.Key, now()+resend, []string{"SESSION.POSITION", "0:1-0000000000000000-1-1", fmt.Sprint(hashSlot(m.Key)), "WITHPOSITION"})
			if parts := strings.Split(text(item(r[0], 1)), "-"); len(parts) == 4 {
				m.Term, m.Index = atoi(parts[2]), atoi(parts[3])
			}
			add(&markers, m)
		})
	}
	return func() {
		if !slices.ContainsFunc(markers, func(m Marker) bool { return m.Index != 0 }) {
			panic("no marker has an entry, so none can be compared with a plan")
		}
		spread(len(markers), func(c *caller, i int) {
			m := markers[i]
			m.Kept = c.insist(patience, m.Key, "GET", m.Key) == "value"
			add(&rec.Markers, m)
		})
	}
}

// judgeMarkers requires each that was sent after the last recover, and each whose entry no plan has listed.
func (v *verdict) judgeMarkers() {
	if slices.ContainsFunc(v.Losses, func(l Loss) bool { return l.Unplanned }) {
		return
	}
	for _, m := range v.Markers {
		if !v.recoveredDuring(m.Sent, math.MaxFloat32) {
			v.rule(p(1, 27), m.Kept, "%+v is gone, though no recover followed it", m)
		} else if m.Index != 0 && !v.Moving && !v.listed(v.firstOwner(m.Key), m.Term, m.Index) { // after a move, it may be another log's entry
			v.rule(p(1, 28), m.Kept, "%+v is gone, though no plan listed it", m)
		}
	}
}

// A Silence is a Go client's one session, which it saved and then read after it had long made no call.
type Silence struct {
	Key   string
	Saved float64
	// Excused is set if the scenario had lost that group's writes on purpose, and Told if the client had got ErrLost.
	Gone, Told, Excused bool
}

func (v *verdict) judgeSilences() {
	for _, s := range v.Silences {
		v.rule(p(69), !s.Gone || s.Told, "%+v was gone, and its silent client had not been told", s)
		v.rule(p(1), !s.Gone || s.Excused, "%+v was gone", s)
	}
}

var (
	silentClients sync.WaitGroup
	lastCall      = make(chan struct{})
)

// addSilentClients keeps starting them. Half read within a minute, and all do so at the end, after any restore.
// Another client counts upwards, and may read less than it has saved only after ErrLost.
func addSilentClients() {
	every(2, func() {
		c, err := tryToDial(client.Options{})
		if err != nil {
			return
		}
		ctx, cancel := patiently()
		defer cancel()
		s := Silence{Key: keyIn(rand.N(w.groups), "silent"), Saved: now()}
		if _, err := client.Bytes(c).Create(ctx, s.Key, "owner", nil); err != nil {
			c.Close()
			return
		}
		silentClients.Go(func() {
			defer c.Close()
			if !arrives(lastCall, 60*rand.Float64()) && chance(0.5) {
				s.read(c)
			}
			<-lastCall
			s.read(c)
		})
	})
	for g := range min(w.groups, 2) {
		every(0.02, countAndRead(keyIn(g, "count")))
	}
}

func (s *Silence) read(c *client.Client) {
	await(patience, func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		o := Op{Key: s.Key, Verb: "get", From: now()}
		_, err := client.Bytes(c).Get(ctx, s.Key)
		o.translate(ctx, "", err)
		if s.Told, s.Gone = s.Told || errors.Is(err, client.ErrLost), errors.Is(err, client.ErrNotFound); err != nil && !s.Gone {
			return false
		}
		s.Excused = mayHaveLost(s.Key, s.Saved)
		add(&rec.Silences, *s)
		return true
	})
}

func countAndRead(key string) (step func()) {
	store, saved, told := client.Bytes(dial(client.Options{})), int64(0), false
	return func() {
		ctx, cancel := briefly()
		defer cancel()
		read := Op{Key: key, Verb: "get", From: now()}
		s, err := store.Get(ctx, key)
		read.translate(ctx, "", err)
		if err == nil || errors.Is(err, client.ErrNotFound) {
			n := atoi(string(s.Value))
			if n < saved {
				add(&rec.Silences, Silence{Key: key, Saved: now(), Gone: true, Told: told, Excused: mayHaveLost(key, -1)})
			}
			saved, told = min(saved, n), false
			write := Op{Key: key, Verb: "put", From: now()}
			_, _, err = store.Put(ctx, key, fmt.Append(nil, n+1), map[bool]client.Option{true: client.IfAbsent(), false: client.IfVersion(s.Version)}[err != nil])
			if write.translate(ctx, "", err); err == nil {
				saved = n + 1
			}
		}
		told = told || errors.Is(err, client.ErrLost)
	}
}

func hearSilentClients() { close(lastCall); silentClients.Wait() }
