//go:build full

package test

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// The client's kernel goes on sending an attempt for as long as the socket is open. Log time stands
// still here, since every voter is cut off, so only the voter's kernel can end the connection.
func TestAnAttemptDoesNotSurviveALongCutInItsClientsKernel(t *testing.T) {
	if testing.Short() {
		t.Skip("the cut takes 15 s")
	}
	rigtest.OnNetwork(t, rig.Options{Settings: fleet.Settings{IDWindowSeconds: 30}}, func(f *rig.Fleet) {
		g := bootGroup(t, f)
		leader := g.Leader(g.voters...)
		trust, password, err := f.Config.ClientCredentials(leader.Host)
		g.must(err)
		conn, err := tls.Dial("tcp", leader.Addr(), trust)
		g.must(err)
		defer conn.Close()
		replies := bufio.NewReader(conn)
		send := func(command string) {
			_, err := io.WriteString(conn, command+"\r\n")
			g.must(err)
		}
		send("AUTH " + password)
		_, err = replies.ReadString('\n')
		g.must(err)

		var hosts []string
		for _, p := range g.voters {
			hosts = append(hosts, p.Host)
		}
		g.must(f.Network.Unplug(hosts...))
		send("ONCE the-id INCR n")
		time.Sleep(15 * time.Second) // this window allows a cut of ten seconds
		g.must(f.Network.Plug(hosts...))
		// An orderly close would prove nothing: a roll call sometimes follows the cut, and closes every connection.
		if reply, err := replies.ReadString('\n'); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("the connection outlived the cut, and the attempt got %q, %v", reply, err)
		}
	})
}

// A relay holds the attempt, or the network loses just its retransmissions, so the connection stays up.
// The voter cannot tell that from a client that was idle, which must therefore get an error that libraries retry.
func TestAnAttemptThatFollowsALongSilenceIsRefusedAndItsRepeatIsServed(t *testing.T) {
	if testing.Short() {
		t.Skip("the silence takes 26 s")
	}
	g := newGroup(t, fleet.Settings{IDWindowSeconds: 30})
	held, err := net.Dial("tcp", g.Leader(g.voters...).Addr())
	g.must(err)
	defer held.Close()

	time.Sleep(26 * time.Second) // an attempt's lifetime is 25
	_, err = io.WriteString(held, "ONCE held INCR n\r\n")
	g.must(err)
	if reply, _ := bufio.NewReader(held).ReadString('\n'); strings.HasPrefix(reply, ":") {
		t.Errorf("the attempt was applied, and got %q", reply)
	}
	g.Await("its repeat is served", func() error {
		n, err := direct(t, g.Leader(g.voters...)).Do(t.Context(), "ONCE", "held", "INCR", "n").Int()
		if err == nil && n != 1 {
			t.Errorf("the counter is %d", n)
		}
		return err
	})
}
