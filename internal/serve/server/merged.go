package server

import (
	"errors"
	"net"
	"sync"
)

// A mergedListener accepts the connections of several. Its address is the first's.
type mergedListener struct {
	all      []net.Listener
	accepted chan accepted
	closed   chan struct{}
	once     sync.Once
}

type accepted struct {
	conn net.Conn
	err  error
}

func mergeListeners(all []net.Listener) net.Listener {
	if len(all) == 1 {
		return all[0]
	}
	m := &mergedListener{all: all, accepted: make(chan accepted), closed: make(chan struct{})}
	for _, ln := range all {
		go m.acceptFrom(ln)
	}
	return m
}

func (m *mergedListener) acceptFrom(ln net.Listener) {
	for {
		conn, err := ln.Accept()
		select {
		case m.accepted <- accepted{conn, err}:
		case <-m.closed:
			if err == nil {
				conn.Close()
			}
			return
		}
	}
}

func (m *mergedListener) Accept() (net.Conn, error) {
	select {
	case a := <-m.accepted:
		return a.conn, a.err
	case <-m.closed:
		return nil, net.ErrClosed
	}
}

func (m *mergedListener) Addr() net.Addr { return m.all[0].Addr() }

func (m *mergedListener) Close() (err error) {
	m.once.Do(func() { close(m.closed) })
	for _, ln := range m.all {
		err = errors.Join(err, ln.Close())
	}
	return err
}

// Parts lets loop.Accept set their backlogs.
func (m *mergedListener) Parts() []net.Listener { return m.all }
