package rig

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	nameServerIP = "198.19.0.1"
	// Never is the NameLag of a process whose name never leads to it.
	Never = 24 * time.Hour
)

// A nameServer answers DNS queries as a cluster's would. A name leads to the
// newest process that was started under it, whether or not an older one still
// runs. The server learns of each process's start and of its exit only after
// that process's NameLag, and until then gives the previous answer.
type nameServer struct {
	down atomic.Bool

	mu      sync.Mutex
	records map[string][]*nameRecord // oldest first
}

type nameRecord struct {
	ip          netip.Addr
	from, until time.Time
}

// startNameServer starts a server, and makes it the only one that this process
// and its children ask.
func startNameServer() (*nameServer, error) {
	conn, err := net.ListenPacket("udp", nameServerIP+":53")
	if err != nil {
		return nil, err
	}
	s := &nameServer{records: map[string][]*nameRecord{}}
	go s.serve(conn)
	if err := coverFile("/etc/nsswitch.conf", "hosts: files dns\n"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return s, coverFile("/etc/resolv.conf", "nameserver "+nameServerIP+"\n")
}

// coverFile changes what a file seems to hold, in this mount namespace alone.
func coverFile(path, text string) error {
	cover, err := os.CreateTemp("", "muster-rig-")
	if err != nil {
		return err
	}
	defer os.Remove(cover.Name()) // the mount keeps it
	_, err = cover.WriteString(text)
	if err = errors.Join(err, cover.Close()); err == nil {
		err = syscall.Mount(cover.Name(), path, "", syscall.MS_BIND, "")
	}
	if err != nil {
		return fmt.Errorf("covering %s: %w", path, err)
	}
	return nil
}

// publish makes a process's name follow it.
func (s *nameServer) publish(p *Process) {
	now := time.Now()
	r := &nameRecord{ip: netip.MustParseAddr(p.Host), from: now.Add(p.NameLag), until: now.Add(Never)}
	s.mu.Lock()
	defer s.mu.Unlock()
	name := p.DNSName + "."
	s.records[name] = append(slices.DeleteFunc(s.records[name], func(r *nameRecord) bool { return r.until.Before(now) }), r)
	go func() {
		<-p.Exited()
		s.mu.Lock()
		defer s.mu.Unlock()
		r.until = time.Now().Add(p.NameLag)
	}()
}

func (s *nameServer) lookUp(name string) (ip netip.Addr, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for _, r := range slices.Backward(s.records[name]) {
		if r.from.Before(now) && now.Before(r.until) {
			return r.ip, true
		}
	}
	return ip, false
}

func (s *nameServer) serve(conn net.PacketConn) {
	packet := make([]byte, 1500)
	for {
		n, asker, err := conn.ReadFrom(packet)
		if err != nil {
			return
		}
		var query dnsmessage.Message
		if s.down.Load() || query.Unpack(packet[:n]) != nil || len(query.Questions) != 1 {
			continue
		}
		if reply, err := s.answer(query.ID, query.Questions[0]); err == nil {
			_, _ = conn.WriteTo(reply, asker) // the asker will try again
		}
	}
}

func (s *nameServer) answer(id uint16, q dnsmessage.Question) ([]byte, error) {
	reply := dnsmessage.Message{
		Header:    dnsmessage.Header{ID: id, Response: true, Authoritative: true, RecursionAvailable: true},
		Questions: []dnsmessage.Question{q},
	}
	if ip, found := s.lookUp(q.Name.String()); !found {
		reply.RCode = dnsmessage.RCodeNameError
	} else if q.Type == dnsmessage.TypeA {
		reply.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class},
			Body:   &dnsmessage.AResource{A: ip.As4()},
		}}
	}
	return reply.Pack()
}

// StopDNS leaves every query unanswered, until resume is called.
func (n *Network) StopDNS() (resume func()) {
	n.names.down.Store(true)
	return func() { n.names.down.Store(false) }
}
