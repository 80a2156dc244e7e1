package loop

import (
	"slices"
	"sync/atomic"
)

// A loan is a connection's output while a helper encrypts and sends it. The loop does not wait for that. It collects
// later output in the connection's other buffer, and sends none of it until the loan is over.
type loan struct {
	active bool // only the loop uses this
	state  atomic.Int32
	// left is how much was unsent when it was lent, or repaid.
	left atomic.Int64

	// These are the helper's until the state is repaid.
	output
	err error
}

// The states of a loan.
const (
	lent    = iota
	awaited // the helper must wake the loop
	repaid
)

func (c *Conn) mayLend() bool { return (c.urgency == Urgent || c.loop.alwaysHelped) && c.mayWrite() }

// lend has the crew write the output of those urgent connections that have any.
func (l *Loop) lend(helpers int) {
	before := len(l.loans)
	for _, c := range l.dirty {
		if c.mayLend() {
			c.output, c.loan.output = c.loan.output, c.output
			c.loan.active = true
			c.loan.state.Store(lent)
			c.countLoan()
			l.loans = append(l.loans, c)
		}
	}
	assign(&l.crew, helpers, l.loans[before:]...)
}

func (c *Conn) countLoan() { c.loan.left.Store(int64(c.loan.len()) + c.socket.outlet.bytes.Load()) }

// do is a helper's chore, which repays the loan. It lets the loop sleep if all went well.
func (c *Conn) do() {
	err := c.write(&c.loan.output)
	c.loan.err = err
	c.countLoan()
	if c.loan.state.Swap(repaid) == awaited || err != nil {
		c.loop.Post(func() {})
	}
}

// awaitLoan ensures that the loop takes a turn once c's loan has been repaid.
func (c *Conn) awaitLoan() {
	c.loan.state.CompareAndSwap(lent, awaited)
	if c.loan.state.Load() == repaid {
		c.loop.later(func() {})
	}
}

// endLoans takes back the output that helpers are done with, and has this turn's flush act on the results.
func (l *Loop) endLoans() {
	l.loans = slices.DeleteFunc(l.loans, func(c *Conn) bool {
		if c.loan.state.Load() != repaid {
			return false
		}
		switch o := &c.loan.output; {
		case c.closed:
			*o = output{}
		case o.len() > 0:
			c.earlier, c.earlierBytes = slices.Concat(o.earlier, []buffer{o.out}, c.earlier), c.earlierBytes+o.len()
			*o = output{}
		case c.output.len() == 0: // so that most connections need only one buffer
			c.output, *o = *o, c.output
		}
		c.loan.active, c.written = false, writeResult{any: true, err: c.loan.err}
		c.markDirty()
		return true
	})
}
