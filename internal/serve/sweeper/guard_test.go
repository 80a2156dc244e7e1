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

func TestNoReplyFromAnotherGroupCanCrashASweeper(t *testing.T) {
	for _, reply := range []string{
		"*9223372036854775807\r\n", "$9223372036854775805\r\n", "%9223372036854775807\r\n", "*99999999999\r\n",
		strings.Repeat("*1\r\n", 100) + ":1\r\n", "*2\r\n" + strings.Repeat("$4000000\r\n"+strings.Repeat("x", 4e6)+"\r\n", 2),
	} {
		for _, greeting := range []string{"*0\r\n", ""} { // without one, the reply is to HELLO
			ln, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			go func() {
				if conn, err := ln.Accept(); err == nil {
					ln.Close()
					defer conn.Close()
					for _, text := range []string{greeting, reply} {
						if text != "" {
							conn.Read(make([]byte, 1<<10))
							io.WriteString(conn, text)
						}
					}
				}
			}()
			m := routes.NewMap([]routes.Route{{Members: [fleet.Slots]string{ln.Addr().String()}}})
			s := &sweeper{Config: Config{
				Routes:      func() *routes.Map { return m },
				Credentials: func(int, string) (*tls.Config, fleet.Login, error) { return nil, fleet.Login{}, nil },
			}}
			leader, err := s.dial(0)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := ask(t.Context(), leader, []reservation{{}}, func(reservation) []any { return []any{"PING"} }); err == nil {
				t.Errorf("%.30q was accepted", reply)
			}
			leader.Close()
		}
	}
}

func TestHonestRepliesPassTheGuardHoweverTheyAreCut(t *testing.T) {
	const replies = "+OK\r\n-ERR no\r\n:1\r\n$-1\r\n*-1\r\n*0\r\n$0\r\n\r\n*2\r\n$1\r\n0\r\n*1\r\n*3\r\n$4\r\n\r\n*9\r\n:2\r\n:3\r\n"
	for cut := range len(replies) {
		var c guardedConn
		if !c.check([]byte(replies[:cut])) || !c.check([]byte(replies[cut:])) || c.checked != len(replies) {
			t.Errorf("cut at %d, they leave %+v", cut, c)
		}
	}
}
