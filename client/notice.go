package client

import (
	"bytes"
	"slices"
	"sync"
)

// A leader that has been sent EXPIRED.NOTIFY or EVENTS.NOTIFY later sends a notice, which comes between
// two replies and is none itself. So a consumer waits with no call in flight.
var noticePrefix = []byte("*2\r\n+")

// A listener is a feed's place to wait. Each channel has room for one signal.
type listener struct {
	family, consumer  string
	readNow, askAgain chan struct{}
}

// listeners are a group's. They have a mutex of their own, so that any goroutine may tell them something.
type listeners struct {
	mu  sync.Mutex
	all []*listener
}

func (ls *listeners) add(family, consumer string) *listener {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := &listener{family, consumer, make(chan struct{}, 1), make(chan struct{}, 1)}
	ls.all = append(ls.all, l)
	return l
}

func (ls *listeners) remove(l *listener) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.all = slices.DeleteFunc(ls.all, func(other *listener) bool { return other == l })
}

// take reports whether what has arrived is a notice, and passes it on if so.
func (ls *listeners) take(arrived []byte) bool {
	rest, ok := bytes.CutPrefix(arrived, noticePrefix)
	if !ok {
		return false
	}
	family, rest, _ := bytes.Cut(rest, []byte("\r\n"))
	switch string(family) {
	case allExpiries, selectedEvents:
	case "RENOTIFY":
		ls.askAgain()
		return true
	default:
		return false
	}
	consumer := (&fields{rest, new(error)}).text()
	ls.mu.Lock()
	defer ls.mu.Unlock()
	// The first is the newest, in case an older one is about to end.
	for _, l := range slices.Backward(ls.all) {
		if l.family == string(family) && l.consumer == consumer {
			signal(l.readNow)
			break
		}
	}
	return true
}

// askAgain tells all that no notice will come for what they have asked so far.
func (ls *listeners) askAgain() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, l := range ls.all {
		signal(l.askAgain)
	}
}
