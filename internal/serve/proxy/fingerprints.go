package proxy

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/muster/internal/store/keyspace"
)

// This file says which writes of a pipeline must not be applied again if it is resent. resends.go refuses those.

// idempotent are the writes that say what a key is to become, so that a repeat leaves it as the first did.
// Any other write that is forwarded counts twice.
var idempotent = strings.Fields("SET SETNX SETEX PSETEX MSET DEL UNLINK EXPIRE PEXPIRE PERSIST GETEX HSET HMSET HSETNX HDEL LSET " +
	"SESSION.CREATE SESSION.UPDATE SESSION.PUT SESSION.HANDOVER SESSION.TOUCH SESSION.SCHEDULE SESSION.DELETE SESSION.REMOVE " +
	"LOOKUP.RESERVE POOL.CREATE")

// A fingerprint stands for a forwarded write that has no ID, or a transaction that has such a write. It is 0 for any other.
//
//	| 47 bits of a hash of its words | 15: its hash slot, or severalHashSlots | 1: it counts twice | 1: always set |
type fingerprint uint64

const severalHashSlots = keyspace.HashSlots

func (f fingerprint) countsTwice() bool { return f&2 != 0 }

func (f fingerprint) hashSlot() int { return int(f >> 2 & (1<<15 - 1)) }

// fitsAfter reports whether a write may join a list of some length. The idempotent ones leave mostGivenUp places to the others.
func (f fingerprint) fitsAfter(length int) bool {
	return f != 0 && length < mostGivenUp || f.countsTwice() && length < 2*mostGivenUp
}

func (cmd *command) fingerprint(words [][]byte) fingerprint {
	if !cmd.alwaysWrites() {
		return 0
	}
	d := digest{hash: cmd.hashOf(words[1:])}
	d.classify(cmd, words)
	return d.fingerprint()
}

func (cmd *command) hashOf(args [][]byte) uint64 {
	hash := xxh3.HashString(cmd.Name)
	for _, word := range args {
		hash = xxh3.HashSeed(word, hash)
	}
	return hash
}

// A digest stands for one command, or for all those of a transaction so far, since any of them can tell it from another.
type digest struct {
	hash           uint64
	keys, hashSlot int
	// lacksID means that it has a write whose resend would be applied.
	lacksID, countsTwice bool
}

// add is for a transaction.
func (d *digest) add(cmd *command, words [][]byte) {
	d.hash = xxh3.HashSeed(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), cmd.hashOf(words[1:])), d.hash)
	d.classify(cmd, words)
}

func (d *digest) classify(cmd *command, words [][]byte) {
	if cmd.local != nil || !cmd.Kind.Writes() || cmd.hasID(words) {
		return
	}
	d.lacksID, d.countsTwice = true, d.countsTwice || cmd.countsTwice
	for i, word := range words {
		if !cmd.isKey(i) {
			continue
		}
		hashSlot := keyspace.HashSlot(word)
		if d.keys > 0 && hashSlot != d.hashSlot {
			hashSlot = severalHashSlots
		}
		d.hashSlot, d.keys = hashSlot, d.keys+1
	}
}

func (d digest) fingerprint() fingerprint {
	if !d.lacksID {
		return 0
	}
	f := fingerprint(d.hash<<17 | uint64(d.hashSlot)<<2 | 1)
	if d.countsTwice {
		f |= 2
	}
	return f
}

// A printer finds the fingerprints of commands that have not started.
type printer struct {
	inTransaction bool
	transaction   digest
}

// take returns the fingerprint of what a command would start.
func (p *printer) take(cmd *command, words [][]byte) (print fingerprint) {
	switch {
	case cmd.Name == "MULTI":
		p.inTransaction = true
	case cmd.Name == "EXEC":
		print, *p = p.transaction.fingerprint(), printer{}
	case cmd.Name == "DISCARD":
		*p = printer{}
	case p.inTransaction && cmd.rules&neverQueued == 0:
		p.transaction.add(cmd, words)
	default:
		print = cmd.fingerprint(words)
	}
	return print
}

func sortAsSent(writes []pipelined) {
	slices.SortFunc(writes, func(a, b pipelined) int { return cmp.Compare(a.number, b.number) })
}

func printsAsSent(writes []pipelined) (prints []fingerprint) {
	sortAsSent(writes)
	for _, w := range writes {
		prints = append(prints, w.print)
	}
	return prints
}

// A sieve is shown a pipeline's writes from the last to the first. It keeps those that count twice, and the earlier writes to their hash
// slots: if the DEL of [DEL l, RPUSH l a] were applied again without the RPUSH, it would undo that. So in each hash slot a resend
// repeats only the idempotent writes at the end. A write to several hash slots is taken to share one with every other.
type sieve map[int]bool // the hash slots of those that it has kept

func (s sieve) keeps(print fingerprint) bool {
	hashSlot := print.hashSlot()
	keeps := print.countsTwice() || s[hashSlot] || s[severalHashSlots] || hashSlot == severalHashSlots && len(s) > 0
	if keeps {
		s[hashSlot] = true
	}
	return keeps
}

// toRefuse takes a pipeline's writes in the order sent.
func toRefuse(prints []fingerprint) (refused []fingerprint) {
	s := sieve{}
	for _, print := range slices.Backward(prints) {
		if s.keeps(print) {
			refused = append(refused, print)
		}
	}
	return refused
}

// recentWrites is for how many later writes an idempotent one is kept, in case one that counts twice follows in its hash slot.
// Without such a bound, a long pipeline of SETs would take memory for each.
const recentWrites = 512

// sift drops the writes that are neither recent nor to be refused.
func sift(writes []pipelined) []pipelined {
	sortAsSent(writes)
	s, first := sieve{}, len(writes)
	for i, w := range slices.Backward(writes) {
		if s.keeps(w.print) || i >= len(writes)-recentWrites {
			first--
			writes[first] = w
		}
	}
	return slices.Delete(writes, 0, first)
}
