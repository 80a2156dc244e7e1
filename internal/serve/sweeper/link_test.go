package sweeper

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/serve/routes"
)

func TestNoReplyFromAnotherGroupCanCrashASweeper(t *testing.T) {
	for _, reply := range []string{
		"*9223372036854775807\r\n", "$9223372036854775805\r\n", "%9223372036854775807\r\n", "*99999999999\r\n",
		strings.Repeat("*1\r\n", 100) + ":1\r\n", "*2\r\n" + strings.Repeat("$4000000\r\n"+strings.Repeat("x", 4e6)+"\r\n", 2),
	} {
		for _, greeting := range []string{"+OK\r\n", ""} { // without one, the reply is to AUTH too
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
				Credentials: func(int, string) (*tls.Config, fleet.Login, error) { return nil, fleet.Login{User: "voter"}, nil },
			}}
			leader := s.dial(0)
			s.kept, s.panel.groups = map[int]*link{0: leader}, []int{0}
			if _, err := s.survey(t.Context(), []int{1}); err == nil {
				t.Errorf("%.30q was accepted", reply)
			}
			leader.close()
		}
	}
}

func TestHonestRepliesPassTheGuardHoweverTheyAreCut(t *testing.T) {
	want := []string{
		"+OK\r\n", "-ERR no\r\n", ":1\r\n", "$-1\r\n", "*-1\r\n", "*0\r\n", "$0\r\n\r\n", "$999\r\n" + strings.Repeat("x", 999) + "\r\n",
		"*2\r\n$1\r\n0\r\n*1\r\n*3\r\n$4\r\n\r\n*9\r\n:2\r\n:3\r\n",
	}
	whole := strings.Join(want, "")
	for cut := range len(whole) {
		conn := scripted{input: io.MultiReader(strings.NewReader(whole[:cut]), strings.NewReader(whole[cut:]))}
		got, err := exchange(conn, &pipeline{count: len(want)})
		if err != nil || !slices.EqualFunc(got, want, func(r reply, text string) bool { return string(r) == text }) {
			t.Errorf("cut at %d, they are %q, %v", cut, got, err)
		}
	}
}

// scripted is a connection that takes anything.
type scripted struct {
	net.Conn
	input io.Reader
}

func (s scripted) Read(p []byte) (int, error) { return s.input.Read(p) }
func (scripted) Write(p []byte) (int, error)  { return len(p), nil }
func (scripted) SetDeadline(time.Time) error  { return nil }
