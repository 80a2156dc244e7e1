package proxy

import (
	"sync"

	"example.com/muster/internal/serve/frontend/resp"
)

// A survey says where the writes of a departed connection go. Until it is made, they may go anywhere, and all commands wait.
// It needs no answer from the fleet: the reader makes it at the end of the input, or the intake does if it gets there first.
type survey struct {
	once sync.Once
	made chan struct{} // is closed once the next two are set
	// unstarted has the writes that had no jobs yet, and all has the others too.
	unstarted, all hashSlotSet

	// The rest is where the command that the reader is handling begins. mu also guards the input's buffer.
	mu          sync.Mutex
	from        int
	framer      resp.Framer
	transaction []int // the hash slot of an open one
}

// nextCommand is input.next, and notes the place.
func (c *conn) nextCommand(limit int) ([][]byte, error) {
	s := &c.departure.survey
	s.mu.Lock()
	defer s.mu.Unlock()
	s.from, s.framer, s.transaction = c.input.taken, c.input.framer, s.transaction[:0]
	if t := c.transaction; t != nil && t.keys > 0 {
		s.transaction = append(s.transaction, t.hashSlot)
	}
	return c.input.next(limit)
}

// makeSurvey looks at the input before the jobs, so that it cannot miss a write that passes from one to the other.
func (c *conn) makeSurvey() {
	s := &c.departure.survey
	s.once.Do(func() {
		c.surveyInput()
		c.endSolo()
		s.all = s.unstarted.clone()
		s.all.add(c.jobs.hashSlotsWritten())
		c.noteGivenUp()
		close(s.made)
	})
}

// surveyInput allows for any database, since the input may select another. Input that it cannot see may write anything.
func (c *conn) surveyInput() {
	s := &c.departure.survey
	s.mu.Lock()
	defer s.mu.Unlock()
	ahead, whole := c.in.rest()
	if !whole {
		s.unstarted.unseen = true
		return
	}
	s.unstarted.add(s.transaction)
	for cmd, words := range c.server.writesIn(s.framer, append([]piece{{bytes: c.input.buf[s.from:]}}, ahead...)) {
		if !cmd.Takes(len(words)) {
			continue
		}
		s.unstarted.subscribes = s.unstarted.subscribes || cmd.rules&changesConsumer != 0
		for _, prefix := range c.server.cfg.Databases {
			_, prefixed := cmd.appendOwn(nil, nil, prefix, words)
			r := c.server.reachOf(cmd, prefixed)
			s.unstarted.everywhere = s.unstarted.everywhere || r.everywhere
			s.unstarted.add(hashSlotsOf(r.routes))
		}
	}
}
