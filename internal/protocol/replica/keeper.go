package replica

import "encoding/binary"

// ForgetRecords follows the founding of a witness that is formed, or that may have lost writes. See [session.Store.ForgetRecords].
func (r *Replica) ForgetRecords() {
	r.Sessions.ForgetRecords(r.foundingSeed())
	r.RecordLevel()
}

// DoubtRecords is like ForgetRecords. See [session.Store.DoubtRecords].
func (r *Replica) DoubtRecords() { r.Sessions.DoubtRecords(r.foundingSeed()) }

func (r *Replica) foundingSeed() uint64 {
	id := r.Roster.Founding().ID
	return binary.LittleEndian.Uint64(id[:])
}
