// Flood shows what unauthenticated TLS handshakes do to one voter of your own fleet.
// It floods the three ports from some loopback addresses, while from another a
// probe asks for /readyz and a client connects afresh, five times a second each.
//
//	muster bench --duration 20s &
//	go run ./tools/flood -dir fleet -pid PID
//
// The fleet must be on loopback, with client_tls and client_password "required".
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/internal/fleet"
)

// patience is how long an honest caller waits.
const patience = 2 * time.Second

func main() {
	dir := flag.String("dir", fleet.DefaultDir, "the fleet's folder")
	pid := flag.Int("pid", 0, "the process of group 0, slot 0, whose processor time is measured")
	conns := flag.Int("conns", 500, "connections at once to each port")
	sources := flag.Int("sources", 1, "addresses that the flood comes from")
	duration := flag.Duration("duration", 20*time.Second, "how long")
	flag.Parse()
	config := must(fleet.Load(*dir))
	addr, trust, password := config.Addr(0, 0), must(config.DialTLS()), must(config.Password())
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()

	var tried, answered atomic.Int64
	hello, before := clientHello(), processorTime(*pid)
	for i := range *conns {
		from := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+i%*sources))}}
		for _, to := range []string{addr, fleet.PeerAddr(addr), fleet.HTTPAddr(addr)} {
			go func() {
				for ; ctx.Err() == nil; tried.Add(1) {
					if replay(&from, to, hello) {
						answered.Add(1)
					}
				}
			}()
		}
	}

	var honest sync.WaitGroup
	honest.Go(func() { watch(ctx, "probes", func() error { return probe(addr, trust) }) })
	honest.Go(func() { watch(ctx, "new clients", func() error { return connect(addr, trust, password) }) })
	<-ctx.Done()
	seconds := duration.Seconds()
	fmt.Printf("flood: %.0f connections a second, %.0f answered; the voter took %.2f cores\n",
		float64(tried.Load())/seconds, float64(answered.Load())/seconds, (processorTime(*pid)-before).Seconds()/seconds)
	honest.Wait()
}

// clientHello returns a handshake's first message. Sending it again costs the
// sender nothing, and the voter a key exchange and a signature.
func clientHello() []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{ServerName: "flood"}).Handshake()
	hello := make([]byte, 16<<10)
	return hello[:must(far.Read(hello))]
}

func replay(from *net.Dialer, to string, hello []byte) (answered bool) {
	conn, err := from.Dial("tcp", to)
	if err != nil {
		return false
	}
	defer conn.Close()
	conn.(*net.TCPConn).SetLinger(0)
	conn.Write(hello)
	_, err = conn.Read(make([]byte, 1))
	return err == nil
}

func watch(ctx context.Context, what string, try func() error) {
	var took []time.Duration
	failed := 0
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		began := time.Now()
		if try() != nil {
			failed++
		}
		took = append(took, time.Since(began).Round(time.Millisecond))
	}
	slices.Sort(took)
	fmt.Printf("%s: %d of %d failed; median %v, slowest %v\n", what, failed, len(took), took[len(took)/2], took[len(took)-1])
}

func probe(addr string, trust *tls.Config) error {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}, Timeout: patience}
	response, err := client.Get("https://" + fleet.HTTPAddr(addr) + "/readyz")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}

func connect(addr string, trust *tls.Config, password string) error {
	deadline := time.Now().Add(patience)
	conn, err := tls.DialWithDialer(&net.Dialer{Deadline: deadline}, "tcp", addr, trust)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.SetDeadline(deadline)
	fmt.Fprintf(conn, "AUTH %s\r\n", password)
	_, err = bufio.NewReader(conn).ReadString('+')
	return err
}

func processorTime(pid int) time.Duration {
	const userField, tick = 13, 10 * time.Millisecond
	var user, system time.Duration
	fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))))
	must(fmt.Sscan(fields[userField]+" "+fields[userField+1], &user, &system))
	return (user + system) * tick
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
