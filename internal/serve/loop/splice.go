package loop

import (
	"cmp"
	"context"
	"io"
	"net"
	"os"
	"time"

	"example.com/muster/internal/config/resolver"
)

// A splice joins a connection to another address. Goroutines copy its bytes, so they take none of the loop's time.
type splice struct {
	names *resolver.Resolver
	addr  string
	ctx   context.Context
	stop  context.CancelFunc
	// begun is set once the connection's own output has left.
	begun bool
}

// Splice stops input, as Close does. But once the output is written, the TCP connection's bytes are copied to
// and from addr, beneath any TLS that it had. That lasts until either side ends, or Abort, and at most so long.
func (c *Conn) Splice(addr string, lifetime time.Duration) {
	if c.closing {
		return
	}
	ctx, stop := context.WithTimeout(context.Background(), lifetime)
	context.AfterFunc(ctx, func() { c.loop.Post(c.Abort) })
	c.closing, c.splice = true, &splice{names: cmp.Or(c.loop.Names, resolver.Default), addr: addr, ctx: ctx, stop: stop}
	c.markDirty()
}

// begin may be called any number of times.
func (s *splice) begin(fd int) {
	if s.begun {
		return
	}
	s.begun = true
	copied, err := duplicate(fd)
	if err != nil {
		s.stop()
		return
	}
	go s.run(os.NewFile(uintptr(copied), "splice"))
}

func (s *splice) run(file *os.File) {
	defer s.stop()
	near, err := net.FileConn(file)
	file.Close()
	if err != nil {
		return
	}
	defer near.Close()
	far, err := s.names.DialContext(s.ctx, "tcp", s.addr)
	if err != nil {
		return
	}
	defer far.Close()
	// A reset discards what the kernel has yet to deliver.
	_ = retransmitSoon(far.(*net.TCPConn)).SetLinger(0)
	go s.copy(far, near)
	go s.copy(near, far)
	<-s.ctx.Done()
}

// copy hides the sockets' types, or io.Copy would take a pipe, and so two more descriptors, for each direction.
func (s *splice) copy(to io.Writer, from io.Reader) {
	defer s.stop()
	_, _ = io.Copy(struct{ io.Writer }{to}, struct{ io.Reader }{from})
}
