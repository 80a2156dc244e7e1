package proxy

import (
	"bytes"
	"context"
	"errors"
	"regexp"
	"slices"
	"strconv"

	"example.com/muster/client"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/keyspace"
)

// A write that has RESERVE in place of a token is taken apart here, and the Go client does its steps.
// Whatever cannot be taken apart is passed on as it is, so that the voter says what is wrong with it.

// A sender performs a forwarded command.
type sender = func(*conn, context.Context, *command, [][]byte) ([]byte, error)

// optionWords has the number of words that follow each option of a session's write.
var optionWords = map[string]int{
	"IFABSENT": 0, "IFPRESENT": 0, "EXPIRE": 0,
	"ID": 1, "TTL": 1, "IFVERSION": 1, "IFOWNER": 1, "VALUE": 1, "DIGEST": 1, "UNTAG": 1, "UNALIAS": 1,
	"TIMER": 1, "UNTIMER": 1, "AFTER": 1, "AT": 1, "EVERY": 1, "TIMES": 1,
	"TAG": 2, "ADDTAG": 2, "ALIAS": 2, "LOOKUP": 3, "SPLICE": 3,
}

// A reserving is a write, or the writes of a SESSION.ATOMIC, with what they ask the proxy to reserve.
type reserving struct {
	server *Server
	writes []client.RawWrite
	// routes are the aliases and the lookups' values, which say where each is reserved.
	routes, aliases [][]byte
	id              []byte
	named           []string // all its aliases, with tokens or without
	// hasTokens means that some alias or lookup comes with its own token. With oneHashSlot, all routes have the key's.
	hasTokens, oneHashSlot bool
}

func isReserve(word []byte) bool { return is(word, "RESERVE") }

// reserves reports whether a write may be asking the proxy to reserve something.
func (cmd *command) reserves(words [][]byte) bool {
	return cmd.isSession() && slices.ContainsFunc(words[2:], isReserve)
}

func (v *reserving) parse(cmd *command, words [][]byte) (understood bool) {
	if cmd.Name != "SESSION.ATOMIC" {
		return v.add(cmd, words)
	}
	parts, rest := partsOf(words)
	for _, part := range parts {
		cmd := v.server.lookUp(part[0])
		if cmd == nil || !cmd.Takes(len(part)) || keyspace.HashSlot(part[1]) != keyspace.HashSlot(words[1]) || !v.add(cmd, part) || v.id != nil {
			return false
		}
	}
	if len(rest) == 2 && is(rest[0], "ID") && len(rest[1]) > 0 {
		v.id, rest = rest[1], nil
	}
	return len(rest) == 0
}

// partsOf returns the writes of a SESSION.ATOMIC, each with a name and a key, and the words that follow them.
func partsOf(words [][]byte) (parts [][][]byte, rest [][]byte) {
	for rest = words[2:]; len(rest) > 0; {
		count, err := strconv.Atoi(string(rest[0]))
		if err != nil || count < 2 || count >= len(rest) {
			break // the voter refuses the whole command
		}
		parts, rest = append(parts, rest[1:1+count]), rest[1+count:]
	}
	return parts, rest
}

// prefixParts puts a prefix before the key of each write in a SESSION.ATOMIC.
func prefixParts(prefix string, words [][]byte) {
	parts, _ := partsOf(words)
	for _, part := range parts {
		part[1] = append([]byte(prefix), part[1]...)
	}
}

func (v *reserving) add(cmd *command, words [][]byte) (understood bool) {
	fixed := max(cmd.Arity, -cmd.Arity, 2)
	w := client.RawWrite{Words: append([][]byte{[]byte(cmd.Name)}, words[1:fixed]...)}
	for rest := words[fixed:]; len(rest) > 0; {
		name := string(bytes.ToUpper(rest[0]))
		count, known := optionWords[name]
		if !known || count >= len(rest) {
			return false
		}
		if name == "ALIAS" {
			v.named = append(v.named, string(rest[1]))
		}
		switch args := rest[1 : 1+count]; {
		case name == "ID" && (v.id != nil || len(args[0]) == 0):
			return false
		case name == "ID":
			v.id = args[0]
		case name == "ALIAS" && !isReserve(args[1]):
			v.hasTokens = true
			w.Options = append(w.Options, v.server.cfg.Client.Raw().Reserved(string(words[1]), string(args[0]), string(args[1])))
		case name == "ALIAS":
			w.Options, v.routes = append(w.Options, client.Alias(string(args[0]))), append(v.routes, args[0])
			v.aliases = append(v.aliases, args[0])
		case name == "LOOKUP":
			w.Options = append(w.Options, client.LookupTag(string(args[0]), string(args[1])))
			if isReserve(args[2]) {
				v.routes = append(v.routes, args[1])
			} else {
				v.hasTokens = true
			}
		case name == "UNALIAS":
			w.Options = append(w.Options, client.Unalias(string(args[0])))
		case name == "IFABSENT":
			w.Options = append(w.Options, client.IfAbsent())
		default:
			w.Words = append(w.Words, rest[:1+count]...)
		}
		rest = rest[1+count:]
	}
	v.writes = append(v.writes, w)
	return true
}

