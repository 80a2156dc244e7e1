package frontend

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/tuning/turns"
)

// EXPIRED.NOTIFY is redirected and refused like any read. Its reply comes at
// once, and the connection then waits for a notice while it carries other commands. Nothing about
// that is replicated: a voter that stops leading tells its connections to ask again.

// A feedWait has the connections that wait for one consumer's events.
type feedWait struct {
	consumer []byte
	flags    session.Flags // Selective, or none
	notice   string
	turns.Queue[*Conn]
}

func (s *Service) findFeedWait(consumer []byte, flags session.Flags) *feedWait {
	for _, w := range s.feedWaits {
		if w.flags == flags && slices.Equal(w.consumer, consumer) {
			return w
		}
	}
	return nil
}

// noteConsumer acts on the result of a consumer's command. It returns the result to reply with.
func (c *Conn) noteConsumer(cmd *command, res *session.Result) *session.Result {
	notifies := cmd.Traits&resp.Notifies != 0
	if cmd.Kind == session.Subscription && !notifies || len(res.Key) == 0 {
		return res
	}
	s := c.service.visit()
	flags, notice := session.Flags(0), resp.ReadNow
	if cmd.Traits&resp.Selective != 0 {
		flags, notice = session.Selective, resp.ReadEventsNow
	} else if resp.NeedsRenewal(res) {
		c.service.keepActive(res.Key)
	}
	if res.Status != session.OK {
		return res
	}
	w := s.findFeedWait(res.Key, flags)
	if !notifies {
		if w != nil {
			w.Read(c, s.cfg.Backend.Now())
		}
		return res
	}
	if w == nil {
		w = &feedWait{consumer: slices.Clone(res.Key), flags: flags, notice: notice}
		s.feedWaits = append(s.feedWaits, w)
	}
	c.service.ringHome()
	return &session.Result{N: w.Wait(c).Milliseconds()}
}

// mayWaitAtOnce reports whether EXPIRED.NOTIFY may be answered from what a leader has applied. The answer promises
// nothing, and rounds for it would keep an idle group from slowing its heartbeat. But it may overtake no acknowledgement.
func (c *Conn) mayWaitAtOnce() bool {
	return len(c.bursts) == 0 && c.service.visit().cfg.Backend.Leads()
}

// wakeConsumers sends the notices that are due. It returns when the next turn is needed, which is no later than wake.
func (s *Service) wakeConsumers(now, wake time.Duration) time.Duration {
	s.feedWaits = slices.DeleteFunc(s.feedWaits, func(w *feedWait) bool {
		cursor, end, subscribed := s.cfg.Backend.Sessions().Unacknowledged(w.consumer, w.flags)
		if !subscribed || !s.cfg.Backend.Leads() {
			s.notify(w.Waiting(), resp.AskAgain, w.consumer)
			return true
		}
		woken, due := w.Wake(now, cursor, end)
		s.notify(woken, w.notice, w.consumer)
		wake = min(wake, due)
		return w.Idle()
	})
	return wake
}

// notify must be called between turns, when each wire holds only whole replies.
func (s *Service) notify(conns []*Conn, notice string, consumer []byte) {
	for _, c := range conns {
		s.tell(c, func() {
			if !c.ending {
				c.wire.Reserve(replyRoom)
				c.encoder(c.wire.Output()).Notice(notice, consumer)
			}
		})
	}
}

// keepActive keeps a consumer of expiry events active, by logging an acknowledgement of no events.
// If it is lost, the next read repeats it.
func (s *Service) keepActive(consumer []byte) {
	op := &session.Op{Kind: session.Acknowledge, Key: consumer, Fence: session.AnyAnchor, TTL: resp.ActiveFor}
	request := voter.NewRequest(op, func(*session.Result, *voter.Refusal) {})
	request.Chore = true
	s.cfg.Backend.Submit(request)
}
