package proxy

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/openbug"
)

// offer stands in for the Go client, which hands the consumer c a page. It reports whether that has been acknowledged.
func (s *stage) offer() (acknowledged func() bool) {
	ctx, stop := context.WithTimeout(context.Background(), time.Minute)
	name, handled := consumerName{name: "c"}, make(chan error, 1)
	k := &consumer{offers: make(chan *page), stop: stop, idle: time.AfterFunc(idleTime, stop)}
	s.server.consumers.byName[name] = k
	go func() { handled <- s.server.consumers.lend(ctx, k, name, 7, nil) }()
	return func() bool { settle(); return len(handled) > 0 }
}

// borrow returns the cursor of the page that a program reads.
func (p *program) borrow() string {
	p.t.Helper()
	p.send("EVENTS.READ - c")
	const before, after = len("*3 $26 "), len(" :7 *0")
	reply := p.next()
	if len(reply) != before+26+after {
		p.t.Fatalf("the page is %q", reply)
	}
	return reply[before : len(reply)-after]
}

func TestAnAcknowledgementNeverOvertakesAWrite(t *testing.T) {
	for _, unordered := range []bool{false, true} {
		play(t, Config{Unordered: unordered}, func(s *stage) {
			acknowledged, p := s.offer(), s.connect()
			ack := "EVENTS.ACK - c " + p.borrow()
			p.send("SET k 1", ack)
			s.fail("once SET k 1", client.ErrUnavailable)
			p.expect("-ERR not applied...", "-ERR not applied...")
			p.send("SET k 2", ack)
			if acknowledged() {
				s.Fatal("the page is acknowledged, and its write is not applied")
			}
			s.answer("once SET k 2", "+OK")
			p.expect("+OK", "+OK")
			if !acknowledged() {
				s.Fatal("the page is not acknowledged")
			}
		})
	}
}

// The consumer may have been unsubscribed through another proxy since the page was fetched. Here the fleet answers nothing.
func TestOpenBugAPageThatWasFetchedAheadIsLentWithoutAskingTheFleet(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.offer()
		time.Sleep(2 * loanTime)
		p := s.connect()
		p.send("EVENTS.READ - c")
		openbug.Shows(s, strings.HasPrefix(p.next(), "*3 $26"), "a page is lent, though its subscription may have ended")
	})
}

func TestConsumersAreBounded(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		for i := range maxConsumers {
			s.server.consumers.byName[consumerName{name: fmt.Sprint(i)}] = new(consumer)
		}
		p := s.connect()
		p.send("EVENTS.READ - another")
		p.expect("-ERR this proxy is reading too many consumers")
	})
}

func TestAPageHasOneReaderUntilThatHangsUpOrIsSlow(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		acknowledged, first, second, third := s.offer(), s.connect(), s.connect(), s.connect()
		cursor := first.borrow()
		second.send("EVENTS.READ - c BLOCK 1")
		second.expect("*3 $1 0 :0 *0")
		first.hangUp()
		time.Sleep(lingerTime)
		second.borrow()
		time.Sleep(loanTime)
		third.borrow()
		third.send("EXPIRED.ACK - c "+cursor, "EVENTS.ACK - other "+cursor)
		third.expect("+OK", "+OK")
		if acknowledged() {
			s.Fatal("another consumer's name has acknowledged the page")
		}
		s.connect().send("EVENTS.ACK - c " + cursor)
		if !acknowledged() {
			s.Fatal("the page cannot be acknowledged on another connection")
		}
	})
}
