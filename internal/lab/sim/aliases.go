package sim

import (
	"bytes"

	"example.com/muster/internal/store/session"
)

// Two sessions fight over one alias, while a sweeper revokes whatever it finds.
// All three are as slow as the faults make them.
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
				w.referee.require(w.clients.carrier == nil, "alias", "%s was given the alias while %s carried it", key, w.clients.carrier)
				w.clients.carrier = key
			} else {
				w.tally["client: aliases refused as revoked"]++
			}
			remove := &session.Op{Kind: session.Update, Key: key, Fence: fence, Labels: aliasWith(session.Unalias, 0), ID: w.newID()}
			w.think(6, func() {
				if bytes.Equal(w.clients.carrier, key) {
					w.clients.carrier = nil
				}
				w.sendUntilAnswered(remove, false, again)
			})
		})
	})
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

// checkAlias requires that a session which carries the alias is the one that it is reserved for.
func (r *referee) checkAlias(sessions *session.Store) {
	var reads session.Batch
	reads.Add(&session.Op{Kind: session.Resolve, Key: alias.Name})
	for _, key := range rivalKeys {
		reads.Add(&session.Op{Kind: session.Get, Key: key})
	}
	var holder []byte
	resolved := false
	sessions.Run(&reads, func(result *session.Result) {
		if !resolved {
			holder, resolved = bytes.Clone(result.Value), true
		} else if result.Labels.Has(alias) {
			r.require(bytes.Equal(result.Key, holder), "alias", "%s carries the alias, which is reserved for %q", result.Key, holder)
		}
	})
}
