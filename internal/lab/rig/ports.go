package rig

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
)

// Ports are handed out in blocks, from below the range in which the kernel
// picks source ports: a port that is free now stays free while its voter
// restarts.
const (
	firstPort  = 10500
	lastPort   = 32000
	blockPorts = 15 // one group's worth
	blocks     = (lastPort - firstPort) / blockPorts
)

// Ports is a run of TCP ports that no other rig on this machine will use.
//
// A block belongs to whoever has bound the abstract Unix socket named after it.
// The kernel frees that name when its holder dies, so nothing is left to clean up.
type Ports struct {
	First  int
	claims []net.Listener
}

// ReservePorts finds n consecutive free ports.
func ReservePorts(n int) (*Ports, error) {
	need := (n + blockPorts - 1) / blockPorts
	for _, start := range rand.Perm(max(blocks-need+1, 0)) { // two that searched in order could block each other all the way
		run := new(Ports)
		for block := start; run.extend(block); block++ {
			if len(run.claims) == need {
				for i := range need {
					reservedBlocks.Store(start+i, true)
				}
				return run, nil
			}
		}
		run.Release()
	}
	return nil, fmt.Errorf("no %d consecutive ports are free between %d and %d: stop another fleet, or ask for fewer groups",
		n, firstPort, lastPort)
}

// reservedBlocks has each block that this process has ever been given.
var reservedBlocks sync.Map

func wasReserved(port int) bool {
	_, ok := reservedBlocks.Load((port - firstPort) / blockPorts)
	return ok && port >= firstPort
}

// Release gives the ports back.
func (p *Ports) Release() {
	for _, claim := range p.claims {
		claim.Close()
	}
	*p = Ports{}
}

// extend adds a block to the run, if it is unclaimed and nothing listens in it.
func (p *Ports) extend(block int) bool {
	first := firstPort + block*blockPorts
	claim, err := net.Listen("unix", "@muster-rig-ports-"+strconv.Itoa(first))
	if err != nil {
		return false
	}
	for port := first; port < first+blockPorts; port++ {
		if !portFree(port) {
			claim.Close()
			return false
		}
	}
	if len(p.claims) == 0 {
		p.First = first
	}
	p.claims = append(p.claims, claim)
	return true
}

// portFree dials rather than listens. A listener, however brief, could be
// inherited by a child that another goroutine is forking, and outlast its Close.
func portFree(port int) bool {
	conn, err := net.Dial("tcp", net.JoinHostPort(loopback, strconv.Itoa(port)))
	if err == nil {
		conn.Close()
	}
	return err != nil
}
