package resp

// A Codec holds what all the calls and encoders of one voter share. It is for one goroutine.
type Codec struct {
	// Errors counts error replies by their first word.
	Errors  map[string]uint64
	tickets *tickets
}

// NewCodec takes the secret that authenticates alias tokens. All of a fleet's voters need the same one.
func NewCodec(ticketKey []byte) *Codec {
	return &Codec{Errors: map[string]uint64{}, tickets: newTickets(ticketKey)}
}

// NewCall returns a call that is ready for Reset.
func (c *Codec) NewCall() *Call { return &Call{tickets: c.tickets} }

// Encoder returns an encoder that appends to buf, in version 2 or 3 of the protocol.
func (c *Codec) Encoder(buf *[]byte, resp3 bool) Encoder { return Encoder{buf, resp3, c} }
