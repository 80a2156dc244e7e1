package session

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

var (
	address    = []byte("ip:1")
	inheriting = Labels{}.Append(Label{Kind: Alias, Name: address, Inherited: true})
	removing   = Labels{}.Append(Label{Kind: Unalias, Name: address})
)

func withToken(token uint64) Labels {
	return Labels{}.Append(Label{Kind: Alias, Name: address, Token: token})
}

// edited returns the write that gives a key these labels, whether or not it has a session.
func edited(s *Store, key string, labels Labels) *Op {
	op := &Op{Kind: Create, Key: []byte(key), Owner: []byte("smf"), Labels: labels, TTL: time.Minute}
	if found := do(s, Op{Kind: Get, Key: op.Key}); found.Status == OK {
		op.Kind, op.Fence = Update, found.Fence
	}
	return op
}

func together(parts ...*Op) *Op {
	op := &Op{Kind: Atomic, Key: parts[0].Key}
	for _, part := range parts {
		op.AddPart(part)
	}
	return op
}

// As TestAliasStaysWithOneSession, with transactions that pass the alias on or merely try to. A client
// may crash between any two steps, since no step has to follow another.
func TestAnAliasThatIsPassedOnStaysUniqueAndCanBeFound(t *testing.T) {
	type ticket struct {
		key   string
		token uint64
	}
	keys := []string{"{a}1", "{a}2", "{a}3", "{b}1"}
	rapid.Check(t, func(t *rapid.T) {
		home, away := New(), New()
		var tokens, receipts []ticket
		pick := func(from []ticket) ticket {
			if len(from) == 0 {
				t.Skip("none yet")
			}
			return from[len(from)-1-rapid.IntRange(0, len(from)-1).Draw(t, "age")]
		}
		carriers := func() (found []string) {
			for _, key := range keys {
				if do(home, Op{Kind: Get, Key: []byte(key)}).Labels.Count(Alias) > 0 {
					found = append(found, key)
				}
			}
			return found
		}
		reserve := func(key string) Result {
			res := do(away, Op{Kind: Reserve, Key: address, Value: []byte(key)})
			if res.Status == OK {
				tokens = append(tokens, ticket{key, res.Version})
			}
			return res
		}
		anyKey, sibling := rapid.SampledFrom(keys), rapid.SampledFrom(keys[:3])
		first := reserve(keys[0])
		do(home, *edited(home, keys[0], withToken(first.Version)))

		t.Repeat(map[string]func(*rapid.T){
			"reserve": func(t *rapid.T) { reserve(anyKey.Draw(t, "key")) },
			"add": func(*rapid.T) {
				k := pick(tokens)
				do(home, *edited(home, k.key, withToken(k.token)))
			},
			"pass on": func(t *rapid.T) {
				from, to := carriers(), sibling.Draw(t, "to")
				if len(from) == 0 || from[0] == to || from[0] == keys[3] {
					t.Skip("nothing to pass")
				}
				parts := []*Op{edited(home, from[0], removing), edited(home, to, inheriting)}
				if rapid.Bool().Draw(t, "delete") {
					parts[0].Kind, parts[0].Labels = Delete, nil
				}
				res := do(home, *together(rapid.Permutation(parts).Draw(t, "order")...))
				if res.Status != OK || !slices.Equal(carriers(), []string{to}) {
					t.Fatalf("[alias] passing it to %s has status %d, and left it with %q", to, res.Status, carriers())
				}
			},
			"any transaction": func(t *rapid.T) {
				var parts []*Op
				for _, key := range rapid.Permutation(keys[:3]).Draw(t, "order") {
					choices := []Labels{nil, removing, inheriting}
					if k := pick(tokens); k.key == key {
						choices = append(choices, withToken(k.token))
					}
					parts = append(parts, edited(home, key, rapid.SampledFrom(choices).Draw(t, "labels")))
				}
				do(home, *together(parts...))
			},
			"revoke": func(*rapid.T) {
				k := pick(tokens)
				if do(home, Op{Kind: Revoke, Key: []byte(k.key), Labels: withToken(k.token)}).Status == OK {
					receipts = append(receipts, k)
				}
			},
			"release": func(*rapid.T) { do(away, Op{Kind: Release, Key: address, IfVersion: pick(receipts).token}) },
			"expire and fail over": func(t *rapid.T) {
				home.now += 40 * time.Second // expired records stay, as in a backlog
				loaded := reload(t, home)
				if loaded.Memory() != home.Memory() {
					t.Fatalf("[alias] a snapshot takes %d bytes, and its store %d", loaded.Memory(), home.Memory())
				}
				home, away = loaded, reload(t, away)
			},
			"": func(t *rapid.T) {
				var found []string
				if held := do(away, Op{Kind: Resolve, Key: address}); held.Status == OK {
					if res := do(home, Op{Kind: Get, Key: held.Value, Labels: withToken(0)}); res.Status == OK {
						found = []string{string(res.Key)}
					}
				}
				if !slices.Equal(found, carriers()) {
					t.Fatalf("[alias] %q carry the alias, and a look-up finds %q", carriers(), found)
				}
			},
		})
	})
}

// withHeir returns a store in which {b}new has inherited the address from {b}old.
func withHeir(t *testing.T) *Store {
	s := New()
	expectStatus(t, s, edited(s, "{b}old", withToken(1)), OK)
	expectStatus(t, s, together(edited(s, "{b}old", removing), edited(s, "{b}new", inheriting)), OK)
	return s
}

func TestAnAliasHasOneHeir(t *testing.T) {
	s := withHeir(t)
	first, second := edited(s, "{b}1", inheriting), edited(s, "{b}2", inheriting)
	for name, op := range map[string]*Op{
		"with no transaction":          first,
		"from a session that keeps it": together(edited(s, "{b}new", nil), first),
		"twice":                        together(edited(s, "{b}new", removing), first, second),
	} {
		if status := do(reload(t, s), *op).Status; status != Revoked {
			t.Errorf("[alias] inheriting %s has status %d", name, status)
		}
	}
	expectStatus(t, s, edited(s, "{b}old", withToken(1)), Taken)

	// The heir's own token, which has been revoked, does not make it forget where the alias is reserved.
	expectStatus(t, s, edited(s, "{b}new", withToken(0)), OK)
	expectStatus(t, s, &Op{Kind: Revoke, Key: []byte("{b}old"), Labels: withToken(1)}, Exists)
}

func TestABackupHasNoHeir(t *testing.T) {
	s := withHeir(t)
	pieces := exported(s)
	labels := do(restored(t, New(), pieces...), Op{Kind: Get, Key: []byte("{b}new")}).Labels
	if !bytes.Equal(labels, withToken(0)) {
		t.Errorf("the heir was restored with %q", labels)
	}
}
