package sim

import (
	"bytes"
	"fmt"
	"slices"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// Two sessions fight over one alias, while a sweeper revokes whatever it finds.
// All three are as slow as the faults make them. In random runs, transactions also pass the alias on.
var (
	alias     = session.Label{Kind: session.Alias, Name: []byte("imsi")}
	rivalKeys = [...][]byte{[]byte("rival 0"), []byte("rival 1")}
)

// then sends an op after a pause, and goes on with the result.
func (w *World) then(op session.Op, next func(Reply)) {
	w.think(6, func() { w.sendUntilAnswered(&op, false, next) })
}

func aliasWith(kind session.LabelKind, token uint64) session.Labels {
	return session.Labels(nil).Append(session.Label{Kind: kind, Name: alias.Name, Token: token})
}

func (w *World) rival(key []byte) {
	w.then(session.Op{Kind: session.Create, Key: key, Owner: key, ID: w.newID()}, func(created Reply) { w.contend(key, created.Fence) })
}

// contend reserves the alias, adds it to the session, and takes it off again.
func (w *World) contend(key []byte, fence uint64) {
	edit := func(labels session.Labels, next func(Reply)) {
		w.then(session.Op{Kind: session.Update, Key: key, Fence: fence, Labels: labels, ID: w.newID()}, next)
	}
	again := func(Reply) { w.contend(key, fence) }
	w.then(session.Op{Kind: session.Reserve, Key: alias.Name, Value: key}, func(reserved Reply) {
		if reserved.Status != session.OK {
			again(reserved)
			return
		}
		edit(aliasWith(session.Alias, reserved.Version), func(added Reply) {
			if added.Status == session.OK {
				w.tally["client: aliases added"]++
				w.clientsRequire(w.clients.carrier == nil, "alias", "%s was given the alias while %s carried it", key, w.clients.carrier)
				w.clients.carrier = key
			} else {
				w.tally["client: aliases refused as revoked"]++
			}
			if added.Status == session.OK && w.clients.passAliases {
				w.passOn(key, fence, reserved.Version, key)
			} else {
				w.giveUp(key, fence, unalias(key, fence))
			}
		})
	})
}

func unalias(key []byte, fence uint64) session.Op {
	return session.Op{Kind: session.Update, Key: key, Fence: fence, Labels: aliasWith(session.Unalias, 0)}
}

// giveUp sends a write that ends a rival's hold on the alias, and contends again.
func (w *World) giveUp(key []byte, fence uint64, write session.Op) {
	write.ID = w.newID()
	w.think(6, func() {
		if bytes.Equal(w.clients.carrier, key) {
			w.clients.carrier = nil
			w.clients.releases++
		}
		w.sendUntilAnswered(&write, false, func(Reply) { w.contend(key, fence) })
	})
}

// family returns a rival's key, and those of its heirs, which exist only while they carry the alias.
func family(key []byte) [][]byte {
	return [][]byte{key, fmt.Appendf(nil, "{%s} a", key), fmt.Appendf(nil, "{%s} b", key)}
}

// passOn requires that a look-up finds the carrier. It then passes the alias on, or back,
// or tries to add it a second time with the first token, or gives it up.
func (w *World) passOn(key []byte, fence, token uint64, carrier []byte) {
	w.lookUp(func(found Reply) {
		w.clientsRequire(bytes.Equal(found.Key, carrier), "alias", "a look-up finds %q, and not %s", found.Key, carrier)
		release := unalias(key, fence)
		inherited := !bytes.Equal(carrier, key)
		if inherited {
			release = session.Op{Kind: session.Delete, Key: carrier, Fence: found.Fence}
		}
		switch {
		case inherited && w.rng.chance(w.clients.ttls):
			release.Kind, release.TTL = session.Touch, ms+w.rng.upTo(second)
			w.giveUp(key, fence, release)
		case w.rng.chance(0.3):
			w.giveUp(key, fence, release)
		case inherited && w.rng.chance(0.3):
			add := session.Op{Kind: session.Update, Key: key, Fence: fence, ID: w.newID()}
			add.Labels = aliasWith(session.Alias, token)
			w.then(add, func(added Reply) {
				w.clientsRequire(added.Status != session.OK, "alias", "%s took the alias from %s", key, carrier)
				w.passOn(key, fence, token, carrier)
			})
		default:
			others := slices.DeleteFunc(family(key), func(k []byte) bool { return bytes.Equal(k, carrier) })
			heir := pick(w.rng, others...)
			w.then(w.pass(key, fence, release, heir), func(Reply) {
				w.tally["client: aliases passed on"]++
				w.passOn(key, fence, token, heir)
			})
		}
	})
}

// pass returns a transaction of release and a write by which heir inherits the alias, in either order.
func (w *World) pass(key []byte, fence uint64, release session.Op, heir []byte) session.Op {
	inherit := session.Op{Kind: session.Create, Key: heir, Owner: key}
	if bytes.Equal(heir, key) {
		inherit = session.Op{Kind: session.Update, Key: key, Fence: fence}
	}
	inherit.Labels = inherit.Labels.Append(session.Label{Kind: session.Alias, Name: alias.Name, Inherited: true})
	op, parts := session.Op{Kind: session.Atomic, Key: key, ID: w.newID()}, []session.Op{release, inherit}
	for _, i := range w.rng.Perm(len(parts)) {
		op.AddPart(&parts[i])
	}
	return op
}

// lookUp finds the session that carries the alias, in the two steps that a client takes.
func (w *World) lookUp(then func(Reply)) {
	w.sendUntilAnswered(&session.Op{Kind: session.Resolve, Key: alias.Name}, false, func(held Reply) {
		if held.Status != session.OK {
			then(held)
			return
		}
		get := &session.Op{Kind: session.Get, Key: held.Value, Labels: aliasWith(session.Alias, 0)}
		w.sendUntilAnswered(get, false, then)
	})
}

// watchAlias requires that a look-up never misses an alias which one rival held throughout, however it was passed.
func (w *World) watchAlias() {
	carrier, releases := w.clients.carrier, w.clients.releases
	w.lookUp(func(found Reply) {
		if carrier != nil && releases == w.clients.releases {
			w.tally["client: look-ups of a held alias"]++
			w.clientsRequire(isIn(family(carrier), found.Key), "alias",
				"a look-up finds %q while %s or its heir carries the alias", found.Key, carrier)
		}
		w.think(6, w.watchAlias)
	})
}

func isIn(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(k []byte) bool { return bytes.Equal(k, key) })
}

