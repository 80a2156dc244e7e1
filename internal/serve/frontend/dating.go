package frontend

import (
	"cmp"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/writeid"
)

// The store refuses a late repeat by its ID's birth (session/horizon.go). This file keeps out the IDs for which that
// would not work. Such a write is still recalled, since an earlier attempt may have been applied under another leader's clock.

const (
	tooLate = resp.Failure("TOOLATE the ID is older than what the group remembers, so an earlier attempt may have been applied: " +
		"read the session. If the write is new, check this client's clock")
	undatedID = resp.Failure("ERR the ID must be dated: use a UUIDv7, or <unix ms>-<anything>, " +
		"with the time at which the write was first made in 13 digits")
	futureID = resp.Failure("ERR the ID is dated more than 5 s ahead of the leader's clock: correct whichever clock is wrong")
)

type dating struct {
	// now is read at most once for each batch of input. It is zero until then.
	now       writeid.Birth
	tolerated map[string]writeid.Tally // see Stats.ToleratedIDs
}

// judgeID returns the refusal of a parsed command for its ID, if it must not be performed.
func (c *Conn) judgeID(call *resp.Call) resp.Failure {
	if len(call.Op.ID) == 0 || !call.Op.Kind.Writes() {
		return ""
	}
	s := c.service
	birth, dated := writeid.BirthOf(call.Op.ID)
	var refusal resp.Failure
	switch {
	case !dated && c.deadline != 0 && !call.PassesOnID():
		return ""
	case !dated:
		refusal = undatedID
	case birth > s.presentBirth().Add(writeid.MaxLead):
		refusal = futureID
	case birth < s.presentBirth().Add(-session.IDMemory(s.cfg.IDWindow)):
		refusal = tooLate
	default:
		return ""
	}
	if s.glance() != nil { // no write is refused by a view's date
		s.visit()
		s.dating.now = 0
		return c.judgeID(call)
	}
	switch store := s.cfg.Backend.Sessions(); {
	case !store.DatesIDs():
		s.tolerate(c.user.Name)
		return ""
	case refusal == tooLate && !store.HasForgottenLater(birth):
		return "" // so this voter's clock alone never makes a write too late
	}
	return refusal
}

// judgeIDs returns the first such refusal in a transaction.
func (c *Conn) judgeIDs(t *transaction) (first resp.Failure) {
	for _, q := range t.queue {
		if q.call != nil {
			first = cmp.Or(first, c.judgeID(q.call))
		}
	}
	return first
}

// guardIDs has the store judge the IDs of a transaction's writes together. Until the group has
// that feature level, they are judged here, by what has been applied, and it returns their refusal.
func (s *Service) guardIDs(t *transaction, guard *session.Op) resp.Failure {
	withIDs, writes := *guard, 0
	for _, q := range t.queue {
		if q.call != nil && q.call.Op.Kind.Writes() {
			withIDs.AddIDOf(&q.call.Op)
			writes++
		}
	}
	switch {
	case writes < 2:
	case s.hasLevel(session.GuardedIDsLevel):
		*guard = withIDs
	case s.cfg.Backend.Sessions().AnyIsTooLate(&withIDs):
		return tooLate
	}
	return ""
}

func (s *Service) presentBirth() writeid.Birth {
	if s.dating.now == 0 {
		s.dating.now = writeid.BirthAt(s.date())
	}
	return s.dating.now
}

func (s *Service) tolerate(user string) {
	d := &s.visit().dating
	if !s.cfg.Backend.Leads() { // its store may be empty, and the leader will count the write
		return
	}
	if d.tolerated == nil {
		d.tolerated = map[string]writeid.Tally{}
	}
	d.tolerated[user] = d.tolerated[user].Plus(writeid.Tally{Writes: 1, Last: s.presentBirth().Time()})
}
