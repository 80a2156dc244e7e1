package voter

import (
	"errors"
	"time"

	"example.com/muster/internal/roster"
)

// Survey gathers evidence for an operator, and calls done from a later Work or input.
func (v *Voter) Survey(now time.Duration, done func(Plan, error)) {
	v.now = now
	if v.dir.own == nil || v.resigning() {
		done(Plan{}, errBusy)
		return
	}
	v.coordinator.surveyForOperator(done)
}

// Obey starts to carry out an order. Status shows what comes of it.
func (v *Voter) Obey(now time.Duration, o Order) error {
	v.now = now
	if err := o.verify(&v.cfg); err != nil {
		return err
	}
	switch rc, c := v.coordinator.rollCall, v.claimant(); {
	case rc != nil && rc.ballot == o.Ballot:
		// A repeat. Beginning again would ask for a term that all have promised already.
	case v.dir.own == nil || v.promiser() != nil:
		return errBusy
	case o.restores() && v.member() != nil && !v.member().mayStopFor(&o):
		// A follower that has yet to hear of the opening would promise, and lose its seat for nothing.
		return errors.New("this restore has opened the group already")
	case o.Kind != Replace && o.Ballot.Term%roster.Slots == uint64(v.cfg.Slot):
		v.coordinator.abandon()
		v.coordinator.beginRollCall(o.Ballot, o.Logs, &o)
	case o.replaces(v.self) && c != nil:
		c.obey(&o)
	default:
		return errors.New("the order is not for this process as it is now; run the command again")
	}
	return nil
}
