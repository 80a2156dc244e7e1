package session

import "bytes"

// A Lag is how far one consumer is behind.
type Lag struct {
	Consumer []byte `json:"consumer"`
	// Selective is unset for a consumer of expiries.
	Selective bool `json:"selective"`
	// Unread counts the events that await it, and Missed those that were dropped since it last acknowledged any.
	Unread uint64 `json:"unread"`
	Missed uint64 `json:"missed"`
	// Bytes is the size of its feed. The consumers of expiries share one.
	Bytes int64 `json:"bytes"`
}

// Lags returns every consumer's.
func (s *Store) Lags() (lags []Lag) {
	for f, name := range s.allConsumers() {
		cursor := f.consumers[f.find(name)].cursor
		next := max(cursor, f.first)
		lags = append(lags, Lag{Consumer: name, Selective: f.selection != nil, Unread: f.end() - next, Missed: next - cursor, Bytes: f.bytes})
	}
	return lags
}

// LagsWithGaps also counts the gaps that a restore or a recovery has left as missed, and no gap as unread. It looks as far as a read would.
func (s *Store) LagsWithGaps() []Lag {
	lags := s.Lags()
	for i := range lags {
		lag, f := &lags[i], &s.feed
		if lag.Selective {
			f = s.selective.find(lag.Consumer)
		}
		for next, end := f.end()-lag.Unread, min(f.end(), f.end()-lag.Unread+MaxPage); next < end; next++ {
			if missed, isGap := f.gapAt(next, lag.Consumer); isGap {
				lag.Unread, lag.Missed = lag.Unread-1, lag.Missed+missed
			}
		}
	}
	return lags
}

// gapAt reports whether an event is a gap, and of how many events that tells a consumer.
func (f *feed) gapAt(number uint64, consumer []byte) (missed uint64, isGap bool) {
	if f.selection != nil {
		event, _ := CutEvent(f.event(number))
		return event.Count, event.Kind == gap
	}
	var r record
	isGap = r.parse(f.event(number)) && r.isGap()
	return uint64(bit(bytes.Equal(r.key, consumer))), isGap
}

// TakeDropped returns how many events this replica has dropped for want of room since the last call. That is not replicated state.
func (s *Store) TakeDropped() (n uint64) {
	n = s.feed.takeDropped()
	for _, f := range s.selective.feeds {
		n += f.takeDropped()
	}
	return n
}

// takeDropped writes only if there were some, since the voters of a test share one empty store until they are members.
func (f *feed) takeDropped() uint64 {
	n := f.dropped
	if n > 0 {
		f.dropped = 0
	}
	return n
}
