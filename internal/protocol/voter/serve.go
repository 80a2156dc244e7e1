package voter

import (
	"cmp"
	"errors"
	"time"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
)

// Submit hands the voter a request. The caller bounds how many are unfinished.
func (v *Voter) Submit(now time.Duration, r *Request) {
	v.clock.Now = now
	r.deadline, r.lost = v.clock.WaitForLeader(), false
	m := v.member()
	r.misjudged = r.Screened && (m == nil || !m.hasRoster()) && (len(r.Writes()) > 0 || r.HasRecalls())
	r.beginWait(now)
	v.queue.push(r)
	if l := v.leader(); l != nil {
		l.pacing.Arrived()
	}
}

// refuseWaiting refuses the waiting requests that will not be served here. During
// an election it holds them for a moment instead, since clients use up their
// retries faster than a leader can be elected.
func (v *Voter) refuseWaiting() {
	q := v.queue
	if len(q.requests) == 0 {
		return
	}
	refusal, count := v.certainRefusal(), len(q.requests)
	if refusal == nil {
		count = 0
		for count < len(q.requests) && q.requests[count].deadline.Over() {
			count++
		}
		if count == 0 {
			return
		}
		refusal = &Refusal{Kind: TryAgain, Reason: "the group is busy or between leaders"}
	}
	for _, r := range q.pop(count) {
		r.Client.Done(r, refusal)
	}
}

// certainRefusal returns nil if waiting might help.
func (v *Voter) certainRefusal() *Refusal {
	if v.Leads() {
		return nil
	}
	if addr, ok := v.redirect(); ok {
		return &Refusal{Kind: Moved, Leader: addr}
	}
	state, reason := v.state()
	needsOperator := state == Refused || state == RecoveryRequired || state == Unformed
	if v.stopped || needsOperator || v.outage.Lasts() {
		return &Refusal{Kind: Down, Reason: reason}
	}
	return nil
}

// Ready calls done with nil if this process is its slot's current incarnation,
// as confirmed by a quorum and a witness after this call. Nothing is cached, since a process
// can be frozen between any two instructions.
func (v *Voter) Ready(now time.Duration, done func(error)) { v.confirm(now, nil, done) }

// UpToDate is Ready, but also needs this voter to have stored all that was committed before the call.
// A follower applies entries before its own disk has them, so one with a slow disk can be ready and far behind.
func (v *Voter) UpToDate(now time.Duration, done func(error)) {
	if check := v.confirm(now, nil, done); check != nil {
		check.needsStored = true
	}
}

// confirm is a linearizable read by any voter. It calls look, if that is set, once a
// quorum has confirmed the applied state, and done once what look has found may be shown.
func (v *Voter) confirm(now time.Duration, look func(), done func(error)) *readyCheck {
	v.clock.Now = now
	if m := v.member(); m != nil && m.standing() == roster.Seated && v.coordinator.finding.state == "" &&
		!m.writer.timer.Hangs() {
		return m.readiness.add(m.notes.thenAwait(look, done))
	}
	_, reason := v.state()
	done(errors.New(reason))
	return nil
}

// Export calls done with the sessions and the status as they were at an instant after this call, which a
// quorum has confirmed. A follower can do this too. The caller closes the export.
func (v *Voter) Export(now time.Duration, done func(*session.Export, Status, error)) {
	var export *session.Export
	var status Status
	v.confirm(now, func() { export, status = v.export(), v.Status() }, func(err error) {
		switch {
		case export == nil:
			done(nil, status, cmp.Or(err, errors.New(closedReason)))
		case err != nil:
			export.Close()
			done(nil, status, err)
		default:
			done(export, status, nil)
		}
	})
}

// export returns nil while a restore has the group closed.
func (v *Voter) export() *session.Export {
	if v.Sessions().Restoration().Closed {
		return nil
	}
	return v.Sessions().ExportWithReplies(v.firstGroups(), v.cfg.Group)
}

// Leads reports whether the voter believes that it leads, and so would try to serve a request.
func (v *Voter) Leads() bool { return v.leader() != nil }

// noSessions is an empty store, and stays so.
var noSessions = session.New()

// Sessions returns what has been applied here, for its sizes and its hash slots. It is
// empty unless the process is a member. It may be out of date, and must not be changed.
func (v *Voter) Sessions() *session.Store {
	if m := v.member(); m != nil {
		return m.Sessions
	}
	return noSessions
}

// LeaderSessions returns the applied state, for reading, or nil unless the voter leads.
func (v *Voter) LeaderSessions() *session.Store {
	if l := v.leader(); l != nil {
		return l.Sessions
	}
	return nil
}
