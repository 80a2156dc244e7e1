package client

import (
	"sync"

	"example.com/muster/internal/store/cacheline"
)

// A stock has idle calls. As a rule each processor has one, so what has just ended there is used next. Unlike
// those of a sync.Pool, the next of each kind is known and can be prefetched. See journal/client-misses.md.
type stock struct {
	short, long []*call // by the room for their commands
}

const (
	// mostInStock is of each kind. The process shares any further calls.
	mostInStock = 1024
	// A short command has no value, or a small one. An idle call keeps buffers of up to maxIdleCommand, but in a stock only of largestInStock.
	shortCommand, largestInStock, maxIdleCommand = 256, 4 << 10, 64 << 10
)

var (
	stocks    = sync.Pool{New: func() any { return new(stock) }}
	idleCalls = sync.Pool{New: func() any { return &call{done: make(chan struct{}, 1)} }}
)

func (s *stock) calls(length int) *[]*call {
	if length <= shortCommand {
		return &s.short
	}
	return &s.long
}

// takeCall returns an empty call for a command with so long a value. It prefetches the next, for one of about the same length.
func takeCall(length int) *call {
	if length > largestInStock {
		return idleCalls.Get().(*call)
	}
	s := stocks.Get().(*stock)
	idle := s.calls(length)
	last := len(*idle) - 1
	if last < 0 {
		stocks.Put(s)
		return idleCalls.Get().(*call)
	}
	c := (*idle)[last]
	(*idle)[last], *idle = nil, (*idle)[:last]
	if last > 1 {
		next := (*idle)[last-1]
		next.prefetchBody(length + shortCommand/2)
		if length > 0 {
			cacheline.Prefetch(next.write)
		}
		if next.task != nil {
			cacheline.Prefetch(next.task)
		}
		(*idle)[last-2].prefetch()
	}
	stocks.Put(s)
	return c
}

func (c *call) recycle() {
	if c.abandonedIn != nil || cap(c.body) > maxIdleCommand {
		return
	}
	body, done, replyBuffer, write, task := c.body[:0], c.done, c.replyBuffer, c.write, c.task
	*c = call{}
	c.body, c.done, c.replyBuffer, c.write, c.task = body, done, replyBuffer, write, task
	s := stocks.Get().(*stock)
	if idle := s.calls(cap(body)); len(*idle) < mostInStock && cap(body)+cap(replyBuffer) <= largestInStock {
		*idle = append(*idle, c)
	} else {
		idleCalls.Put(c)
	}
	stocks.Put(s)
}

// taskOf returns an empty task, which is recycled with the call.
func taskOf(c *call) *task {
	if c.task == nil {
		c.task = new(task)
	}
	return c.task
}

func (k *task) recycle() {
	c := k.call
	*k = task{}
	if c != nil {
		c.recycle()
	}
}
