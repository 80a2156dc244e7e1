package main

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wmnsk/go-pfcp/ie"
	"github.com/wmnsk/go-pfcp/message"
)

// PFCP's timer T1 and counter N1.
const (
	resendAfter = 500 * time.Millisecond
	maxSends    = 10
)

var loopback = net.IPv4(127, 0, 0, 1)

func nodeID(name string) *ie.IE { return ie.NewNodeID("", "", name+".example") }

// An endpoint sends and answers PFCP requests (3GPP TS 29.244) over UDP.
type endpoint struct {
	conn     *net.UDPConn
	sequence atomic.Uint32
	waiting  sync.Map // sequence number -> chan message.Message
}

// A handler answers a request, or returns nil to ignore it.
type handler func(from netip.AddrPort, request message.Message) message.Message

func listenPFCP(handle handler) (*endpoint, error) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: loopback})
	if err != nil {
		return nil, err
	}
	e := &endpoint{conn: conn}
	go e.receive(handle)
	return e, nil
}

func (e *endpoint) receive(handle handler) {
	for {
		buf := make([]byte, 1500) // a parsed message keeps it
		n, from, err := e.conn.ReadFromUDPAddrPort(buf)
		if err != nil {
			return
		}
		m, err := message.Parse(buf[:n])
		if err != nil {
			continue
		}
		if !isResponse(m) {
			go e.answer(from, m, handle)
		} else if waiter, ok := e.waiting.LoadAndDelete(m.Sequence()); ok {
			waiter.(chan message.Message) <- m
		}
	}
}

func (e *endpoint) answer(from netip.AddrPort, request message.Message, handle handler) {
	if response := handle(from, request); response != nil {
		response.SetSequenceNumber(request.Sequence())
		_ = e.send(from, response) // if it is lost, the request comes again
	}
}

func isResponse(m message.Message) bool {
	switch m.MessageType() {
	case message.MsgTypeAssociationSetupResponse, message.MsgTypeSessionEstablishmentResponse,
		message.MsgTypeSessionModificationResponse, message.MsgTypeSessionDeletionResponse,
		message.MsgTypeSessionReportResponse:
		return true
	}
	return false
}

func (e *endpoint) send(to netip.AddrPort, m message.Message) error {
	buf := make([]byte, m.MarshalLen())
	err := m.MarshalTo(buf)
	if err == nil {
		_, err = e.conn.WriteToUDPAddrPort(buf, to)
	}
	return err
}

// ask sends a request until it gets a response, which must be an R.
func ask[R message.Message](ctx context.Context, e *endpoint, to netip.AddrPort, request message.Message) (none R, err error) {
	sequence, waiter := e.sequence.Add(1)%(1<<24), make(chan message.Message, 1)
	request.SetSequenceNumber(sequence)
	e.waiting.Store(sequence, waiter)
	defer e.waiting.Delete(sequence)
	for range maxSends {
		if err := e.send(to, request); err != nil {
			return none, err
		}
		select {
		case m := <-waiter:
			if response, ok := m.(R); ok {
				return response, nil
			}
			return none, fmt.Errorf("%s answered a %s with a %s", to, request.MessageTypeName(), m.MessageTypeName())
		case <-ctx.Done():
			return none, ctx.Err()
		case <-time.After(resendAfter):
		}
	}
	return none, fmt.Errorf("%s does not answer a %s", to, request.MessageTypeName())
}

// A refusal is a PFCP cause other than acceptance.
type refusal uint8

func (r refusal) Error() string { return fmt.Sprintf("refused with PFCP cause %d", uint8(r)) }

func accepted(cause *ie.IE) error {
	if cause == nil {
		return refusal(ie.CauseMandatoryIEMissing)
	}
	value, err := cause.Cause()
	if err == nil && value != ie.CauseRequestAccepted {
		return refusal(value)
	}
	return err
}
