package main

import (
	"encoding/binary"
	"encoding/json"
	"net"
	"os"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
)

// probeCommand records what a machine does, and what it offers without Muster, to be reported beside a run.
type probeCommand struct {
	For   time.Duration `default:"1h" help:"How long to record."`
	Every time.Duration `default:"5s" help:"The time that each line covers. All machines' lines end together."`
	Peer  string        `required:"" help:"Another machine, which runs the same command."`
	Port  int           `default:"5999" help:"The UDP port on both."`
}

// probeEvery is long enough that the probe adds little to the machine's wake-ups.
const probeEvery = 20 * time.Millisecond

// A probeLine is printed as one line of JSON.
type probeLine struct {
	Host  string  `json:"host"`
	Until int64   `json:"until"`
	P50   float64 `json:"round_trip_p50_ms"`
	P99   float64 `json:"round_trip_p99_ms"`
	// Each of these is how much a total has grown in a second.
	Machine totals            `json:"machine"`
	Voters  map[string]totals `json:"voters,omitempty"`
}

// A probe's datagram is one of these bytes, and the time at which it was first sent.
const ping, echo = 0, 1

func (c probeCommand) Run(h *host) error {
	peer, err := net.ResolveUDPAddr("udp", fleet.JoinAddr(c.Peer, c.Port))
	h.Must(err)
	own, err := net.ResolveUDPAddr("udp", fleet.JoinAddr(cli.Host, c.Port))
	h.Must(err)
	socket, err := net.ListenUDP("udp", own)
	h.Must(err)
	defer socket.Close()
	began, trips := time.Now(), make(chan time.Duration, time.Minute/probeEvery+c.Every/probeEvery)
	go answerProbes(socket, began, trips)
	go func() {
		for range time.Tick(probeEvery) {
			_, _ = socket.WriteToUDP(binary.BigEndian.AppendUint64([]byte{ping}, uint64(time.Since(began))), peer) // it may be cut off
		}
	}()

	watched := map[int]*rig.Process{}
	for before := h.read(watched); time.Since(began) < c.For; {
		until := time.Now().Truncate(c.Every).Add(c.Every)
		time.Sleep(time.Until(until))
		now := h.read(watched)
		seconds := now.at.Sub(before.at).Seconds()
		line := probeLine{Host: cli.Host, Until: until.Unix(), Machine: now.machine.rates(before.machine, seconds), Voters: map[string]totals{}}
		for name, voter := range now.voters {
			if was, known := before.voters[name]; known {
				line.Voters[name] = voter.rates(was, seconds)
			}
		}
		line.P50, line.P99 = percentiles(trips)
		h.Must(json.NewEncoder(os.Stdout).Encode(line))
		before = now
	}
	return nil
}

// answerProbes echoes pings and times echoes, until the socket is closed.
func answerProbes(socket *net.UDPConn, began time.Time, trips chan<- time.Duration) {
	for datagram := make([]byte, 9); ; {
		switch _, from, err := socket.ReadFromUDP(datagram); {
		case err != nil:
			return
		case datagram[0] == ping:
			datagram[0] = echo
			_, _ = socket.WriteToUDP(datagram, from) // it may be cut off
		default:
			trips <- time.Since(began) - time.Duration(binary.BigEndian.Uint64(datagram[1:]))
		}
	}
}

// percentiles takes the round trips that have ended, and returns milliseconds, or zeros if there were none.
func percentiles(trips <-chan time.Duration) (p50, p99 float64) {
	var ms []float64
	for range len(trips) {
		ms = append(ms, float64((<-trips).Microseconds())/1000)
	}
	if len(ms) == 0 {
		return 0, 0
	}
	slices.Sort(ms)
	return ms[len(ms)/2], ms[len(ms)*99/100]
}
