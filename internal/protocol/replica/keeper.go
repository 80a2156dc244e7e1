package replica

import "encoding/binary"

// ForgetRecords follows the founding of a witness that is formed, or that may have lost writes. See [session.Store.ForgetRecords].
func (r *Replica) ForgetRecords() {
	id := r.Roster.Founding().ID
	r.Sessions.ForgetRecords(binary.LittleEndian.Uint64(id[:]))
	r.RecordLevel()
}
