// Package coalesce lets a busy client serve all its connections in turns, as a network
// card coalesces interrupts.
//
// With calls spread over hundreds of groups, each command and each reply travels alone.
// Go's network poller then wakes a thread for nearly every packet, which on a small
// virtual machine costs more than all the rest of a call. A [Poller] takes connections
// away from it. Between turns nothing waits on them, so a packet wakes nobody, and
// commands gather into fewer writes. Each turn takes the input of every connection, and
// wakes every writer that waits for it.
//
// A pause delays every call by about its length, half on the way out and half on the way
// back. So there is none until wake-ups are frequent enough to threaten the client's
// processors, and from there it grows with their rate. See meter.go.
//
// A goroutine that makes most of a connection's calls may read the replies itself: see [Attendant].
//
// Only Linux has this. Elsewhere a Poller does nothing.
package coalesce

import "time"

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// DeliveryTime is how long Linux tries to deliver what has been written, before it ends the connection.
// A process that is frozen cannot do that itself, and a repeat that arrives after its ID is forgotten applies twice.
const DeliveryTime = 10 * time.Second

func repeat(take func(*Attendant) error) (err error) {
	for err == nil {
		err = take(nil)
	}
	return err
}
