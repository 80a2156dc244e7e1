package main

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"example.com/muster/client"
)

// These clients make many calls at once, on the other clients' sessions and on their own.

func anyLimit() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), duration(pick(0.15, 1, patience, patience)))
}

// sendBatch makes the writes as one Batch. extra gives each its further options.
func sendBatch(ctx context.Context, c *client.Client, writes []Op, extra func(*Op) []client.Option) {
	batch := client.Bytes(c).Batch()
	for i := range writes {
		o := &writes[i]
		o.Via, o.From, o.Sent = "go", now(), now()
		ttl, options := o.options()
		options = append(options, extra(o)...)
		switch value := []byte(padded(o.Value)); {
		case o.Verb == "create":
			batch.Create(o.Key, o.Owner, value, options...)
		case o.Verb == "update":
			batch.Update(o.Key, o.Fence, value, options...)
		case o.Verb == "handover" && o.Value == "":
			batch.Handover(o.Key, o.Fence, o.Owner, options...)
		case o.Verb == "handover":
			batch.HandoverWith(o.Key, o.Fence, o.Owner, value, options...)
		case o.Verb == "touch":
			batch.Touch(o.Key, o.Fence, ttl)
		default:
			batch.Delete(o.Key, o.Fence, options...)
		}
	}
	for i, written := range batch.Send(ctx) {
		writes[i].absorb(writes[i].replyFor(ctx, "", client.Session[[]byte]{Info: client.Info{Stamp: written.Stamp}}, written.Err))
	}
}

// sendPipeline does the same through a Pipeline.
func sendPipeline(ctx context.Context, c *client.Client, writes []Op, extra func(*Op) []client.Option) {
	pipe := client.Bytes(c).Pipeline()
	for i := range writes {
		o := &writes[i]
		o.Via, o.From, o.Sent = "go", now(), now()
		ttl, options := o.options()
		beginCall(ctx, pipe, uint64(i), o, ttl, append(options, extra(o)...))
	}
	for pipe.Flush(); pipe.Pending() > 0; {
		<-pipe.Ready()
		for out := range pipe.Outcomes() {
			writes[out.Tag].absorb(writes[out.Tag].replyFor(ctx, "", out.Session, out.Err))
		}
	}
}

func noOptions(*Op) []client.Option { return nil }

func getMany(keys ...string) (reads []Op) {
	ctx, cancel := patiently()
	defer cancel()
	from := now()
	for i, found := range anyStore().GetMany(ctx, keys...) {
		o := Op{Model: "session", Key: keys[i], Verb: "get", Via: "go", From: from, Sent: from}
		o.absorb(o.replyFor(ctx, "", found.Session, found.Err))
		reads = append(reads, o)
	}
	return reads
}

// contendInBatches reads and then writes the sessions that the other clients fight for.
func contendInBatches(c *client.Client) {
	var keys []string
	var writes []Op
	byKey := map[string]*lane{}
	for range 8 {
		l := laneOf(rand.N(w.groups), "session")
		o := anySessionOp(l, false)
		if byKey[o.Key] = l; o.isRead() {
			keys = append(keys, o.Key)
		} else {
			writes = append(writes, o)
		}
	}
	reads := getMany(keys...)
	ctx, cancel := anyLimit()
	defer cancel()
	sendBatch(ctx, c, writes, noOptions)
	for _, o := range slices.Concat(reads, writes) {
		byKey[o.Key].done(o)
	}
}

