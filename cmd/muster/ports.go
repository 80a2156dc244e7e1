package main

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"example.com/muster/internal/config/fleet"
)

const (
	// portPatience is how long the voters of an `up` that was just killed have to let go of their ports.
	portPatience = 2 * time.Second
	// lookupPatience is how long a check of a port waits for DNS. After that the port is taken to be free.
	lookupPatience = 100 * time.Millisecond
)

// takenPort returns the first of the voters' addresses that stays in use, and whose it is; or "".
func takenPort(f *fleet.Config, voters []fleet.Voter, host string) (string, fleet.Voter) {
	deadline := time.Now().Add(portPatience)
	for _, v := range voters {
		for addr := portInUse(f, v, host); addr != ""; addr = portInUse(f, v, host) {
			if time.Now().After(deadline) {
				return addr, v
			}
			time.Sleep(portPatience / 20)
		}
	}
	return "", fleet.Voter{}
}

// portInUse returns one of a voter's three addresses that is in use, or "".
func portInUse(f *fleet.Config, v fleet.Voter, host string) string {
	client := f.AddrOn(v, host)
	for _, addr := range []string{client, fleet.PeerAddr(client), fleet.HTTPAddr(client)} {
		if errors.Is(tryListening(addr), syscall.EADDRINUSE) {
			return addr
		}
	}
	return ""
}

// tryListening returns why this machine cannot listen at an address, if it cannot.
func tryListening(addr string) error {
	ctx, cancel := context.WithTimeout(context.Background(), lookupPatience)
	defer cancel()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", addr)
	if err == nil {
		listener.Close()
	}
	return err
}
