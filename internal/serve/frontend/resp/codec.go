package resp

import "time"

// A Codec holds what all the calls and encoders of one voter share. It is for one goroutine.
type Codec struct {
	// Errors counts error replies by their first word.
	Errors map[string]uint64
	// Wall is the clock by which new calls turn dates into TTLs. If it is nil, that is the machine's.
	Wall func() time.Time
	// Date is the clock by which replies show the time until an instant.
	Date func() time.Time
	// Alone says that the group began with every hash slot.
	Alone   bool
	tickets *tickets
}

// NewCodec returns one whose alias tokens have no secret, until UseTicketKeys gives them one.
func NewCodec() *Codec {
	c := &Codec{Errors: map[string]uint64{}, Date: time.Now, tickets: new(tickets)}
	c.UseTicketKeys(nil)
	return c
}

// UseTicketKeys issues alias tokens with the first of some secrets, and accepts those of any.
func (c *Codec) UseTicketKeys(keys ...[]byte) { c.tickets.use(keys...) }

// NewCall returns a call that is ready for Reset.
func (c *Codec) NewCall() *Call { return &Call{tickets: c.tickets, wall: c.Wall, alone: c.Alone} }

// Encoder returns an encoder that appends to buf, in version 2 or 3 of the protocol.
func (c *Codec) Encoder(buf *[]byte, resp3 bool) Encoder {
	return Encoder{Buf: buf, resp3: resp3, codec: c}
}