// writeManyWithAliases has its keys to itself. It creates and updates them with new aliases, reads them after each step, and deletes them.
func writeManyWithAliases(c *client.Client) {
	keys := make([]string, pick(1, 5, 40, 150))
	for i := range keys {
		keys[i] = keyIn(i, "many")
	}
	aliasOf := func(o *Op) string { return "ip:" + strings.TrimPrefix(o.Value, secretValue) }
	reads := make([]Op, len(keys))
	for round := 0; round < 4 && !stopping.Load(); round++ {
		writes := make([]Op, len(keys))
		for i, was := range reads {
			writes[i] = Op{Model: "session", Key: keys[i], Verb: "update", Value: fresh(), Fence: was.GotFence, IfVersion: was.GotVersion}
			if round == 3 {
				writes[i].Verb, writes[i].Value = "delete", ""
			} else if was.GotFence == 0 {
				writes[i].Verb, writes[i].Owner, writes[i].TTL = "create", "owner", 3_600_000
			}
		}
		writes = those(writes, func(o Op) bool { return o.Verb == "create" || o.Fence != 0 })
		ctx, cancel := anyLimit()
		pick(sendBatch, sendPipeline)(ctx, c, writes, func(o *Op) []client.Option {
			return map[bool][]client.Option{true: {client.Alias(aliasOf(o))}}[o.Value != ""]
		})
		cancel()
		for i, o := range writes {
			if add(&rec.Ops, o); i < 3 && o.Outcome == "ok" && o.Value != "" {
				add(&rec.Ops, Op{Model: "register", Key: aliasOf(&o), Verb: "swap", Via: "go", Value: o.Key, From: o.From, Sent: o.Sent, To: o.To, Outcome: "ok"})
				lookUpThroughGo(&lane{}, aliasOf(&o), patience)
			}
		}
		reads = getMany(keys...)
		for _, o := range reads {
			add(&rec.Ops, o)
		}
		sleep(pick(0, 0, 0, 1.1))
	}
}

// lookUpThroughGo gives up after so many seconds, so that some guesses arrive for nobody.
func lookUpThroughGo(l *lane, alias string, seconds float64) {
	ctx, cancel := context.WithTimeout(context.Background(), duration(seconds))
	defer cancel()
	o := Op{Model: "register", Key: alias, Verb: "get", Via: "go", From: now(), Sent: now()}
	s, err := anyStore().Lookup(ctx, alias)
	if o.absorb(cmp.Or(o.translate(ctx, "", err), any(s.Key))); o.Outcome == "NOTFOUND" {
		o.Outcome = "ok"
	}
	l.done(o)
}

// cellsThroughGo sends a cell's commands through Raw.
func cellsThroughGo(o *Op) {
	ctx, cancel := soon()
	defer cancel()
	var commands [][][]byte
	for _, words := range o.Commands {
		commands = append(commands, bytes.Split([]byte(strings.Join(words, " ")), []byte(" ")))
	}
	var reply []byte
	var err error
	switch raw := pick(goClients[:]...).Raw(); {
	case len(commands) > 1 && o.isRead():
		reply, err = raw.ReadTogether(ctx, commands)
	case len(commands) > 1:
		reply, err = raw.Transact(ctx, commands)
	case o.isRead():
		reply, err = raw.Read(ctx, commands[0])
	default:
		reply, err = raw.Write(ctx, commands[0])
	}
	if o.Via = "go"; err == nil {
		o.absorb(parseBytes(reply))
	} else {
		o.absorb(map[bool]failure{true: unheard, false: unsent}[word(o.translate(ctx, "", err)) == "UNKNOWN"])
	}
}

// commitToCell updates both sessions of a family in one Transaction.
func commitToCell() {
	l := cellLane(0, 0, "sessions")
	family, _, _ := l.take()
	t := anyStore().Transaction()
	var writes [][]string
	for _, key := range []string{family + "a", family + "b"} {
		version, fence := stampOf(key)
		value := fresh()
		t.Update(key, atoi(fence), []byte(value), client.IfVersion(atoi(version)))
		writes = append(writes, []string{"SESSION.UPDATE", key, fence, value, "IFVERSION", version})
	}
	ctx, cancel := soon()
	defer cancel()
	o := cellOp(family, atomicOf(writes...))
	stamps, err := t.Commit(ctx)
	r := o.translate(ctx, "", err)
	for _, s := range stamps {
		r = append(items(r), []any{s.Version, s.Fence})
	}
	if o.Via = "go"; word(r) == "ERR" {
		r = unsent
	}
	o.absorb(r)
	l.doneWithCell(o)
}
