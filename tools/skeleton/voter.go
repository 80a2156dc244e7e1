package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	ringSize, blockSize = 16 << 20, 4096
	// A round is its number, its length and the values written. An acknowledgement is the number.
	roundHeader, ackSize = 8, 4
)

func voter() {
	time.AfterFunc(time.Duration(*seconds)*time.Second+time.Minute, func() { log.Fatal("no load came, or it never ended") })
	disk := newRing()
	listener := must(net.Listen("tcp", ":"+port(*group, *me)))
	if *me == leaderOf(*group) {
		lead(listener, disk)
	} else {
		follow(must(listener.Accept()), disk)
	}
}

// ring is a log in blocks already written, which are the cheapest to sync.
type ring struct {
	file *os.File
	at   int64
}

func newRing() *ring {
	f := must(os.CreateTemp(*dir, fmt.Sprintf("g%d-s%d-", *group, *me)))
	check(os.Remove(f.Name()))
	for range ringSize / blockSize {
		must(f.Write(make([]byte, blockSize)))
	}
	check(f.Sync())
	return &ring{file: f}
}

func (r *ring) store(b []byte) {
	if len(b) == 0 {
		return
	}
	if r.at+int64(len(b)) > ringSize {
		r.at = 0
	}
	r.at += int64(must(r.file.WriteAt(b, r.at)))
	check(syscall.Fdatasync(int(r.file.Fd())))
}

func follow(leader net.Conn, disk *ring) {
	r, head := bufio.NewReaderSize(leader, bufferSize), make([]byte, roundHeader)
	var values []byte
	for fill(r, head) {
		n := int(binary.LittleEndian.Uint32(head[ackSize:]))
		if values = slices.Grow(values[:0], n)[:n]; fill(r, values) {
			disk.store(values)
			leader.Write(head[:ackSize]) // a failure shows in the next read
		}
	}
}

func fill(r io.Reader, b []byte) bool {
	_, err := io.ReadFull(r, b)
	return err == nil
}

// batch is what has arrived since the last round began.
type batch struct {
	mu             sync.Mutex
	round, replies []byte
	wake           chan struct{}
}

func lead(listener net.Listener, disk *ring) {
	followers, acks := dialFollowers()
	client := must(listener.Accept())
	next := &batch{round: make([]byte, roundHeader), wake: make(chan struct{}, 1)}
	go next.gather(client)

	round, replies := make([]byte, roundHeader), []byte(nil)
	for number := uint32(1); ; number++ {
		<-next.wake
		began := time.Now()
		next.mu.Lock()
		round, next.round = next.round, round[:roundHeader]
		replies, next.replies = next.replies, replies[:0]
		next.mu.Unlock()

		binary.LittleEndian.PutUint32(round, number)
		binary.LittleEndian.PutUint32(round[ackSize:], uint32(len(round)-roundHeader))
		for _, f := range followers {
			f.Write(round)
		}
		disk.store(round[roundHeader:])
		for copies := 1; copies <= slots/2; {
			if <-acks == number {
				copies++
			}
		}
		client.Write(replies)
		time.Sleep(*pace - time.Since(began))
	}
}

func dialFollowers() (followers []net.Conn, _ <-chan uint32) {
	acks := make(chan uint32, 1<<16)
	for slot := range slots {
		if slot == *me {
			continue
		}
		c := dial(*group, slot)
		followers = append(followers, c)
		go func() {
			for r, ack := bufio.NewReader(c), make([]byte, ackSize); fill(r, ack); {
				acks <- binary.LittleEndian.Uint32(ack)
			}
		}()
	}
	return followers, acks
}

// gather reads requests into the batch, and ends the process when the client hangs up.
func (b *batch) gather(client net.Conn) {
	r, buf := bufio.NewReaderSize(client, bufferSize), make([]byte, requestSize+valueSize)
	request, value := buf[:requestSize], buf[requestSize:]
	for fill(r, request) && (request[0] == 'r' || fill(r, value)) {
		b.mu.Lock()
		if request[0] == 'w' {
			b.round, b.replies = append(b.round, value...), append(b.replies, request...)
		} else {
			b.replies = append(b.replies, buf...)
		}
		b.mu.Unlock()
		if r.Buffered() == 0 {
			select {
			case b.wake <- struct{}{}:
			default:
			}
		}
	}
	os.Exit(0)
}
