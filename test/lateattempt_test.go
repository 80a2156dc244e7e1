//go:build full

package test

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/writeid"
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
		send("ONCE " + writeid.New() + " INCR n")
		time.Sleep(15 * time.Second) // this window allows a cut of ten seconds
		g.must(f.Network.Plug(hosts...))
		// An orderly close would prove nothing: a roll call sometimes follows the cut, and closes every connection.
		if reply, err := replies.ReadString('\n'); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("the connection outlived the cut, and the attempt got %q, %v", reply, err)
		}
	})
}

// A relay holds a copy of the attempt, and passes it on again and again, until the group has forgotten its ID.
func TestARepeatGetsTheFirstReplyUntilItIsTooLate(t *testing.T) {
	const window = 30 * time.Second
	g := newGroup(t, fleet.Settings{IDWindowSeconds: int64(window / time.Second)})
	born := time.Now()
	for id := writeid.Dated(born, "held"); ; time.Sleep(100 * time.Millisecond) {
		n, err := g.do("ONCE", id, "INCR", "n").Int()
		if redis.HasErrorPrefix(err, "TOOLATE") && time.Since(born) > window {
			break
		}
		if n != 1 {
			t.Fatalf("after %v the repeat got %d, %v", time.Since(born), n, err)
		}
	}
	if n, err := g.do("ONCE", writeid.New(), "INCR", "n").Int(); n != 2 {
		t.Errorf("the next write got %d, %v", n, err)
	}
}
