package adminapi

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/bounded"
	"example.com/muster/internal/store/witness"
)

// A Callee says who may get a request. An address is only a hint, and whoever has copied one voter's
// folder can give that hint, show that voter's certificate, and sign with its group's key.
type Callee struct {
	// Group is the one that its certificate must name.
	Group int
	// Seated means that it must also sign the connection with a boot key, which is on no disk,
	// and that a process with another slot's certificate must have that key in its roster.
	Seated bool
}

var anyVoter = Callee{Group: -1}

// ProofHeader, in a request for the status, asks the voter for [Prove]'s text, in the same header of the reply.
const ProofHeader = "Muster-Boot-Proof"

const (
	// checkTimeout bounds a dial with its checks, which may outlast the request that began it.
	checkTimeout = 10 * time.Second
	// witnessGap is how long one witness has to itself, before the next is asked too.
	witnessGap = 100 * time.Millisecond
	// longestStatus bounds what is read from a process that is not trusted yet.
	longestStatus = 4 << 20
)

func proofText(state tls.ConnectionState) ([]byte, error) {
	secret, err := state.ExportKeyingMaterial("EXPERIMENTAL muster boot proof", nil, 32)
	return append([]byte("muster http listener\x00"), secret...), err
}

// Prove returns the proof that the listening end of a connection has a boot key.
func Prove(key ed25519.PrivateKey, state tls.ConnectionState) string {
	text, err := proofText(state)
	if err != nil {
		return ""
	}
	return hex.EncodeToString(ed25519.Sign(key, text))
}

// seats is the part of a status that says who is seated. It has no list, so it is cheap to decode whoever sent it.
type seats struct {
	Generation uint64 `json:"generation"`
	Roster     struct {
		Seats roster.BySlot[roster.Seat] `json:"seats"`
	} `json:"roster"`
}

func readSeats(response *http.Response) (s seats, err error) {
	defer response.Body.Close()
	text, err := bounded.ReadAtMost(response.Body, longestStatus)
	if err == nil && response.StatusCode != http.StatusOK {
		return s, fmt.Errorf("it answers %s: %.200s", response.Status, text)
	}
	return s, errors.Join(err, json.Unmarshal(text, &s))
}

// dial connects to an HTTP port, and checks that it is the callee's.
func (c *Caller) dial(ctx context.Context, config *tls.Config, to Callee, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	conn, err := c.Names.DialTLS(ctx, c.dialer, addr, config)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	named, err := c.fleet.Identify(conn.ConnectionState().PeerCertificates[0])
	if err == nil && named.Group != to.Group {
		err = fmt.Errorf("it has the certificate of %v, and is not of %s", named, witness.GroupName(to.Group))
	}
	if err == nil && to.Seated {
		err = c.checkSeat(ctx, conn, addr, named)
	}
	if !stop() || err != nil {
		conn.Close()
		return nil, errors.Join(err, ctx.Err())
	}
	return conn, nil
}

// checkSeat has the process on a new connection prove its boot key, and asks the other slots whether that is seated.
func (c *Caller) checkSeat(ctx context.Context, conn *tls.Conn, addr string, named fleet.Voter) error {
	request, err := http.NewRequest(http.MethodGet, "https://"+addr+StatusPath, nil)
	if err != nil {
		return err
	}
	request.Header.Set(ProofHeader, "please")
	// Even on loopback, any Unix user but the fleet's must log in.
	if c.fleet.NeedsPassword(request.URL.Hostname()) || !c.fleet.AdmitsAnyone() && c.hasLogin() {
		login, err := c.login()
		if err != nil {
			return err
		}
		logInOn(conn, request, login)
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(bounded.NewReader(conn, longestStatus)), request)
	if err != nil {
		return err
	}
	own, err := readSeats(response)
	if err != nil {
		return err
	}
	text, err := proofText(conn.ConnectionState())
	if err != nil {
		return err
	}
	signature, _ := hex.DecodeString(response.Header.Get(ProofHeader))
	isSeated := func(s seats) bool {
		seat := s.Roster.Seats[named.Slot]
		proved := ed25519.Verify(seat.Voter.Boot[:], text, signature)
		return s.Generation != 0 && seat.Voter.Exists() && !seat.Retired && proved
	}
	if !c.anotherSlotSays(ctx, named, c.witnessesOf(named, own), isSeated) {
		return fmt.Errorf("no other voter of %s confirms that this process holds slot %d: "+
			"it has lost its seat, the others cannot be reached from here, or it has a stolen certificate", witness.GroupName(named.Group), named.Slot)
	}
	return nil
}

// witnessesOf returns where the other slots may be. Anyone's word will do, since a witness is known by its certificate.
func (c *Caller) witnessesOf(named fleet.Voter, own seats) (addrs []string) {
	for _, where := range []func(roster.Process) string{
		func(p roster.Process) string { return p.Addr },
		roster.Process.DirectAddr,
		func(p roster.Process) string {
			if c.fleet.Has(named.Group, p.Slot) != nil {
				return ""
			}
			return c.fleet.Addr(named.Group, p.Slot)
		},
	} {
		for slot, seat := range own.Roster.Seats.All() {
			seat.Voter.Slot = slot
			if addr := where(seat.Voter.Process); slot != named.Slot && addr != "" && !slices.Contains(addrs, addr) {
				addrs = append(addrs, addr)
			}
		}
	}
	return addrs
}

// anotherSlotSays reports whether the status of some process of the same group, and of another slot, passes a test.
func (c *Caller) anotherSlotSays(dial context.Context, named fleet.Voter, addrs []string, test func(seats) bool) bool {
	// The dial's context has the hook that signs its request's login, which these other connections must not run.
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(dial, cancel)()
	says := func(addr string) bool {
		response, err := c.Do(ctx, http.MethodGet, addr, StatusPath, nil)
		if err != nil {
			return false
		}
		s, err := readSeats(response)
		if err != nil || response.TLS == nil {
			return false
		}
		witness, err := c.fleet.Identify(response.TLS.PeerCertificates[0])
		return err == nil && witness.Group == named.Group && witness.Slot != named.Slot && test(s)
	}
	answers := make(chan bool, len(addrs))
	for asked, answered := 0, 0; answered < len(addrs); {
		var next <-chan time.Time
		if asked < len(addrs) {
			go func(addr string) { answers <- says(addr) }(addrs[asked])
			asked, next = asked+1, time.After(witnessGap)
		}
		select {
		case yes := <-answers:
			if yes {
				return true
			}
			answered++
		case <-next:
		}
	}
	return false
}
