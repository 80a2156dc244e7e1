package frontend

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/keyspace"
)

// The routing map, in the three forms in which cluster clients ask for it.
// Every group always has a master, its last known leader, and the cluster is
// always "ok": clients give up on all groups when they see a gap in one.

// maxNodes is the most voters of which a map lists all. A small fleet lists its
// followers, so that a client has someone to ask after a crash. In a large one
// the other leaders serve for that, and a long list does harm: rueidis waits up
// to 1 s before it asks again among 100 nodes, and up to 30 s among 1,000.
// So there they are listed only for a library that needs them.
const maxNodes = 100

// topology caches replies, which are long and are asked for by every client
// at once after a failover.
type topology struct {
	version  uint64
	silent   [fleet.Slots]bool       // see silentSlots
	unseen   [roster.MaxSlots]string // see Config.Unseen
	rendered map[form][]byte
	// anchors are those of keyspace.
	anchors  []string
	keyspace keyspace.Map
}

type form struct {
	name             string
	resp3, followers bool
}

func (c *Conn) cluster(call *resp.Call) {
	s := c.service
	switch {
	case call.Option("KEYSLOT"):
		if key := call.Word(); call.Ended() {
			c.reply().Integer(int64(keyspace.HashSlot(key)))
		}
	case len(call.Args) > 1:
		call.Misuse("unknown subcommand, or too many arguments for " + resp.Quote(call.Word()))
	case call.Option("SLOTS"):
		c.replyTopology("slots", (*Service).slots)
	case call.Option("SHARDS"):
		c.replyTopology("shards", (*Service).shards)
	case call.Option("NODES"):
		c.replyTopology("nodes", (*Service).nodes)
	case call.Option("INFO"):
		groups := len(s.cfg.Routes().Owners())
		c.reply().Verbatim(lines("cluster_state:ok",
			fmt.Sprint("cluster_slots_assigned:", keyspace.HashSlots), fmt.Sprint("cluster_slots_ok:", keyspace.HashSlots),
			"cluster_slots_pfail:0", "cluster_slots_fail:0",
			fmt.Sprint("cluster_known_nodes:", groups*fleet.Slots), fmt.Sprint("cluster_size:", groups)))
	case call.Option("MYID"):
		c.reply().Text(s.myself(s.cfg.Routes()).id)
	default:
		call.Misuse("unknown subcommand " + resp.Quote(call.Word()))
	}
}

func (c *Conn) replyTopology(name string, render func(*Service, resp.Encoder, *routes.Map, bool)) {
	if why := c.mapRefusal(); why != "" {
		c.reply().Fail(why)
		return
	}
	s := c.service
	t, m, silent := &s.topology, s.cfg.Routes(), s.silentSlots()
	var unseen [roster.MaxSlots]string
	if s.cfg.Unseen != nil {
		unseen = s.cfg.Unseen()
	}
	if t.rendered == nil || t.version != m.Version || t.silent != silent || t.unseen != unseen {
		t.version, t.silent, t.unseen, t.rendered = m.Version, silent, unseen, map[form][]byte{}
	}
	f := form{name, c.resp3, c.getsFollowers(m)}
	reply, ok := t.rendered[f]
	if !ok {
		render(s, c.encoder(&reply), m, f.followers)
		t.rendered[f] = reply
	}
	c.reply().Raw(reply)
}

// Lettuce asks every voter that its first answer lists, on connections of this name, and keeps the longest map. If all gave
// it every voter, that would be 450 MB at 400 groups. So above maxNodesForLettuce, only the last few groups' leaders do.
const (
	lettuceRefresh     = "lettuce#ClusterTopologyRefresh"
	maxNodesForLettuce = 200
	leadersForLettuce  = 3
)

func (c *Conn) getsFollowers(m *routes.Map) bool {
	switch s, nodes := c.service, m.Groups()*fleet.Slots; {
	case nodes <= maxNodes:
		return true
	case !c.library.needsFollowers() || c.order.unordered:
		return false
	case c.name == lettuceRefresh && nodes > maxNodesForLettuce:
		groups := m.Owners()
		return s.cfg.Backend.Leads() && slices.Index(groups, s.cfg.Group) >= len(groups)-leadersForLettuce
	}
	return true
}

// silentSlots returns the followers that seem to be down. Only their leader hears from them, and so can tell.
func (s *Service) silentSlots() (silent [fleet.Slots]bool) {
	if s.cfg.Hears != nil && s.cfg.Backend.Leads() {
		for slot := range silent {
			silent[slot] = slot != s.cfg.Slot && !s.cfg.Hears(slot)
		}
	}
	return silent
}

