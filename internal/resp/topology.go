package resp

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/fleet"
	"example.com/muster/internal/keyspace"
	"example.com/muster/internal/routes"
)

// The routing map, in the three forms in which cluster clients ask for it.
// Every group always has a master, its last known leader, and the cluster is
// always "ok": clients give up on all groups when they see a gap in one.

// maxNodes is the most voters of which a map lists all. A small fleet lists its
// followers, so that a client has someone to ask after a crash. In a large one
// the other leaders serve for that, and a long list does harm: rueidis waits up
// to 1 s before it asks again among 100 nodes, and up to 30 s among 1,000.
const maxNodes = 100

// topology caches replies, which are long and are asked for by every client
// at once after a failover.
type topology struct {
	version  uint64
	rendered map[form][]byte
	anchors  []string
}

type form struct {
	name  string
	resp3 bool
}

func (c *Conn) cluster(call *call) {
	s := c.service
	switch {
	case call.option("KEYSLOT"):
		if key := call.word(); call.ended() {
			c.reply().integer(int64(keyspace.HashSlot(key)))
		}
	case len(call.rest) > 1:
		call.misuse("unknown subcommand, or too many arguments for " + quote(call.word()))
	case call.option("SLOTS"):
		c.replyTopology("slots", (*Service).slots)
	case call.option("SHARDS"):
		c.replyTopology("shards", (*Service).shards)
	case call.option("NODES"):
		c.replyTopology("nodes", (*Service).nodes)
	case call.option("INFO"):
		c.reply().verbatim(lines("cluster_state:ok",
			fmt.Sprint("cluster_slots_assigned:", keyspace.HashSlots), fmt.Sprint("cluster_slots_ok:", keyspace.HashSlots),
			"cluster_slots_pfail:0", "cluster_slots_fail:0",
			fmt.Sprint("cluster_known_nodes:", s.groups*fleet.Slots), fmt.Sprint("cluster_size:", s.groups)))
	case call.option("MYID"):
		c.reply().text(s.myself(s.cfg.Routes()).id)
	default:
		call.misuse("unknown subcommand " + quote(call.word()))
	}
}

func (c *Conn) replyTopology(name string, render func(*Service, encoder, *routes.Map)) {
	t, m := &c.service.topology, c.service.cfg.Routes()
	if t.rendered == nil || t.version != m.Version {
		t.version, t.rendered = m.Version, map[form][]byte{}
	}
	reply, ok := t.rendered[form{name, c.resp3}]
	if !ok {
		render(c.service, c.encoder(&reply), m)
		t.rendered[form{name, c.resp3}] = reply
	}
	c.reply().raw(reply)
}

// A node is a voter in Redis's terms.
type node struct {
	id, addr, host string
	port           int
}

// newNode reports whether addr is one. That of a vacant slot is empty.
func newNode(group, slot int, addr string) (node, bool) {
	host, port, err := fleet.SplitAddr(addr)
	return node{fmt.Sprintf("%036x%04x", group, slot), addr, host, port}, err == nil
}

// nodesOf lists a group's voters, the leader first.
func (s *Service) nodesOf(group int, route *routes.Route) (nodes []node) {
	for i := range route.Members {
		if i > 0 && s.groups*fleet.Slots > maxNodes {
			break
		}
		slot := (route.Leader + i) % len(route.Members)
		if n, ok := newNode(group, slot, route.Members[slot]); ok {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// myself returns this process's slot as a node, at the address that the map
// gives it, which need not be the one that this process advertises.
func (s *Service) myself(m *routes.Map) node {
	n, _ := newNode(s.cfg.Group, s.cfg.Slot, cmp.Or(m.Routes[s.cfg.Group].Members[s.cfg.Slot], s.cfg.Addr))
	return n
}

func (e encoder) hashSlots(r keyspace.Range) {
	e.integer(int64(r.First))
	e.integer(int64(r.Last))
}

func (s *Service) slots(e encoder, m *routes.Map) {
	ranges := m.Keyspace.Ranges()
	e.array(len(ranges))
	for _, r := range ranges {
		nodes := s.nodesOf(r.Group, m.Routes[r.Group])
		e.array(2 + len(nodes))
		e.hashSlots(r)
		for _, n := range nodes {
			e.array(3)
			e.text(n.host)
			e.integer(int64(n.port))
			e.text(n.id)
		}
	}
}

func (s *Service) shards(e encoder, m *routes.Map) {
	e.array(len(m.Routes))
	for group, route := range m.Routes {
		e.pairs(2)
		e.text("slots")
		ranges := m.Keyspace.RangesOf(group)
		e.array(2 * len(ranges))
		for _, r := range ranges {
			e.hashSlots(r)
		}
		e.text("nodes")
		nodes, role := s.nodesOf(group, route), "master"
		e.array(len(nodes))
		for _, n := range nodes {
			e.pairs(7)
			e.text("id", n.id, "endpoint", n.host, "ip", n.host, "role", role, "health", "online", "port")
			e.integer(int64(n.port))
			e.text("replication-offset")
			e.integer(0)
			role = "replica"
		}
	}
}

// nodes always lists this process, since Redis's tools look for the line that says "myself".
func (s *Service) nodes(e encoder, m *routes.Map) {
	var text strings.Builder
	myself := s.myself(m)
	for group, route := range m.Routes {
		nodes := s.nodesOf(group, route)
		if group == s.cfg.Group && !slices.Contains(nodes, myself) {
			nodes = append(nodes, myself)
		}
		for i, n := range nodes {
			flags, master, hashSlots := "slave", nodes[0].id, ""
			if i == 0 {
				flags, master = "master", "-"
				for _, r := range m.Keyspace.RangesOf(group) {
					hashSlots += fmt.Sprintf(" %d-%d", r.First, r.Last)
				}
			}
			if n == myself {
				flags = "myself," + flags
			}
			fmt.Fprintf(&text, "%s %s:%d@%d %s %s 0 0 %d connected%s\n",
				n.id, n.host, n.port, n.port+fleet.PeerOffset, flags, master, group+1, hashSlots)
		}
	}
	e.verbatim(text.String())
}

// groups replies with an anchor for each group: a key that hashes to it.
// Commands about a whole group take one, so that a stock client routes them
// and follows a failover as it does for any key.
func (c *Conn) groups(*call) {
	t := &c.service.topology
	if t.anchors == nil {
		t.anchors = c.service.cfg.Routes().Keyspace.Anchors()
	}
	e := c.reply()
	e.array(len(t.anchors))
	e.text(t.anchors...)
}
