package rig

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// DialFrom returns a dialer whose connections come from a host. It takes only IP addresses, and dials one at a time.
func (n *Network) DialFrom(ip string) func(ctx context.Context, network, addr string) (net.Conn, error) {
	return func(ctx context.Context, network, addr string) (conn net.Conn, err error) {
		err = n.byIP[ip].do(func() (err error) {
			conn, err = new(net.Dialer).DialContext(ctx, network, addr)
			return err
		})
		return conn, err
	}
}

// SpawnOn is Spawn for a program that is to run on a host.
func (n *Network) SpawnOn(ip string, cmd *exec.Cmd) error { return n.byIP[ip].start(cmd) }

// Separate puts a round trip between two sets of hosts, for as long as this process runs. Not every kernel has
// netem, so the router passes their packets through this process, by a TUN device. That needs access to /dev/net/tun.
func (n *Network) Separate(a, b []string, roundTrip time.Duration) error {
	n.links++
	name, table := fmt.Sprint("far", n.links), 1000+n.links
	device, err := openTunnel(name)
	if err != nil {
		return fmt.Errorf("making a link with a delay: %w", err)
	}
	go echoLater(device, roundTrip/2)
	commands := []string{"link set " + name + " txqueuelen 10000 up", fmt.Sprintf("route add default dev %s table %d", name, table)}
	for _, one := range a {
		for _, other := range b {
			for _, way := range [][2]string{{one, other}, {other, one}} {
				commands = append(commands, fmt.Sprintf("rule add priority %d iif %s to %s table %[1]d", table, n.byIP[way[0]].link, way[1]))
			}
		}
	}
	for _, link := range []string{"all", name} {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+link+"/rp_filter", []byte("0"), 0); err != nil {
			return err
		}
	}
	return runIP(localSpawner(), commands...)
}

func openTunnel(name string) (fd int, err error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	return fd, unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
}

// echoLater gives each packet back to the router after a delay. Go's own timers would add up to a millisecond.
func echoLater(device int, delay time.Duration) {
	type packet struct {
		due   time.Time
		bytes []byte
	}
	queue := make(chan packet, 1<<14)
	defer close(queue)
	go func() {
		for p := range queue {
			for wait := time.Until(p.due); wait > 0; wait = time.Until(p.due) {
				_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(wait))), nil) // a signal only ends it early
			}
			_, _ = unix.Write(device, p.bytes) // a network may lose a packet
		}
	}()
	for buffer := make([]byte, 1<<16); ; {
		n, err := unix.Read(device, buffer)
		if err == nil {
			queue <- packet{time.Now().Add(delay), slices.Clone(buffer[:n])}
		} else if err != unix.EINTR {
			return
		}
	}
}

// Limit caps what a host sends. The link's queue holds 20 ms.
func (n *Network) Limit(ip string, bitsPerSecond int64) error {
	cmd := exec.Command("tc", "qdisc", "replace", "dev", "eth0", "root", "tbf", "rate", fmt.Sprint(bitsPerSecond), "burst", "128k", "latency", "20ms")
	if out, err := n.byIP[ip].run(cmd); err != nil {
		return fmt.Errorf("limiting a link with iproute2's tc: %w: %s", err, out)
	}
	return nil
}

// Sent returns how many bytes a host has sent.
func (n *Network) Sent(ip string) (bytes int64, err error) {
	text, err := os.ReadFile("/proc/thread-self/net/dev")
	if err == nil {
		_, counters, _ := strings.Cut(string(text), n.byIP[ip].link+":")
		_, err = fmt.Sscan(counters, &bytes)
	}
	return bytes, err
}
