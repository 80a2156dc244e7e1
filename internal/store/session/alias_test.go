package session

import (
	"bytes"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/muster/internal/store/keyspace"
)

// Two groups, and clients that take the protocol's steps in any order, at any
// time, any number of times: every token and receipt ever given out may be
// used again. A session that carries an alias must still hold its reservation.
func TestAliasStaysWithOneSession(t *testing.T) {
	contendForAliases(t, false, key(0), key(1))
}

func TestAnAliasThatWritesReserveStaysWithOneSession(t *testing.T) {
	contendForAliases(t, true, []byte("{ue}0"), []byte("{ue}1"), []byte("elsewhere"))
}

// With inOneGroup, writes also reserve by themselves.
func contendForAliases(t *testing.T, inOneGroup bool, keys ...[]byte) {
	type ticket struct {
		alias, key []byte
		token      uint64
	}
	aliases := [][]byte{[]byte("{ue}ip:1"), []byte("{ue}ip:2")} // of one hash slot, the hardest case

	rapid.Check(t, func(t *rapid.T) {
		home, away := New(), New() // the sessions' group, and the aliases'
		if inOneGroup {
			home.RaiseLevel(ReservingLevel)
			away = home
		}
		var tokens, receipts []ticket
		pick := func(from []ticket) (ticket, Labels) {
			if len(from) == 0 {
				t.Skip("none yet")
			}
			k := from[len(from)-1-rapid.IntRange(0, len(from)-1).Draw(t, "age")]
			return k, Labels{}.Append(Label{Kind: Alias, Name: k.alias, Slot: uint16(keyspace.HashSlot(k.alias)), Token: k.token})
		}
		write := func(key []byte, labels Labels) {
			op := Op{Kind: Create, Key: key, Owner: []byte("smf"), Labels: labels, TTL: time.Minute}
			if found := do(home, Op{Kind: Get, Key: key}); found.Status == OK {
				op.Kind, op.Fence = Update, found.Fence
			}
			do(home, op)
		}

		actions := map[string]func(*rapid.T){
			"reserve": func(t *rapid.T) {
				alias, key := rapid.SampledFrom(aliases).Draw(t, "alias"), rapid.SampledFrom(keys).Draw(t, "key")
				if res := do(away, Op{Kind: Reserve, Key: alias, Value: key}); res.Status == OK {
					tokens = append(tokens, ticket{alias, key, res.Version})
				}
			},
			"add": func(*rapid.T) {
				k, labels := pick(tokens)
				write(k.key, labels)
			},
			"drop": func(*rapid.T) {
				k, _ := pick(tokens)
				write(k.key, Labels{}.Append(Label{Kind: Unalias, Name: k.alias}))
			},
			"revoke": func(*rapid.T) {
				if k, labels := pick(tokens); do(home, Op{Kind: Revoke, Key: k.key, Labels: labels}).Status == OK {
					receipts = append(receipts, k)
				}
			},
			"release": func(*rapid.T) {
				k, _ := pick(receipts)
				do(away, Op{Kind: Release, Key: k.alias, IfVersion: k.token})
			},
			"expire and fail over": func(t *rapid.T) {
				home.Advance(home.Now() + 40*time.Second)
				home, away = reload(t, home), reload(t, away)
				if inOneGroup {
					away = home
				}
			},
			"": func(t *rapid.T) {
				for _, key := range keys {
					for l := range do(home, Op{Kind: Get, Key: key}).Labels.All() {
						if holder := do(away, Op{Kind: Resolve, Key: l.Name}).Value; !bytes.Equal(holder, key) {
							t.Fatalf("%s carries %s, which is reserved for %q", key, l.Name, holder)
						}
					}
				}
			},
		}
		if inOneGroup {
			actions["reserve and add"] = func(t *rapid.T) {
				write(rapid.SampledFrom(keys).Draw(t, "key"), Labels{}.Append(Reserving(rapid.SampledFrom(aliases).Draw(t, "alias"))))
			}
		}
		t.Repeat(actions)
	})
}

func TestAWriteReservesAllOfItsAliasesOrNone(t *testing.T) {
	s, ip, teid := New(), []byte("{ue}ip"), []byte("{ue}teid")
	create := func(key string, want Status, labels ...Label) Result {
		t.Helper()
		op := Op{Kind: Create, Key: []byte(key), Owner: []byte("smf")}
		for _, l := range labels {
			op.Labels = op.Labels.Append(l)
		}
		res := do(s, op)
		if res.Status != want {
			t.Fatalf("[alias] creating %s got %v, want %v", key, res.Status, want)
		}
		return res
	}
	create("{ue}a", Revoked, Reserving(ip)) // as the last release would say
	s.RaiseLevel(ReservingLevel)
	a := create("{ue}a", OK, Reserving(ip))
	create("{ue}b", Taken, Reserving(teid), Reserving(ip))
	create("{ue}c", OK)
	if holder := s.ReservedFor(teid); holder != nil {
		t.Fatalf("a write that failed left a reservation for %s", holder)
	}
	do(s, Op{Kind: Delete, Key: []byte("{ue}a"), Fence: a.Fence})
	slow := do(s, Op{Kind: Reserve, Key: teid, Value: []byte("{ue}slow")})
	create("{ue}b", OK, Reserving(teid), Reserving(ip))
	create("{ue}slow", Revoked, Label{Kind: Alias, Name: teid, Slot: uint16(keyspace.HashSlot(teid)), Token: slow.Version})
	do(s, Op{Kind: Release, Key: teid, IfVersion: slow.Version})
	if holder := s.ReservedFor(teid); string(holder) != "{ue}b" {
		t.Fatalf("after a late release, the alias is reserved for %q", holder)
	}
}
