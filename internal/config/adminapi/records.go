package adminapi

import "example.com/muster/internal/store/witness"

// RecordsPath is a witness's. Any of its voters answers a GET with [Records] that a quorum has confirmed. Its leader takes
// an encoded witness.Request as a signed POST, and answers with the encoded reply, as a JSON string in base64.
const RecordsPath = "/v1/records"

// Records has, by data group, the encoded reply to a read of its records. The entries of their tails are blank.
type Records map[int][]byte

// LongestReply allows for each of a witness's groups to have several records in which every hash slot is a range of its own.
func (Records) LongestReply() int64 { return 128 << 20 }

// EncodeRecords is the inverse of [Records.Decode].
func EncodeRecords(all map[int]*witness.Reply) Records {
	encoded := Records{}
	for group, reply := range all {
		encoded[group] = reply.Append(nil)
	}
	return encoded
}

// Decode reads the replies.
func (r Records) Decode() (map[int]*witness.Reply, error) {
	all := map[int]*witness.Reply{}
	for group, encoded := range r {
		all[group] = new(witness.Reply)
		if err := all[group].Decode(encoded); err != nil {
			return nil, err
		}
	}
	return all, nil
}
