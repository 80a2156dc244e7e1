package session

import (
	"bytes"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// Two groups, and clients that take the protocol's steps in any order, at any
// time, any number of times: every token and receipt ever given out may be
// used again. A session that carries an alias must still hold its reservation.
func TestAliasStaysWithOneSession(t *testing.T) {
	type ticket struct {
		alias, key []byte
		token      uint64
	}
	aliases := [][]byte{[]byte("ip:1"), []byte("ip:2")} // of one hash slot, the hardest case
	keys := [][]byte{key(0), key(1)}

	rapid.Check(t, func(t *rapid.T) {
		home, away := New(), New() // the sessions' group, and the aliases'
		var tokens, receipts []ticket
		pick := func(from []ticket) (ticket, Labels) {
			if len(from) == 0 {
				t.Skip("none yet")
			}
			k := from[len(from)-1-rapid.IntRange(0, len(from)-1).Draw(t, "age")]
			return k, Labels{}.Append(Label{Kind: Alias, Name: k.alias, Token: k.token})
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
		t.Repeat(actions)
	})
}
