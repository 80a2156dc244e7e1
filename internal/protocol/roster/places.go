package roster

// Places is what fleet.toml says of where a group's processes run. It can only hold a roll call back. Either function may be nil.
type Places struct {
	// InFirstZone is set in a fleet of two zones, and tells the processes that an operator could keep while giving up the witnesses' majority.
	InFirstZone func(Process) bool
	// InService reports whether a process's address is one of its slot's homes or its heir's, on a host that is not marked lost.
	InService func(Process) bool
}