func (w *World) sweep() {
	again := func(Reply) { w.sweep() }
	w.then(session.Op{Kind: session.Resolve, Key: alias.Name}, func(held Reply) {
		if held.Status != session.OK {
			again(held)
			return
		}
		w.sendUntilAnswered(&session.Op{Kind: session.Revoke, Key: held.Value, Labels: aliasWith(session.Alias, held.Version)}, false, func(revoked Reply) {
			if revoked.Status != session.OK {
				again(revoked)
				return
			}
			w.then(session.Op{Kind: session.Release, Key: alias.Name, IfVersion: held.Version}, again)
		})
	})
}

// checkAlias requires that at most one session carries the alias. It must be the one that
// the alias is reserved for, unless it has inherited the alias within that one's hash slot.
func (r *referee) checkAlias(sessions *session.Store) {
	if len(sessions.Unrepaired()) > 0 {
		return // a client may have the token of a reservation that was lost, and no alias is served until that is repaired
	}
	holder, carriers := bytes.Clone(sessions.ReservedFor(alias.Name)), 0
	for _, key := range rivalKeys {
		for _, member := range family(key) {
			found := sessions.Peek(&session.Op{Kind: session.Get, Key: member})
			for l := range found.Labels.All() {
				carriers++
				reserved := bytes.Equal(member, holder) || l.Inherited && bytes.Equal(key, holder)
				r.require(reserved, "alias", "%s carries the alias, which is reserved for %q", member, holder)
			}
		}
	}
	r.require(carriers <= 1, "alias", "%d sessions carry the alias", carriers)
}

// checkListedAlias requires that no two sessions of a fleet would both be described as carrying the alias.
// No disaster excuses this, since a recover that loses writes closes its group to aliases.
func (f *Fleet) checkListedAlias(w *World, sessions *session.Store) {
	var listed []string
	for _, key := range rivalKeys {
		if sessions.Ownership() == nil && keyspace.Even(f.hints.FirstGroups()).OwnerOfKey(key) != w.group {
			continue
		}
		for _, member := range family(key) {
			if found := sessions.Peek(&session.Op{Kind: session.Get, Key: member, Flags: session.ListsAliases}); found.Labels.Has(alias) {
				listed = append(listed, string(member))
			}
		}
	}
	f.carriers[w] = listed
	for _, other := range f.Groups {
		if other != w {
			listed = slices.Concat(listed, f.carriers[other])
		}
	}
	if len(listed) > 1 && !f.rolledBack {
		f.Fail("alias", "%q are all described as carrying the alias", listed)
	}
}
