package sweeper

import (
	"crypto/tls"
	"io"
	"net"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/serve/routes"
)

// fakeVoter serves connections on which one command comes at a time. An empty answer, or an error, ends the connection.
func fakeVoter(t *testing.T, answer func(earlier, command string) string) (addr string) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ln.Close() })
	go func() {
		for {
			conn, err := ln.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				for earlier, buf := "", make([]byte, 1<<10); ; {
					n, _ := conn.Read(buf)
					reply := answer(earlier, string(buf[:n]))
					io.WriteString(conn, reply)
					if n == 0 || reply == "" || reply[0] == '-' {
						return
					}
					earlier += string(buf[:n])
				}
			}()
		}
	}()
	return ln.Addr().String()
}

func askThrough(t *testing.T, members [fleet.Slots]string) {
	m := routes.NewMap([]routes.Route{{Members: members}})
	s := &sweeper{Config: Config{
		Routes:      func() *routes.Map { return m },
		Credentials: func(int, string) (*tls.Config, fleet.Login, error) { return nil, fleet.Login{}, nil },
		OwnLogin:    func(int) fleet.Login { return fleet.Login{User: "its-own-name", Password: "secret"} },
	}}
	leader := s.dial(0)
	defer leader.close()
	if answer, err := leader.ask(t.Context(), "ALIAS.CARRIED", s.ownGroup()); err != nil || string(answer) != ":7\r\n" {
		t.Errorf("the answer is %q, %v", answer, err)
	}
}

func TestASweeperReachesALeaderThroughItsFollower(t *testing.T) {
	cutOff := fakeVoter(t, func(_, _ string) string { return "" })
	follower := fakeVoter(t, func(earlier, command string) string {
		switch {
		case !strings.Contains(command, "ALIAS.CARRIED"):
			return "+OK\r\n"
		case strings.Contains(earlier, "SPLICE"):
			return ":7\r\n"
		}
		return "-MOVED 0 " + cutOff + "\r\n"
	})
	askThrough(t, [fleet.Slots]string{cutOff, follower})
}

func TestASweeperLogsInOnlyIfTheDefaultUserHasFilledAnOpenVoter(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		askThrough(t, [fleet.Slots]string{fakeVoter(t, func(earlier, command string) string {
			if strings.Contains(earlier+command, "its-own-name") != isFull {
				return "-ERR max number of clients reached\r\n"
			}
			return ":7\r\n"
		})})
	}
}
