package sim

import (
	"cmp"
	"fmt"
	"time"

	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// This file is muster salvage, and the part of muster recover that brings a founder its copies.

// readCopy asks the winner of a survey, or else the leader. It calls then only if that answers.
func (w *World) readCopy(survey *orders.Plan, hashSlots []keyspace.Range, then func(c voter.Copy, items []byte)) {
	read := func(p *Process) {
		p.input(func(now time.Duration) {
			p.voter.ExportCopy(now, hashSlots, func(c voter.Copy, err error) {
				if err != nil {
					return
				}
				defer c.Close()
				var items []byte
				for piece := c.Next(nil); len(piece) > 0; piece = c.Next(nil) {
					items = append(items, piece...)
				}
				w.After(w.latency(), func() { then(c, items) })
			})
		})
	}
	if survey != nil {
		w.reachSlot(survey, survey.Winner, read)
	} else {
		w.reach(cmp.Or(w.Leader(), w.processes[0]).knownAs(), read)
	}
}

func (w *World) reachSlot(survey *orders.Plan, slot int, do func(*Process)) {
	w.reach(fmt.Sprintf("%x", survey.Slots[slot].Process.Boot[:]), do)
}

// Salvage saves the winning logs of some groups.
func (f *Fleet) Salvage(found ...rescue.Finding) (saved []rescue.Copy) {
	for _, finding := range found {
		f.awaitCall("the log is read", func(done func()) {
			f.Groups[finding.Group.Number].readCopy(finding.Survey, keyspace.Even(1).Ranges(), func(c voter.Copy, items []byte) {
				name := fmt.Sprint("salvage", len(f.salvages))
				f.salvages[name] = items
				saved = append(saved, rescue.Copy{Group: finding.Group.Number, HashSlots: c.HashSlots, Last: c.Last, Descent: c.Descent, Saved: name})
				done()
			})
		})
	}
	return saved
}

// prepare does all that comes before a part's first order. It calls then only if the recovery may go on.
func (w *World) prepare(r *rescue.Recovery, part *rescue.GroupPlan, then func()) {
	if len(part.Salvaged) > 0 {
		r.Sent = &orders.Salvage{Founder: part.Founder(), Name: fmt.Sprint(w.newName())}
	}
	w.sendSalvaged(r.Sent, part, func() { w.prepareRedo(part.Redo, then) })
}

// sendSalvaged sends one piece for each of the copies that are left.
func (w *World) sendSalvaged(sent *orders.Salvage, part *rescue.GroupPlan, then func()) {
	if sent == nil || sent.Pieces == len(part.Salvaged) {
		then()
		return
	}
	s := part.Salvaged[sent.Pieces]
	send := func(items []byte) {
		var piece []byte
		_ = session.ReadItems(items, func(it *session.Item) error { // a store has made them
			if s.Takes(it) {
				piece = it.Append(piece)
			}
			return nil
		})
		w.reachSlot(part.Survey, sent.Founder, func(p *Process) {
			p.input(func(time.Duration) {
				if p.voter.AddSalvaged(sent.Name, sent.Pieces, piece) == nil {
					sent.Pieces++
					w.After(w.latency(), func() { w.sendSalvaged(sent, part, then) })
				}
			})
		})
	}
	if s.From.Saved != "" {
		send(w.fleet.salvages[s.From.Saved])
		return
	}
	w.dataGroups()[s.From.Group].readCopy(s.From.Survey, s.HashSlots, func(c voter.Copy, items []byte) {
		if s.IsIn(c.HashSlots) {
			send(items)
		}
	})
}
