package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"
)

func load() { fmt.Println(offer(connect())) }

// connect dials every leader, and gives the voters time to settle.
func connect() (conns []net.Conn) {
	for g := range *groups {
		conns = append(conns, dial(g, leaderOf(g)))
	}
	time.Sleep(2 * time.Second)
	return conns
}

// offer runs the load and describes the result. Writes still unanswered a second after the end are
// not in the percentiles, so the load has held only if about 100% were answered.
func offer(conns []net.Conn) string {
	start, length := time.Now(), time.Duration(*seconds)*time.Second
	latencies := make([][]time.Duration, len(conns))
	var wg sync.WaitGroup
	for i, c := range conns {
		go send(c, start, length)
		wg.Go(func() { latencies[i] = receive(c, start, length) })
	}
	wg.Wait()

	writes := slices.Concat(latencies...)
	if len(writes) == 0 {
		log.Fatal("no write was answered")
	}
	slices.Sort(writes)
	percentile := func(p int) time.Duration { return writes[len(writes)*p/100].Round(10 * time.Microsecond) }
	offered := *rate * float64(*groups)
	return fmt.Sprintf("groups %d offered %.0f/s writes answered %.1f%% p50 %v p99 %v", *groups, offered,
		100*float64(len(writes))/(offered*writeShare*length.Seconds()), percentile(50), percentile(99))
}

func send(c net.Conn, start time.Time, length time.Duration) {
	var out []byte
	for due := time.Duration(0); due < length; time.Sleep(time.Millisecond) {
		for out = out[:0]; due < time.Since(start); due += time.Duration(rand.ExpFloat64() / *rate * 1e9) {
			if rand.Float64() < writeShare {
				out = append(binary.LittleEndian.AppendUint64(append(out, 'w'), uint64(due)), make([]byte, valueSize)...)
			} else {
				out = binary.LittleEndian.AppendUint64(append(out, 'r'), uint64(due))
			}
		}
		if len(out) > 0 {
			c.Write(out) // a failure shows as writes unanswered
		}
	}
}

func receive(c net.Conn, start time.Time, length time.Duration) (writes []time.Duration) {
	check(c.SetReadDeadline(start.Add(length + time.Second)))
	for r, reply := bufio.NewReaderSize(c, bufferSize), make([]byte, requestSize); fill(r, reply); {
		if reply[0] == 'r' {
			r.Discard(valueSize)
		} else {
			writes = append(writes, time.Since(start)-time.Duration(binary.LittleEndian.Uint64(reply[1:])))
		}
	}
	return writes
}
