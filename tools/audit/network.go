package main

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
)

// The main thread must stay in the router's namespace, which hosts name by process id.
func init() { runtime.LockOSThread() }

// A host is a network namespace with one address. All traffic between hosts passes through
// this process's namespace, where the firewall is. The clients are there too, so they reach
// both sides of every partition.
type host struct {
	number int
	// machine is its number too, unless it stands for one of several ports of another host.
	machine, port int
	calls         chan func()
	// shunned is set while only the watchers may send to it.
	shunned atomic.Bool
	// ready is what its watcher's latest probe found.
	ready atomic.Bool
}

// firewall drops or rejects packets between the pairs of addresses in its two sets.
const firewall = `table ip audit {
	set dropped { type ipv4_addr . ipv4_addr; }
	set rejected { type ipv4_addr . ipv4_addr; }
	chain forward {
		type filter hook forward priority 0;
		ip saddr . ip daddr @rejected meta l4proto tcp reject with tcp reset
		ip saddr . ip daddr @rejected drop
		ip saddr . ip daddr @dropped drop
	}
	chain input { type filter hook input priority 0; ip saddr . ip daddr @dropped drop; }
	chain output { type filter hook postrouting priority 0; ip saddr . ip daddr @dropped drop; }
}`

func becomeRouter() {
	must(os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	run("link set lo up\naddress add "+goClients.ip()+" dev lo", "ip", "-batch", "-")
	run(firewall, "nft", "-f", "-")
}

func newHost(number int) *host {
	h := &host{number: number, machine: number, port: 7000, calls: make(chan func())}
	go func() {
		runtime.LockOSThread()
		must(syscall.Unshare(syscall.CLONE_NEWNET))
		for call := range h.calls {
			call()
		}
	}()
	ip := func(script string) {
		run(strings.ReplaceAll(script, "#", fmt.Sprint(number)), "ip", "-batch", "-")
	}
	h.inside(func() {
		ip(fmt.Sprintf(`link add eth0 type veth peer name host# netns %d
			address add 10.0.#.2/24 dev eth0
			link set eth0 up
			link set lo up
			route add default via 10.0.#.1`, os.Getpid()))
	})
	ip("address add 10.0.#.1/24 dev host#\nlink set host# up")
	return h
}

func (h *host) ip() string     { return fmt.Sprintf("10.0.%d.2", h.machine) }
func (h *host) router() string { return fmt.Sprintf("10.0.%d.1", h.machine) } // from which plain clients reach it
func (h *host) addr() string   { return fmt.Sprint(h.ip(), ":", h.port) }
func (h *host) url() string    { return fmt.Sprint(webPrefix, h.ip(), ":", h.port+2) }
func (h *host) String() string { return h.ip() }

// inside runs call on the host's thread, so that any process that it starts is on the host.
func (h *host) inside(call func()) {
	done := make(chan struct{})
	h.calls <- func() { call(); close(done) }
	<-done
}

// block puts the packets from some hosts to others in one of the firewall's sets.
func block(set string, from, to []*host) (heal func()) {
	var pairs []string
	for _, a := range from {
		for _, b := range to {
			pairs = append(pairs, a.ip()+" . "+b.ip())
		}
	}
	return blockPairs(set, pairs)
}

func blockPairs(set string, pairs []string) (heal func()) {
	elements := fmt.Sprintf(" element ip audit %s { %s }", set, strings.Join(pairs, ", "))
	run("add"+elements, "nft", "-f", "-")
	return func() { run("delete"+elements, "nft", "-f", "-") }
}

func run(input, name string, args ...string) {
	cmd := exec.Command(name, args...)
	cmd.Stdin = strings.NewReader(input + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		log.Fatalf("%s: %v\n%s", cmd, err, out)
	}
}
