package roster

// A witness of five slots becomes one of six while it serves:
//
//	widen   the sixth slot appears, with an absent voter, and so does the [Ballast]
//	then    its process takes it by an ordinary handoff
//
// No process is added by the first step. A quorum after it is four of the same five, which meets any three of them.
//
// A log can have that step and yet be given up, while three slots go on as a quorum of five. So until the handoff has seated
// somebody, which shows the step to be committed, the roster is Widening, and a roll call needs each of the first five.

// widen gives the roster its sixth seat. The address is where people would look for its process.
func (r *Roster) widen(claimant Occupant) {
	voter := Occupant{Process: Absent(SixthSlot), Generation: 1, Level: claimant.Level}
	voter.Addr = claimant.Addr
	r.Seats[SixthSlot] = Seat{Voter: voter, Issued: voter.Generation, AbsentSince: Revision{Era: r.Era}}
	r.Widening = true
}
