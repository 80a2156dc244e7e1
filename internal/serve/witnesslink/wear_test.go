package witnesslink

import (
	"crypto/tls"
	"log/slog"
	"net"
	"strconv"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/config/tlswear"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/loop"
	"example.com/muster/internal/serve/peer"
	"example.com/muster/internal/store/witness"
)

type echo struct{}

func (echo) Witness(_ int, q *witness.Request, done func(witness.Reply)) {
	done(witness.Reply{Op: q.Op, Number: q.Number, Status: witness.OK})
}

func (echo) Discover(...string) {}

func TestAWornLinkToAWitnessIsReplaced(t *testing.T) {
	f, err := fleet.Init(t.TempDir(), fleet.Options{Groups: 1})
	require.NoError(t, err)
	l, err := loop.New()
	require.NoError(t, err)
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer ln.Close()
	leader := roster.Process{Addr: "127.0.0.1:" + strconv.Itoa(ln.Addr().(*net.TCPAddr).Port-fleet.PeerOffset), Boot: roster.BootKey{1}}

	var server *Server
	side := func(group int) (Config, *peer.Transport) {
		credentials, err := f.Credentials(group, 0)
		require.NoError(t, err)
		log := slog.New(slog.DiscardHandler)
		transport := peer.New(l, peer.Config{
			Group: group, TLS: credentials.PeerTLS(), Identify: f.Identify, Names: resolver.Default, Log: log,
			Across: func(conn *tls.Conn, who fleet.Voter) { server.Accept(conn, who) },
		}, nil)
		home := func(fleet.Voter) string { return leader.Addr }
		return Config{Self: fleet.Voter{Group: group}, Addr: f.Addr(group, 0), Fleet: func() *fleet.Config { return f }, Home: home, Dial: transport.DialAcross, Log: log}, transport
	}
	cfg, transport := side(witness.Group(0))
	server = NewServer(l, cfg, echo{})
	r := &roster.Roster{Era: 1}
	r.Seats[0].Voter.Process = leader
	for slot := 1; slot < fleet.Slots; slot++ {
		r.Seats[slot].Retired = true
	}
	server.Announce(leader, 1, r)
	go transport.Serve(ln)

	cfg, _ = side(0)
	var client *Client
	carriers := make(chan *link, 1)
	client = NewClient(l, cfg, roster.Process{}, func(w int, _ witness.Reply) {
		select {
		case carriers <- client.witnesses[w].leader:
		default:
		}
	})
	go l.Run(func() loop.Sleep { return loop.Sleep{Until: time.Hour} })
	defer l.Post(l.Stop)

	deadline := time.After(30 * time.Second)
	awaitReplyBeside := func(old *link) *link {
		for number := uint64(1); ; number++ {
			l.Post(func() { client.Send(0, &witness.Request{Op: witness.Read, Number: number}) })
			select {
			case carrier := <-carriers:
				if carrier != old {
					return carrier
				}
			case <-time.After(time.Second):
			case <-deadline:
				t.Fatal("no reply has come on a new link")
			}
		}
	}
	first := awaitReplyBeside(nil)
	l.Post(func() { first.bytes = tlswear.Limit - 1 })
	awaitReplyBeside(first)
}
