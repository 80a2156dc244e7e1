package proxy

// An idempotent write is remembered only because it would undo a later one that is refused. So it is refused only if that one may follow.
// The DEL of [DEL l, RPUSH l b] is applied though [DEL l, RPUSH l a] was given up, or the two lists would be mixed.

// An outlook is what the input behind an idempotent write shows.
type outlook int

const (
	mayBeRefused outlook = iota // a write to its hash slot will be, or some of the input cannot be seen
	newWrites                   // those that count twice in its hash slot are all new
	noWrites                    // there is none of those so far
)

// mayUndoARefusal is for the write that the reader is handling.
func (c *conn) mayUndoARefusal(print fingerprint) bool {
	seen := c.lookAhead(print)
	if seen == noWrites && !c.stayedAfter.Equal(c.in.arrived) {
		c.stay()
		c.waitsForReply() // if it has hung up meanwhile, all its input is read first
		seen = c.lookAhead(print)
	}
	return seen == mayBeRefused
}

// lookAhead reads at most recentWrites commands, so that a pipeline's cost does not grow with the square of its length.
func (c *conn) lookAhead(print fingerprint) outlook {
	s, began, database := c.server, c.onset(), c.database
	_, ended := c.in.rest()
	ahead, _, starved := c.in.peek()
	whole := ended || !starved && !c.hasDeparted()
	var printer printer
	reach, left, seenNew := print.hashSlot(), recentWrites, false
	for cmd, words := range s.commandsIn(c.input.framer, append([]piece{{bytes: c.input.unparsed()}}, ahead...)) {
		if left == 0 {
			whole = false
			break
		}
		left--
		if !cmd.Takes(len(words)) {
			continue
		}
		database = s.cfg.Databases.after(database, cmd, words, printer.inTransaction)
		_, prefixed := cmd.appendOwn(nil, nil, s.cfg.Databases[database], words)
		later := printer.take(cmd, prefixed)
		if later == 0 || later.hashSlot() != reach && later.hashSlot() != severalHashSlots && reach != severalHashSlots {
			continue
		}
		switch remembered := s.givenUp.has(later, began); {
		case later.countsTwice() && remembered:
			return mayBeRefused
		case later.countsTwice():
			seenNew = true
		case remembered && later.hashSlot() == severalHashSlots: // as in a sieve
			reach = severalHashSlots
		}
	}
	switch {
	case seenNew:
		return newWrites
	case whole:
		return noWrites
	}
	return mayBeRefused
}
