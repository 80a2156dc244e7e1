//go:build full

package programs

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/lab/rig/rigtest"
)

func TestRTPEngineRelaysEveryCallAfterACrash(t *testing.T) { losesNothing(t, newRTPEngine) }

// rtpEngine sets up calls as a SIP proxy would have it do. After a restart it must relay media on the same ports.
type rtpEngine struct {
	*site
	// All calls' media go between these two.
	caller, callee *net.UDPConn
	relays         sync.Map // a relay for each subscriber
	cookies        atomic.Int64
}

// A relay is the ports at which rtpengine takes one call's media from either side.
type relay struct{ forCaller, forCallee uint16 }

const mediaPort = 5004

func newRTPEngine(s *site) program {
	rigtest.Need(s, "rtpengine", "rtpengine-daemon")
	s.install("rtpengine.conf")
	listen := func(ip string) *net.UDPConn {
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(ip), Port: mediaPort})
		must(s, err)
		s.Cleanup(func() { socket.Close() })
		return socket
	}
	return &rtpEngine{site: s, caller: listen(s.Caller), callee: listen(s.Callee)}
}

func (r *rtpEngine) start() *daemon { return r.startWith() }

// startWith takes flags, which override the file.
func (r *rtpEngine) startWith(flags ...string) *daemon {
	d := r.spawn(append([]string{"rtpengine", "--config-file", "rtpengine.conf"}, flags...)...)
	r.await("rtpengine", func() error { // which answers only once it has restored its calls
		_, err := r.order("command", "ping")
		return err
	})
	return d
}

// order sends a command of the "ng" protocol, which is a cookie and a bencoded dictionary.
func (r *rtpEngine) order(keysAndValues ...string) (reply string, err error) {
	request := fmt.Sprint(r.cookies.Add(1), " d")
	for _, word := range keysAndValues {
		request += fmt.Sprint(len(word), ":", word)
	}
	reply, err = exchange(r.IP+":2223", request+"e", patience)
	if err == nil && strings.Contains(reply, "6:result5:error") {
		err = fmt.Errorf("%s got %s", request, reply)
	}
	return reply, err
}

var offeredPort = regexp.MustCompile(`m=audio (\d+)`)

// negotiate passes on one side's description, and returns the port that the other side is to send to.
func (r *rtpEngine) negotiate(ip string, keysAndValues ...string) (uint16, error) {
	const sdp = "v=0\r\no=- 1 1 IN IP4 %s\r\ns=-\r\nc=IN IP4 %[1]s\r\nt=0 0\r\nm=audio %d RTP/AVP 0\r\n"
	reply, err := r.order(append(keysAndValues, "sdp", fmt.Sprintf(sdp, ip, mediaPort))...)
	found := offeredPort.FindStringSubmatch(reply)
	if found == nil {
		return 0, fmt.Errorf("no port in %q: %v", reply, err)
	}
	port, err := strconv.ParseUint(found[1], 10, 16)
	return uint16(port), err
}

func (r *rtpEngine) serve(b batch) error {
	return b.each(func(subscriber int) (err error) {
		var ports relay
		call := []string{"call-id", imsi(subscriber), "from-tag", "a"}
		if ports.forCallee, err = r.negotiate(r.Caller, append(call, "command", "offer")...); err != nil {
			return err
		}
		ports.forCaller, err = r.negotiate(r.Callee, append(call, "command", "answer", "to-tag", "b")...)
		r.relays.Store(subscriber, ports)
		return err
	})
}

func (r *rtpEngine) verify(b batch) error {
	for subscriber := b.first; subscriber < b.first+b.count; subscriber++ {
		if err := r.relaysMedia(subscriber); err != nil {
			return fmt.Errorf("the call of subscriber %d: %w", subscriber, err)
		}
	}
	return b.each(func(subscriber int) error {
		_, err := r.order("command", "delete", "call-id", imsi(subscriber), "from-tag", "a")
		return err
	})
}

func (r *rtpEngine) relaysMedia(subscriber int) error {
	stored, _ := r.relays.Load(subscriber)
	ports := stored.(relay)
	const header = "\x80\x00\x00\x01" + "\x00\x00\x00\x01" + "\x00\x00\x00\x01" // PCMU; a time; a source
	sent, received := header+imsi(subscriber), make([]byte, 100)
	to := netip.AddrPortFrom(netip.MustParseAddr(r.IP), ports.forCaller)
	if _, err := r.caller.WriteToUDPAddrPort([]byte(sent), to); err != nil {
		return err
	}
	_ = r.callee.SetReadDeadline(time.Now().Add(patience))
	n, from, err := r.callee.ReadFromUDPAddrPort(received)
	if err == nil && (string(received[:n]) != sent || from.Port() != ports.forCallee) {
		err = fmt.Errorf("got %q from %v, and its ports are %v", received[:n], from, ports)
	}
	return err
}

// each calls f for the subscribers, atOnce at a time, and returns the first error.
func (b batch) each(f func(subscriber int) error) error {
	var all errgroup.Group
	all.SetLimit(atOnce)
	for i := range b.count {
		all.Go(func() error { return f(b.first + i) })
	}
	return all.Wait()
}
