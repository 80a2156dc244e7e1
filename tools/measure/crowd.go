package main

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/rig"
)

// crowdEnv describes a crowd to the process that is to be it. In this process, its handshakes would delay the load's calls.
const crowdEnv = "MEASURE_CROWD"

type crowd struct {
	Size    int           `arg:"" help:"How many clients connect at once."`
	Timeout time.Duration `default:"500ms" help:"Each gives a handshake this long, and then its login."`
	Backoff time.Duration `default:"500ms" help:"Each waits for up to this long before it tries again."`
	Length  time.Duration `default:"15s" help:"When they give up for good."`

	Dir, Addr string `kong:"-"`
}

type crowdCmd struct {
	Crowd crowd   `embed:""`
	Rate  float64 `default:"2125" help:"Operations a second, from clients that are connected already."`
	Share int     `placeholder:"N" help:"Keep the leader to one core, and to an Nth of that by spinning processes."`
	bench.Load
}

func (c *crowdCmd) Run(l *lab) error {
	b, leader := l.preload(c.Load), l.Leader(l.voters[0]...)
	if !l.Config.NeedsTLS(fleet.HostOf(leader.Addr())) {
		return fmt.Errorf("a crowd needs --secure")
	}
	if c.Share > 0 {
		l.starve(leader, c.Share-1)
	}
	c.Crowd.Dir, c.Crowd.Addr = l.Config.Dir, leader.Addr()
	description, err := json.Marshal(c.Crowd)
	l.Must(err)
	const calm = 3
	r := l.during(b, func() {
		l.sleep(calm * time.Second)
		l.startSelf(l.self(crowdEnv + "=" + string(description))).Wait()
	}, bench.Step{Rate: c.Rate, Length: calm * time.Second}, bench.Step{Rate: c.Rate, Length: c.Crowd.Length})
	var worst time.Duration
	for _, second := range r.Timeline[calm:] {
		worst = max(worst, second.Writes.Percentile(99))
	}
	before, during := r.Steps[0].Summary(), r.Steps[1].Summary()
	fmt.Printf("the others' write p99: %.1f ms before, %.1f since, %d in the worst second; %d failed; %d elections\n",
		before.Write.P99, during.Write.P99, worst.Milliseconds(), during.Failed, r.Voters.Elections)
	return l.verify(b).Err()
}

// starve keeps a voter to the last core, with so many processes that spin there until this one ends.
func (l *lab) starve(p *rig.Process, spinners int) {
	var all, last unix.CPUSet
	l.Must(unix.SchedGetaffinity(p.Pid(), &all))
	for cpu := 0; all.Count() > 0; cpu++ {
		all.Clear(cpu)
		last.Zero()
		last.Set(cpu)
	}
	l.pin(p.Pid(), &last)
	for range spinners {
		spinner := exec.Command("sh", "-c", "while :; do :; done")
		l.Must(rig.Spawn(spinner))
		l.pin(spinner.Process.Pid, &last)
	}
}

func runCrowd(description string) error {
	var c crowd
	if err := json.Unmarshal([]byte(description), &c); err != nil {
		return err
	}
	config, err := fleet.Load(c.Dir)
	if err != nil {
		return err
	}
	trust, password, err := config.ClientCredentials(fleet.HostOf(c.Addr))
	if err != nil {
		return err
	}
	fmt.Println()
	var clients sync.WaitGroup
	var attempts atomic.Int64
	conns, took, began := make([]net.Conn, c.Size), make([]time.Duration, c.Size), time.Now()
	for i := range conns {
		clients.Go(func() {
			for ; time.Since(began) < c.Length; time.Sleep(rand.N(c.Backoff + 1)) {
				attempts.Add(1)
				conns[i] = c.logIn(trust, password)
				if conns[i] != nil {
					took[i] = time.Since(began)
					return
				}
			}
		})
	}
	clients.Wait()
	conns = slices.DeleteFunc(conns, func(conn net.Conn) bool { return conn == nil })
	fmt.Fprintf(os.Stderr, "%d of %d got in, the last after %.1f s; %d attempts\n", len(conns), c.Size, slices.Max(took).Seconds(), attempts.Load())
	return nil
}

// logIn returns nil if the attempt fails.
func (c *crowd) logIn(trust *tls.Config, password string) net.Conn {
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: c.Timeout}, "tcp", c.Addr, trust)
	if err != nil {
		return nil
	}
	conn.SetDeadline(time.Now().Add(c.Timeout))
	fmt.Fprintf(conn, "AUTH %s\r\n", password)
	if reply, _ := bufio.NewReaderSize(conn, 16).ReadString('\n'); reply != "+OK\r\n" {
		conn.Close()
		return nil
	}
	return conn
}
