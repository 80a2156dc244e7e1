package rig

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"example.com/muster/internal/config/fleet"
)

// machines is how many hosts a network begins with: a home and three spares for
// each slot of a group.
const machines = 4 * fleet.Slots

// A Network is a star of hosts, each a network namespace, with this process as
// the router and name server in the middle. Clients run on the router, so they
// reach every host whatever is cut: a voter on the wrong side of a partition is
// still asked.
//
//	host 0 (198.18.0.2) --- router --- host 1 (198.18.0.6)
//	                          |
//	                         ...
//
// Packets for an address that no host has, or whose host is unplugged, are lost in silence.
type Network struct {
	// Hosts are the IP addresses of the machines that the network began with.
	Hosts []string

	byIP  map[string]*host
	links int // how many were ever made
	names *nameServer
	cuts  []string // the selectors of the routing rules in force
}

// A host is a network namespace, and the router's end of its link.
type host struct {
	spawner
	link, gateway string
}

// NewNetwork builds a network. It works once, in an Isolated process.
func NewNetwork() (*Network, error) {
	if !Isolated() {
		return nil, errors.New("a rig builds networks only in a namespace of its own: call Isolate first")
	}
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0); err != nil {
		return nil, err
	}
	// A blackhole route would fail the router's own clients at once. A link that
	// leads nowhere makes them wait, as they would for a machine that is off.
	if err := runIP(localSpawner(),
		"link set lo up",
		"address add "+nameServerIP+"/32 dev lo",
		"link add name sink type veth peer name void",
		"link set sink arp off up",
		"link set void up",
		"route add 198.18.0.0/16 dev sink",
	); err != nil {
		return nil, err
	}
	names, err := startNameServer()
	n := &Network{byIP: map[string]*host{}, names: names}
	for err == nil && len(n.Hosts) < machines {
		var ip string
		ip, err = n.AddHost()
		n.Hosts = append(n.Hosts, ip)
	}
	return n, err
}

// EnterNetwork runs this program again in a namespace of its own, and exits when that does. Only in there does it return.
func EnterNetwork(program Program) *Network {
	if !Isolated() {
		code, err := Isolate(program.Ctx)
		program.Must(err)
		os.Exit(code)
	}
	network, err := NewNetwork()
	program.Must(err)
	return network
}

// AddHost plugs in a host with an address that has never been used, and returns that.
func (n *Network) AddHost() (ip string, err error) {
	first := 4 * len(n.byIP) // of a subnet of four addresses
	ip = fmt.Sprintf("198.18.%d.%d", first/256, first%256+2)
	return ip, n.attach(ip, fmt.Sprintf("198.18.%d.%d", first/256, first%256+1))
}

func (n *Network) attach(ip, gateway string) error {
	h := &host{newSpawner(), fmt.Sprint("host", n.links), gateway}
	n.byIP[ip] = h
	n.links++
	var thread int
	if err := h.do(func() error {
		thread = syscall.Gettid()
		return syscall.Unshare(syscall.CLONE_NEWNET)
	}); err != nil {
		return fmt.Errorf("making a network namespace: %w", err)
	}
	if err := runIP(localSpawner(),
		fmt.Sprintf("link add name %s type veth peer name eth0 netns %d", h.link, thread),
		"address add "+gateway+"/30 dev "+h.link,
		"link set "+h.link+" up",
	); err != nil {
		return err
	}
	return runIP(h.spawner,
		"link set lo up",
		"address add "+ip+"/30 dev eth0",
		"link set eth0 up",
		"route add default via "+gateway,
	)
}

// Unplug takes hosts off the network, so that not even clients reach them.
// Their processes run on, and whatever those send is lost.
func (n *Network) Unplug(ips ...string) error { return n.setLinks("down", ips) }

// Plug undoes Unplug.
func (n *Network) Plug(ips ...string) error { return n.setLinks("up", ips) }

func (n *Network) setLinks(state string, ips []string) error {
	var commands []string
	for _, ip := range ips {
		commands = append(commands, "link set "+n.byIP[ip].link+" "+state)
	}
	return runIP(localSpawner(), commands...)
}

// Duplicate unplugs a host and gives its IP address to a new one, as when a
// virtual machine is cloned. Restore gives the address back.
func (n *Network) Duplicate(ip string) (restore func() error, err error) {
	original := n.byIP[ip]
	if err := n.Unplug(ip); err != nil {
		return nil, err
	}
	return func() error {
		err := n.Unplug(ip)
		n.byIP[ip] = original
		return errors.Join(err, n.Plug(ip))
	}, n.attach(ip, original.gateway)
}

// Router, in the from of Drop, stands for the clients and commands that run on it.
const Router = "all iif lo"

// Drop silently loses every packet from one of the hosts in from to one of
// those in to. The other direction is left alone.
func (n *Network) Drop(from, to []string) error {
	var rules []string
	for _, source := range from {
		for _, target := range to {
			cut := fmt.Sprintf("priority %d from %s to %s", 1+len(n.cuts), source, target)
			n.cuts = append(n.cuts, cut)
			rules = append(rules, "rule add "+cut+" blackhole")
		}
	}
	return runIP(localSpawner(), rules...)
}

// DropToPort is like Drop, for the packets from one host to one TCP port of another.
func (n *Network) DropToPort(from, to string, port int) error {
	return n.Drop([]string{from}, []string{fmt.Sprintf("%s ipproto tcp dport %d", to, port)})
}

// Partition silently loses every packet between two sets of hosts.
func (n *Network) Partition(a, b []string) error {
	return errors.Join(n.Drop(a, b), n.Drop(b, a))
}

// Heal undoes every Drop and Partition.
func (n *Network) Heal() error {
	var rules []string
	for _, cut := range n.cuts {
		rules = append(rules, "rule delete "+cut)
	}
	n.cuts = nil
	return runIP(localSpawner(), rules...)
}

// runIP runs commands of ip(8) in the namespace of a spawner.
func runIP(where spawner, commands ...string) error {
	ip, err := ipProgram()
	if err != nil {
		return err
	}
	cmd := exec.Command(ip, "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if out, err := where.run(cmd); err != nil {
		return fmt.Errorf("ip %q: %w: %s", commands, err, out)
	}
	return nil
}

// ipProgram also looks in /sbin, which an ordinary user's PATH leaves out.
func ipProgram() (string, error) {
	for _, name := range []string{"ip", "/usr/sbin/ip", "/sbin/ip"} {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", errors.New("partitions need the ip program: install iproute2")
}
