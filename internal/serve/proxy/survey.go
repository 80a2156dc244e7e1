package proxy

import (
	"sync"

	"example.com/muster/internal/serve/frontend/resp"
)

// A survey says where the writes of a departed connection go. Until it is made, they may go anywhere, and all commands wait.
// It needs no answer from the fleet: the reader makes it at the end of the input, or the intake does if it gets there first.
type survey struct {
	once sync.Once
	made chan struct{} // is closed once the next five are set
	// unstarted has the writes that had no jobs yet, and all has the others too.
	unstarted, all hashSlotSet
	tours          int // counts the writes that go everywhere
	// fence has the arguments of an OWNER.FENCE, if no other of them goes everywhere. hasOneDatabase means that those say all.
	fence          string
	hasOneDatabase bool

	// The rest is where the command that the reader is handling begins. mu also guards the input's buffer.
	mu          sync.Mutex
	from        int
	framer      resp.Framer
	transaction []int // the hash slot of an open one
	printer     printer
	database    int
}

// nextCommand is input.next, and notes the place.
func (c *conn) nextCommand(limit int) ([][]byte, error) {
	s := &c.departure.survey
	s.mu.Lock()
	defer s.mu.Unlock()
	s.from, s.framer, s.transaction = c.input.taken, c.input.framer, s.transaction[:0]
	s.printer, s.database = printer{}, c.database
	if t := c.transaction; t != nil {
		s.printer = printer{inTransaction: true, transaction: t.digest}
	}
	if t := c.transaction; t != nil && t.keys > 0 {
		s.transaction = append(s.transaction, t.hashSlot)
	}
	return c.input.next(limit)
}

// makeSurvey looks at the input before the jobs, so that it cannot miss a write that passes from one to the other.
func (c *conn) makeSurvey() {
	s := &c.departure.survey
	s.once.Do(func() {
		c.parting()
		prints := c.surveyInput()
		c.endSolo()
		s.all = s.unstarted.clone()
		s.all.add(c.jobs.hashSlotsWritten())
		c.noteGivenUp(prints)
		close(s.made)
	})
}

// surveyInput takes the hash slots that the writes would have in any database. Input that it cannot see may write anything.
// It returns the fingerprints of the writes that it can see, in order, each for the database that it is sent to.
func (c *conn) surveyInput() (prints []fingerprint) {
	s := &c.departure.survey
	s.mu.Lock()
	defer s.mu.Unlock()
	ahead, whole := c.in.rest()
	s.unstarted.unseen = !whole
	if !whole {
		return nil
	}
	s.unstarted.add(s.transaction)
	databases, selected, printer := c.server.cfg.Databases, s.database, s.printer
	for cmd, words := range c.server.commandsIn(s.framer, append([]piece{{bytes: c.input.buf[s.from:]}}, ahead...)) {
		if words == nil || !cmd.Takes(len(words)) {
			printer.doomed = printer.inTransaction
			continue
		}
		selected = databases.after(selected, cmd, words, printer.inTransaction)
		writes := cmd.alwaysWrites()
		if !writes && cmd.rules&neverQueued == 0 && !printer.inTransaction {
			continue
		}
		s.unstarted.subscribes = s.unstarted.subscribes || cmd.rules&changesConsumer != 0
		if cmd.rules&everyHashSlot != 0 {
			s.tours++
			s.fence = ""
			if s.tours == 1 && cmd.Name == "OWNER.FENCE" {
				s.fence, s.hasOneDatabase = argumentsOf(words[1:]), len(databases) == 1
			}
		}
		for number, prefix := range databases {
			_, prefixed := cmd.appendOwn(nil, nil, prefix, words)
			if number == selected {
				if print := printer.take(cmd, prefixed); print != 0 && len(prints) < mostGivenUp {
					prints = append(prints, print)
				}
			}
			if writes {
				r := c.server.reachOf(cmd, prefixed)
				s.unstarted.everywhere = s.unstarted.everywhere || r.everywhere
				s.unstarted.add(hashSlotsOf(r.routes))
			}
		}
	}
	return prints
}
