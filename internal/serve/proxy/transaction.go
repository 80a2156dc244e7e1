package proxy

import (
	"context"
	"slices"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/keyspace"
)

// A transaction is the commands between MULTI and EXEC. The proxy keeps them, and at EXEC sends them to
// one group together, so they can share a connection with other programs' commands. WATCH cannot: a
// voter keeps watches for each connection, and loses them in a failover.
type transaction struct {
	commands []*command
	words    [][][]byte
	keys     int
	hashSlot int // of every key
	lastKey  []byte
	digest   digest
	bytes    int64 // that the outbox counts for it
	// failure, if set, is the reply that EXEC will get. The commands are then dropped.
	failure string
}

const (
	earlierError = "EXECABORT Transaction discarded because of previous errors." // Redis's words
	noWatch      = "ERR the proxy has no WATCH: use SET with NX, SESSION.UPDATE with IFVERSION, or a cluster client"
)

func (c *conn) multi([][]byte) []byte {
	if c.transaction != nil {
		return failure("ERR MULTI calls can not be nested")
	}
	c.transaction = &transaction{}
	if c.wantedWatch {
		c.transaction.failure = "EXECABORT the transaction was discarded, because its WATCH was refused"
	}
	return ok
}

// watch refuses, and has the next transaction fail too. A program may have sent that already, and relies on the WATCH.
func (c *conn) watch([][]byte) []byte {
	c.wantedWatch = true
	return failure(noWatch)
}

func (c *conn) unwatch([][]byte) []byte {
	c.wantedWatch = false
	return ok
}

func (t *transaction) doom(out *outbox, why string) {
	if t.failure == "" {
		out.hold(-t.bytes)
		*t = transaction{failure: why}
	}
}

func (c *conn) enqueue(cmd *command, words [][]byte) {
	t := c.transaction
	if cmd.local != nil {
		c.refuse("ERR " + cmd.Name + " is not allowed in a transaction through the proxy")
		return
	}
	if createsAddresses(cmd, words) { // the commands before it could leave strays after the check
		c.refuse("ERR a pool of addresses cannot be created in a transaction through the proxy")
		return
	}
	words = c.own(cmd, words)
	size := sizeOf(words) + wordCost
	if t.bytes+size > maxQueued {
		c.refuse("ERR a transaction's commands may have 4 MiB in all")
		return
	}
	for i, word := range words {
		if !cmd.isKey(i) {
			continue
		}
		hashSlot := keyspace.HashSlot(word)
		if t.keys > 0 && hashSlot != t.hashSlot {
			t.doom(c.out, string(resp.CrossHashSlot))
		}
		t.hashSlot, t.lastKey, t.keys = hashSlot, word, t.keys+1
	}
	if t.failure == "" {
		t.commands, t.words, t.bytes = append(t.commands, cmd), append(t.words, words), t.bytes+size
		t.digest.add(cmd, words)
		c.out.hold(size)
	}
	c.reply(queued)
}

var queued = []byte("+QUEUED\r\n")

func (c *conn) discard([][]byte) []byte {
	if c.transaction == nil {
		return failure("ERR DISCARD without MULTI")
	}
	c.endTransaction()
	return ok
}

func (c *conn) endTransaction() {
	c.out.hold(-c.transaction.bytes)
	c.transaction, c.wantedWatch = nil, false
}

func (c *conn) exec([][]byte) []byte {
	t, resp3 := c.transaction, c.resp3
	if t == nil {
		return failure("ERR EXEC without MULTI")
	}
	defer c.endTransaction()
	switch {
	case t.failure != "":
		return failure(t.failure)
	case len(t.commands) == 0:
		return array()
	}
	c.start(request{
		command: c.server.commands["EXEC"], hashSlots: []int{t.hashSlot}, keys: t.keys, bytes: t.bytes, writes: t.writes(),
		routes: [][]byte{t.lastKey}, parts: t.words, print: t.digest.fingerprint(),
		perform: func(ctx context.Context) []byte { return c.conclude(t.send(ctx, c, resp3)) },
	})
	return nil
}

func (t *transaction) writes() bool { return slices.ContainsFunc(t.commands, (*command).writes) }

func (t *transaction) send(ctx context.Context, c *conn, resp3 bool) (reply []byte, err error) {
	if fleet := c.server.cfg.Fleet; t.writes() {
		reply, err = c.sendWrite(ctx, func(ctx context.Context) ([]byte, error) { return fleet.Transact(ctx, t.words) })
	} else {
		reply, err = c.sendRead(ctx, func() ([]byte, error) { return fleet.ReadTogether(ctx, t.words) })
	}
	if resp.IsNotKept(reply) {
		return nil, errReplyLost
	}
	if err != nil || isError(reply) {
		return reply, err
	}
	replies := elements(reply)
	if slices.ContainsFunc(replies, resp.IsNotKept) {
		return nil, errReplyLost
	}
	for i := range replies {
		if _, err := c.server.unlessLost(ctx, t.commands[i], t.words[i], replies[i], nil); err != nil {
			return nil, err
		}
		replies[i] = inProtocol(resp3, t.commands[i], replies[i])
	}
	return array(replies...), nil
}
