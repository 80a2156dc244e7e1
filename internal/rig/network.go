package rig

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

// A Network is a star of hosts, each a network namespace, with this process as
// the router in the middle. Clients run on the router, so they reach every host
// whatever is cut: a voter on the wrong side of a partition is still asked.
//
//	host 0 (198.18.0.2) --- router --- host 1 (198.18.1.2)
//	                          |
//	                         ...
type Network struct {
	Hosts    []string // IP addresses
	spawners map[string]spawner
	cuts     []string // the selectors of the routing rules in force
}

// NewNetwork builds a network of n hosts. It works once, in an Isolated process.
func NewNetwork(n int) (*Network, error) {
	if !Isolated() {
		return nil, errors.New("a rig builds networks only in a namespace of its own: call Isolate first")
	}
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0); err != nil {
		return nil, err
	}
	if err := runIP(localSpawner(), "link set lo up"); err != nil {
		return nil, err
	}
	network := &Network{spawners: map[string]spawner{}}
	for range n {
		if err := network.addHost(); err != nil {
			return nil, err
		}
	}
	return network, nil
}

func (n *Network) addHost() error {
	host := newSpawner()
	var thread int
	if err := host.do(func() error {
		thread = syscall.Gettid()
		return syscall.Unshare(syscall.CLONE_NEWNET)
	}); err != nil {
		return fmt.Errorf("making a network namespace: %w", err)
	}
	link := fmt.Sprint("host", len(n.Hosts))
	gateway := fmt.Sprintf("198.18.%d.1", len(n.Hosts))
	addr := fmt.Sprintf("198.18.%d.2", len(n.Hosts))
	n.Hosts = append(n.Hosts, addr)
	n.spawners[addr] = host

	if err := runIP(localSpawner(),
		fmt.Sprintf("link add name %s type veth peer name eth0 netns %d", link, thread),
		"address add "+gateway+"/24 dev "+link,
		"link set "+link+" up",
	); err != nil {
		return err
	}
	return runIP(host,
		"link set lo up",
		"address add "+addr+"/24 dev eth0",
		"link set eth0 up",
		"route add default via "+gateway,
	)
}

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
	var out bytes.Buffer
	cmd := exec.Command(ip, "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	cmd.Stdout, cmd.Stderr = &out, &out
	if err := where.start(cmd); err != nil {
		return err
	}
	if err := cmd.Wait(); err != nil {
		return fmt.Errorf("ip %q: %w: %s", commands, err, &out)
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