// A node is a voter in Redis's terms.
type node struct {
	id, addr, host string
	slot, port     int
}

// newNode reports whether addr is one. That of a vacant slot is empty.
func newNode(group, slot int, addr string) (node, bool) {
	host, port, err := fleet.SplitAddr(addr)
	return node{fmt.Sprintf("%036x%04x", group, slot), addr, host, slot, port}, err == nil
}

// nodesOf lists a group's voters, the leader first. Its own group's unseen processes follow, so that clients ask those for the map too.
func (s *Service) nodesOf(m *routes.Map, group int, followers bool) (nodes []node) {
	route := m.Route(group)
	for i := range route.Members {
		if i > 0 && !followers {
			break
		}
		slot := (route.Leader + i) % len(route.Members)
		if n, ok := newNode(group, slot, route.Members[slot]); ok {
			nodes = append(nodes, n)
		}
	}
	for slot, addr := range s.topology.unseen {
		if addr == "" || group != s.cfg.Group || slices.Contains(route.Members[:], addr) {
			continue
		}
		if n, ok := newNode(group, fleet.Slots+slot, addr); ok { // which gives it an ID of its own
			n.slot = slot
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// myself returns this process's slot as a node, at the address that the map
// gives it, which need not be the one that this process advertises.
func (s *Service) myself(m *routes.Map) node {
	n, _ := newNode(s.cfg.Group, s.cfg.Slot, cmp.Or(m.Route(s.cfg.Group).Members[s.cfg.Slot], s.cfg.Addr))
	return n
}

func appendRange(e resp.Encoder, r keyspace.Range) {
	e.Integer(int64(r.First))
	e.Integer(int64(r.Last))
}

func (s *Service) slots(e resp.Encoder, m *routes.Map, followers bool) {
	ranges := m.Keyspace.Ranges()
	e.Array(len(ranges))
	for _, r := range ranges {
		nodes := s.nodesOf(m, r.Group, followers)
		e.Array(2 + len(nodes))
		appendRange(e, r)
		for _, n := range nodes {
			e.Array(3)
			e.Text(n.host)
			e.Integer(int64(n.port))
			e.Text(n.id)
		}
	}
}

func (s *Service) shards(e resp.Encoder, m *routes.Map, followers bool) {
	groups, ports := m.Owners(), []string{"port"}
	if s.cfg.NeedTLS {
		ports = append(ports, "tls-port")
	}
	e.Array(len(groups))
	for _, group := range groups {
		e.Pairs(2)
		e.Text("slots")
		ranges := m.Keyspace.RangesOf(group)
		e.Array(2 * len(ranges))
		for _, r := range ranges {
			appendRange(e, r)
		}
		e.Text("nodes")
		nodes, role := s.nodesOf(m, group, followers), "master"
		e.Array(len(nodes))
		for _, n := range nodes {
			health := "online"
			if role == "replica" && group == s.cfg.Group && s.topology.silent[n.slot] {
				health = "fail"
			}
			e.Pairs(6 + len(ports))
			e.Text("id", n.id, "endpoint", n.host, "ip", n.host, "role", role, "health", health)
			for _, name := range ports {
				e.Text(name)
				e.Integer(int64(n.port))
			}
			e.Text("replication-offset")
			e.Integer(0)
			role = "replica"
		}
	}
}

// nodes always lists this process, since Redis's tools look for the line that says "myself".
func (s *Service) nodes(e resp.Encoder, m *routes.Map, followers bool) {
	var text strings.Builder
	myself, groups := s.myself(m), m.Owners()
	if !slices.Contains(groups, s.cfg.Group) {
		groups = append(groups, s.cfg.Group)
	}
	for _, group := range groups {
		nodes := s.nodesOf(m, group, followers)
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
	e.Verbatim(text.String())
}

// groups replies with an anchor for each group that owns anything: a key that hashes to it.
// Commands about a whole group take one, so that a stock client routes them
// and follows a failover as it does for any key.
func (c *Conn) groups(*resp.Call) {
	anchors := slices.DeleteFunc(slices.Clone(c.service.anchors()), func(anchor string) bool { return anchor == "" })
	e := c.reply()
	e.Array(len(anchors))
	e.Text(anchors...)
}

// anchors returns each group's anchor, which is empty if it owns nothing.
func (s *Service) anchors() []string {
	t := &s.topology
	if m := s.cfg.Routes().Keyspace; !m.Same(t.keyspace) {
		t.keyspace, t.anchors = m, m.Anchors()
	}
	return t.anchors
}
