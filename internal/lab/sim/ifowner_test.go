package sim

import (
	"testing"

	"example.com/muster/internal/store/session"
)

func TestRandomWithNamedOwners(t *testing.T) {
	count := seedsByTier(2, 10)
	printIfVerbose(play(t, count, func(w *World) {
		w.clients.named = 0.5
		Random(w)
	}))
}

func TestAFencedOwnerCannotWriteWithItsHeirsFence(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		w.clients.leader, _, _, _, _ = w.Form()
		key, old, heir := []byte("pdu"), []byte("old"), []byte("heir")
		w.Do(session.Op{Kind: session.Create, Key: key, Owner: old})
		w.Do(session.Op{Kind: session.FenceOwner, Fence: session.AnyAnchor, Key: old, Labels: session.Labels{}.Append(session.Label{Name: heir})})
		fence := w.Do(session.Op{Kind: session.Get, Key: key}).Fence
		for _, kind := range []session.Kind{session.Update, session.Patch, session.Touch, session.Handover, session.Delete} {
			write := session.Op{Kind: kind, Key: key, ID: w.newID(), Fence: fence, IfOwner: old, Owner: []byte("third")}
			w.Require("the old owner is refused", w.do(write).Status == session.Fenced)
			if kind != session.Handover {
				write.ID, write.IfOwner = w.newID(), nil
				w.Require("so is a write that names nobody", w.do(write).Status == session.Fenced)
			}
		}
		w.Do(session.Op{Kind: session.Update, Key: key, Fence: fence, IfOwner: heir})
	})
}