var (
	noOwnID  = failure("ERR only SESSION.PUT can have both an ID and RESERVE for another hash slot: leave the ID to the proxy")
	noAtomID = failure("ERR SESSION.ATOMIC cannot have both an ID and RESERVE: leave the ID to the proxy")
)

func (v *reserving) send(c *conn, ctx context.Context, cmd *command, words [][]byte) ([]byte, error) {
	// Only a put is remembered under its ID without its tokens, which differ from one attempt to the next.
	asItIs := v.id != nil && cmd.Name != "SESSION.PUT"
	if asItIs && cmd.Name == "SESSION.ATOMIC" {
		return noAtomID, nil
	} else if asItIs && !v.oneHashSlot {
		return noOwnID, nil
	}
	if err := c.awaitHolders(ctx, true, v.aliases...); err != nil {
		return nil, err
	}
	ctx, done := c.afterDeparted(ctx)
	defer done()
	if asItIs {
		return v.sendAsItIs(c, ctx, cmd, words)
	}
	return asReply(c.sendWrite(ctx, func(ctx context.Context) ([]byte, error) {
		fleet, w := c.server.cfg.Fleet, v.writes[0]
		if cmd.Name == "SESSION.ATOMIC" {
			return fleet.CommitAliased(ctx, v.writes)
		}
		w.Options = append(slices.Clip(w.Options), client.ID(string(v.id)))
		return fleet.WriteAliased(ctx, w)
	}))
}

// sendAsItIs has the voter reserve in the write itself. That cannot end a reservation for a key of another hash slot, so the Go client does first.
// The write is sent even if an alias is taken, since an earlier attempt with its ID may have been applied.
func (v *reserving) sendAsItIs(c *conn, ctx context.Context, cmd *command, words [][]byte) ([]byte, error) {
	aliases := make([]string, len(v.aliases))
	for i, alias := range v.aliases {
		aliases[i] = string(alias)
	}
	_, refusal := c.sendWrite(ctx, func(ctx context.Context) ([]byte, error) {
		_, err := c.server.cfg.Client.Reserve(ctx, string(words[1]), aliases...)
		return nil, err
	})
	if errors.Is(refusal, client.ErrUnavailable) || errors.Is(refusal, client.ErrLost) {
		return nil, refusal
	} else if !c.maySend() {
		return nil, errAbandoned
	}
	reply, err := c.send(ctx, cmd, words)
	switch {
	case !isError(reply) || firstWord(reply) != "REVOKED":
	case errors.Is(refusal, client.ErrAliasTaken):
		return asReply(nil, refusal)
	case len(aliases) > 0 && !v.hasTokens: // it was taken at an earlier attempt, or in between
		return asReply(nil, client.ErrAliasTaken)
	}
	return reply, err
}

// lookUpIn returns the sender of a SESSION.LOOKUP. A session of another database is as good as none.
func lookUpIn(prefix string) sender {
	return func(c *conn, ctx context.Context, _ *command, words [][]byte) ([]byte, error) {
		if err := c.awaitHolders(ctx, false, words[1]); err != nil {
			return nil, c.unlessAbandoned(err)
		}
		reply, err := c.sendRead(ctx, func() ([]byte, error) { return c.server.cfg.Fleet.Lookup(ctx, string(words[1])) })
		if errors.Is(err, client.ErrNotFound) || err == nil && !bytes.HasPrefix(keyOf(reply), []byte(prefix)) {
			return null, nil
		} else if err != nil {
			return asReply(nil, err)
		}
		return withoutPrefix([][]byte{reply}, prefix)[0], nil
	}
}

// keyOf returns a description's key.
func keyOf(description []byte) []byte { return textOf(elements(description)[0]) }

// asReply turns the Go client's refusals into error replies. It leaves the errors that conclude must act on.
func asReply(reply []byte, err error) ([]byte, error) {
	is := func(kind error) bool { return errors.Is(err, kind) }
	if err == nil || is(client.ErrUnknown) || is(errHalfDone) || is(client.ErrLost) || is(client.ErrUnavailable) {
		return reply, err
	}
	if taken, named := errors.AsType[*client.AliasError](err); named { // whose key may be another database's
		return failure("ERR TAKEN the alias " + string(resp.Quote([]byte(taken.Alias))) + " is another session's, or its pool holds it back"), nil
	} else if is(client.ErrAliasTaken) {
		return failure("ERR TAKEN an alias is another session's"), nil
	}
	if inner, blamed := errors.AsType[*client.TransactionError](err); blamed {
		err = inner.Err
	}
	if found := votersReply.FindStringSubmatch(err.Error()); found != nil {
		return failure(found[1] + found[2]), nil
	}
	return nil, err
}

// votersReply finds the refusal that an error of the Go client quotes: in brackets if it is a condition, and otherwise after a colon.
var votersReply = regexp.MustCompile(`(?s)^muster: [^("]*?(?:\(((?:EXISTS|NOTFOUND|FENCED|CONFLICT|WRONGTYPE) .*)\)|: ((?:ERR|OOM|NOPERM|TOOLATE|CROSSSLOT) .*))$`)
