package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/serve/loop"
	"example.com/muster/internal/serve/witnesslink"
	"example.com/muster/internal/store/witness"
)

// A witness's process has the voter, its peers, its disk and its HTTP port. It has no clients, routes or moves.

// witnessRereadGap is how often a witness looks for changes of the fleet's files.
const witnessRereadGap = 2 * time.Second

// across is either side of the links between data voters and witnesses.
type across interface {
	Accept(*tls.Conn, fleet.Voter)
	Revoke(func(*x509.Certificate) bool)
	FleetChanged()
	Links() int
}

func (s *server) isWitness() bool { return witness.Is(s.cfg.Group) }

// linkAcross makes this process's side of those links.
func (s *server) linkAcross() {
	cfg := witnesslink.Config{
		Self: s.cfg.voter(), Addr: s.cfg.addr(), Dial: s.peers.DialAcross, Log: s.log,
		Lost: s.askWhereWitnessIs, Seen: s.witnessCache.note, Found: s.foundStray,
		Fleet: func() *fleet.Config { return s.credentials.Layout().Config },
		Home:  s.homeOf,
		Check: s.credentials.CheckWitness,
	}
	if s.isWitness() {
		s.groups = witnesslink.NewServer(s.loop, cfg, inputs{s})
		s.across = s.groups
		return
	}
	s.witnesses = witnesslink.NewClient(s.loop, cfg, s.voter.Self(), func(w int, reply witness.Reply) {
		s.voter.WitnessReplied(s.loop.Now(), w, reply)
	})
	s.across = s.witnesses
	for w, addrs := range s.witnessCache.load(s.cfg.Data) {
		if s.cfg.Fleet.HasWitness(w) == nil {
			s.witnesses.Suggest(w, addrs)
		}
	}
}

func (s *server) homeOf(to fleet.Voter) string {
	home := s.credentials.Layout().Addr(to.Group, to.Slot)
	if host, port, _ := fleet.SplitAddr(home); host == s.cfg.Host && !s.cfg.Bind.IsUnspecified() {
		home = fleet.JoinAddr(s.cfg.Bind.String(), port) // here the host's own name may lead to loopback
	}
	return home
}

// ownWitnesses returns [voter.Config.Witnesses], which follows fleet.toml.
func (s *server) ownWitnesses() func() []int {
	var chosenIn *fleet.Layout
	var chosen []int
	return func() []int {
		if layout := s.credentials.Layout(); layout != chosenIn && layout.HasWitnesses() {
			chosenIn, chosen = layout, layout.WitnessesOf(s.cfg.Group)
		}
		return chosen
	}
}

func (in inputs) Witness(from int, q *witness.Request, done func(witness.Reply)) {
	in.voter.Witness(in.Now(), from, q, done)
}

func (in inputs) Discover(addrs ...string) { in.voter.Discover(addrs...) }

// witnessTurn is the turn of a witness's loop.
func (s *server) witnessTurn() voter.Effects {
	effects := s.voter.Work(s.loop.Now())
	s.carryOut(&effects)
	s.followPreference()
	_, term, r := s.voter.Leadership()
	if !s.voter.Leads() {
		term = 0
	}
	s.groups.Announce(s.voter.Self(), term, r)
	return effects
}

// startWitness starts what only a witness runs beside the loop.
func (s *server) startWitness(ctx context.Context, ports *listeners) {
	go s.turnClientsAway(ports.clients)
	go func() {
		for ticks, inUse := time.Tick(witnessRereadGap), s.credentials.Layout(); ctx.Err() == nil; <-ticks {
			s.rereadRevocations()
			if latest := s.credentials.RereadLayout(); latest != inUse {
				inUse = latest
				s.loop.Post(func() { s.followHomes(latest) })
			}
		}
	}()
}

// turnClientsAway tells whoever connects to a witness's client port where to go instead. A client's
// map may be from when a data voter had this address, so the error is one after which clients ask elsewhere.
func (s *server) turnClientsAway(ln net.Listener) {
	config := s.credentials.ServerTLS()
	loop.Accept(ln, maxAdmissions, s.log, func(nc *loop.Socket) {
		conn := net.Conn(nc)
		if s.needTLS {
			conn = s.secure(nc, config)
		}
		if conn == nil {
			return
		}
		defer conn.Close()
		nc.SetDeadline(time.Now().Add(handshakeTimeout))
		refuseCommands(conn, "CLUSTERDOWN this is a witness, which holds no sessions: connect to an address under voters in fleet.toml")
		io.CopyN(io.Discard, nc.TCPConn, 64<<10)
	})
}

// refuseCommands gives each command the same error. It ends after the first that is malformed or long.
func refuseCommands(conn io.ReadWriter, failure string) {
	const longest = 4 << 10
	commands := bufio.NewScanner(conn)
	commands.Split(func(data []byte, _ bool) (int, []byte, error) {
		if len(data) == 0 {
			return 0, nil, nil
		}
		switch _, n, err := new(resp.Framer).Next(nil, data, longest); err {
		case nil:
			return n, data[:n], nil
		case resp.ErrIncomplete:
			return 0, nil, nil
		}
		return 0, data, bufio.ErrFinalToken
	})
	for commands.Scan() {
		fmt.Fprintf(conn, "-%s\r\n", failure)
	}
}

// describeWitnesses adds to a status what this process knows as a witness, or of its witnesses. It runs on the loop.
func (s *server) describeWitnesses(status *adminapi.Status) {
	if w, ok := witness.Of(s.cfg.Group); ok {
		status.Witness = &adminapi.WitnessStatus{Number: w, Links: s.across.Links(), Requests: s.voter.RecordCounts()}
		if table := s.voter.Sessions().Records(); table != nil {
			status.Witness.Records = table.Len()
		}
	}
	for _, w := range s.credentials.Layout().WitnessesOf(s.cfg.Group) {
		status.WitnessLinks = append(status.WitnessLinks, adminapi.WitnessLink{Witness: w, Leader: s.witnesses.Leader(w), UnansweredSeconds: s.witnesses.Unanswered(w).Seconds()})
	}
}

func (v *view) collectWitnesses(e exporter) {
	for _, link := range v.status.WitnessLinks {
		e.with("witness", link.Witness).gauge("witness_reachable", "1 if this voter has a link to the leader of one of its group's witnesses.",
			oneIf(link.Leader != ""))
		e.with("witness", link.Witness).gauge("witness_unanswered_seconds", "How long this voter has been asking that witness with no reply.", link.UnansweredSeconds)
	}
	w := v.status.Witness
	if w == nil {
		e.gauge("unenrolled", "1 if this voter's group comes from an earlier release, and has no witnesses yet.",
			oneIf(v.status.Roster != nil && len(v.status.Roster.Records) == 0))
		return
	}
	e.gauge("witness_records", "Records of data groups that this witness keeps.", float64(w.Records))
	e.gauge("witness_links", "Open links to data groups' voters.", float64(w.Links))
	counts := map[string]uint64{
		"logged": w.Requests.Logged, "unlogged": w.Requests.Unlogged, "refused": w.Requests.Refused, "unavailable": w.Requests.Unavailable,
	}
	countBy(e, "outcome", "witness_requests_total", "Requests about records. One that changes nothing is not logged.", counts, nil)
}
