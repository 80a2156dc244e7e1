package roster

// A Standing is what a roster knows of an incarnation.
type Standing int

const (
	// Seated is a slot's current voter.
	Seated Standing = iota
	// Learning has been admitted and has no vote yet.
	Learning
	// Newer is later than this roster. A process learns its generation only
	// from a committed entry, so it is this roster that lags.
	Newer
	// Superseded was retired or abandoned, and will never count again.
	Superseded
	// OlderEra belongs to an era that a roll call has ended.
	OlderEra
	// Impostor could not have come from any roster.
	Impostor
)

// Refused reports whether the gate is closed to this standing.
func (s Standing) Refused() bool { return s >= Superseded }

func (s Standing) String() string {
	return [...]string{"seated", "learning", "newer", "superseded", "older-era", "impostor"}[s]
}

// Judge is the gate's rule. Every vote, append, response, read confirmation,
// snapshot, applied entry and readiness check passes through it.
//
// It refuses a process that has had a slot and lost it. A copy that is refused
// the slot in the first place never gets an incarnation, and so never comes here.
func (r *Roster) Judge(i Incarnation) Standing {
	if i.Generation == 0 || !Six.Has(i.Slot) {
		return Impostor
	}
	seat := &r.Seats[i.Slot]
	switch {
	case i.Era < r.Era:
		return OlderEra
	case i.Era > r.Era || i.Generation > seat.Issued: // as is any of a sixth slot that it has yet to learn of
		return Newer
	case i.Generation == seat.Voter.Generation && !seat.Retired:
		return Seated
	case i.Generation == seat.Learner.Generation:
		return Learning
	}
	return Superseded
}

// Names reports whether process p is the voter or learner i.
func (r *Roster) Names(p Process, i Incarnation) bool {
	occupant, known := r.Occupant(i)
	return known && occupant.Slot == p.Slot && occupant.Boot == p.Boot
}

// JudgeSender judges a process that says it is incarnation i. The transport
// has proved the process's slot and boot key.
func (r *Roster) JudgeSender(from Process, i Incarnation) Standing {
	occupant, known := r.Occupant(i)
	if from.Slot != i.Slot || known && occupant.Boot != from.Boot {
		return Impostor
	}
	return r.Judge(i)
}
