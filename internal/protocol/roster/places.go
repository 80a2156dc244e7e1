package roster

// Places is what fleet.toml says of where a group's processes run. It can only hold a roll call back. Each function may be nil.
type Places struct {
	// InFirstZone is set in a fleet of two zones, and tells the processes that an operator could keep while giving up the witnesses' majority.
	InFirstZone func(Process) bool
	// InService reports whether a process's address is one of its slot's homes or its heir's, on a host that is not marked lost.
	InService func(Process) bool
	// Unlisted is set with InFirstZone, and tells the processes that a take-over would not look for, such as one that was started by hand.
	Unlisted func(Process) bool
}

// SpeaksForFirstZone reports whether a witness's voter would know if the second zone had been given up.
func (p Places) SpeaksForFirstZone(o Occupant) bool {
	return p.InFirstZone != nil && p.InFirstZone(o.Process) && !o.Unvouched && (p.Unlisted == nil || !p.Unlisted(o.Process))
}

// IsUnvouched reports whether a process that takes a witness's seat with no operator's order would be in the first zone, and not
// on the disk of one that spoke for it. The second zone can seat such a process alone, and it knows nothing of `site lose`.
// So it counts only once a group has had a receipt, which no witness that has been given up is asked for.
func (p Places) IsUnvouched(heir Process, seat *Seat, hasItsDisk bool) bool {
	return p.InFirstZone != nil && p.InFirstZone(heir) && !(hasItsDisk && p.SpeaksForFirstZone(seat.Successor()))
}

// MayBeUnvouched is IsUnvouched for a process whose file names no first zone, though another's does. Any address may be there.
func MayBeUnvouched(heir Process, seat *Seat, hasItsDisk bool) bool {
	last := seat.Successor()
	return !hasItsDisk || last.Unvouched || last.Addr != heir.Addr
}
