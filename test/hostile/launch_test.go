//go:build full

package hostile

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
)

// launch starts the attack, once all of its connections are open. Each connects again if it is closed, as by QUIT.
// Stopping it returns an error if a reply was malformed, or was a refusal that it had not agreed to.
func (a *attack) launch(g *group, addr string) (stop func() error) {
	var (
		connected, running sync.WaitGroup
		ctx, cancel        = context.WithCancel(g.t.Context())
		wrong              = make(chan error, 1)
		commands           = a.stream()
	)
	report := func(err error) {
		if err != nil {
			select {
			case wrong <- err:
			default:
			}
		}
	}
	conns := max(1, a.crowd.conns)
	connected.Add(conns)
	for i := range conns {
		first := make(chan struct{})
		arrived := sync.OnceFunc(func() { close(first); connected.Done() })
		running.Go(func() {
			defer arrived()
			defer func() { asSetback(recover()) }() // the bystander will meet it too
			for ctx.Err() == nil {
				c := a.connect(g, addr, i)
				arrived()
				connected.Wait()
				forget := context.AfterFunc(ctx, func() { c.Close() })
				report(a.drive(c, commands))
				forget()
				c.Close()
			}
		})
		<-first
	}
	return func() error {
		cancel()
		running.Wait()
		close(wrong)
		return <-wrong
	}
}

func (a *attack) bufferSize() int {
	if a.crowd.conns > 0 {
		return smallBuffer
	}
	return largeBuffer
}

func (a *attack) stream() stream {
	if a.crowd.habit == pipelines {
		return newStream(a.commands, a.bufferSize())
	}
	return newStream(a.commands, 1)
}

// connect opens the attack's ith connection.
func (a *attack) connect(g *group, addr string, i int) *client {
	c, err := dialWithBuffer(addr, g.Patience, a.bufferSize())
	if err != nil {
		panic(setback{err})
	}
	tcp := c.Conn.(*net.TCPConn)
	tcp.SetLinger(0)
	if a.crowd.conns > 0 {
		tcp.SetWriteBuffer(4 * smallBuffer) // or the kernel would hold megabytes for each
		c.must(append([]string{"AUTH"}, g.logins[i%a.crowd.users]...)...)
	}
	if a.unordered {
		c.must("CLIENT", "UNORDERED")
	}
	for _, words := range a.greeting {
		c.must(words...)
	}
	return c
}

// drive sends commands again and again, until the connection ends or a reply is wrong.
func (a *attack) drive(c *client, commands stream) error {
	w := bufio.NewWriterSize(c, a.bufferSize())
	switch {
	case a.crowd.habit == parks:
		c.Write(longCommand[:min(len(longCommand)-1, parkedBytes/a.crowd.conns)])
		_, err := a.listen(c, 1)
		return err
	case a.deaf:
		commands.flood(w)
		return nil
	case a.crowd.habit == pipelines:
		go commands.flood(w)
		_, err := a.listen(c, -1)
		return err
	}
	for {
		commands.send(w)
		if open, err := a.listen(c, len(a.commands)); !open {
			return err
		}
	}
}

// listen reads so many replies, or all if that is negative, unless the connection ends or one is wrong.
func (a *attack) listen(c *client, replies int) (open bool, wrong error) {
	var atoms []string
	for ; replies != 0; replies-- {
		var err error
		atoms, err = c.read(atoms[:0])
		switch {
		case errors.Is(err, errMalformed):
			return false, err
		case err != nil:
			return false, nil
		case !a.unordered && isError(atoms, "TRYAGAIN"):
			return false, fmt.Errorf("an ordered connection got %s", atoms[0])
		}
	}
	return true, nil
}
