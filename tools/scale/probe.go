package main

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"time"

	"example.com/muster/internal/lab/bench"
)

// probeCommand measures what a machine offers without Muster, to be reported beside a run.
type probeCommand struct {
	moment
	For  time.Duration `default:"1m" help:"How long to measure."`
	Peer string        `required:"" help:"Another machine, which runs the same command."`
	Port int           `default:"5999" help:"The UDP port on both."`
}

// probeEvery is long enough that the probe adds little to the machine's wake-ups.
const probeEvery = 20 * time.Millisecond

// A probeResult is printed as one line of JSON.
type probeResult struct {
	Host string  `json:"host"`
	P50  float64 `json:"round_trip_p50_ms"`
	P99  float64 `json:"round_trip_p99_ms"`
	Lost int     `json:"lost"`
	// Stolen is the time for which a virtual machine was waiting for its host.
	Busy    float64 `json:"busy_cores"`
	Stolen  float64 `json:"stolen_cores"`
	Packets int64   `json:"packets_sent_per_second"`
}

// A probe's datagram is one of these bytes, and the time at which it was first sent.
const ping, echo = 0, 1

func (c probeCommand) Run() error {
	peer, err := net.ResolveUDPAddr("udp", net.JoinHostPort(c.Peer, strconv.Itoa(c.Port)))
	if err != nil {
		return err
	}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{Port: c.Port})
	if err != nil {
		return err
	}
	began := c.await(0)
	busy, stolen := cpuSeconds()
	packets := bench.PacketsSent()
	result := make(chan []time.Duration)
	go func() { result <- answerProbes(socket, began) }()
	sent := 0
	for ; time.Since(began) < c.For; sent++ {
		_, _ = socket.WriteToUDP(binary.BigEndian.AppendUint64([]byte{ping}, uint64(time.Since(began))), peer) // or it counts as lost
		time.Sleep(probeEvery)
	}
	busyAfter, stolenAfter := cpuSeconds()
	packets = bench.PacketsSent() - packets
	time.Sleep(time.Second / 2) // for the last echoes, in both directions
	socket.Close()

	trips := <-result
	if len(trips) == 0 {
		return fmt.Errorf("%s never answered: run the same command there", c.Peer)
	}
	slices.Sort(trips)
	ms := func(percent int) float64 { return float64(trips[len(trips)*percent/100].Microseconds()) / 1000 }
	seconds := c.For.Seconds()
	return json.NewEncoder(os.Stdout).Encode(probeResult{
		cli.Host, ms(50), ms(99), sent - len(trips),
		(busyAfter - busy) / seconds, (stolenAfter - stolen) / seconds, int64(float64(packets) / seconds),
	})
}

// answerProbes echoes pings and times echoes, until the socket is closed.
func answerProbes(socket *net.UDPConn, began time.Time) (trips []time.Duration) {
	for datagram := make([]byte, 9); ; {
		switch _, from, err := socket.ReadFromUDP(datagram); {
		case err != nil:
			return trips
		case datagram[0] == ping:
			datagram[0] = echo
			_, _ = socket.WriteToUDP(datagram, from) // the sender counts it as lost
		default:
			trips = append(trips, time.Since(began)-time.Duration(binary.BigEndian.Uint64(datagram[1:])))
		}
	}
}

// cpuSeconds returns the machine's totals since it started, or zeros without /proc.
func cpuSeconds() (busy, stolen float64) {
	const ticks = 100
	var user, nice, system, idle, wait, irq, softirq, steal float64
	text, _ := os.ReadFile("/proc/stat")
	_, _ = fmt.Sscan(string(text), new(string), &user, &nice, &system, &idle, &wait, &irq, &softirq, &steal)
	return (user + nice + system + irq + softirq) / ticks, steal / ticks
}
