package routes

import (
	"slices"
	"time"
)

// A route is published by a group that has a leader. One whose processes have
// all moved has none, and no process knows where another is. So each tells the
// same few voters, its group's rendezvous, where it is, and asks who else has done so.
const (
	rendezvousSize = 2 * slots // the voters of the next two groups

	maxVisitors = 32
	visitorLife = 6 * maxRepairGap
)

// A visitor is a process that has lately told this one where it is.
type visitor struct {
	groupAddr
	heard time.Duration
}

// seek says whether this process is looking for its group.
func (n *node) seek(now time.Duration, seeking bool) {
	if seeking && !n.seeking {
		n.found = append(n.found, n.others(n.current.listed[n.Group].Members[:])...)
		if n.moved() {
			n.hurry(now)
		}
	}
	n.seeking = seeking
}

func (n *node) moved() bool { return n.Addr != n.Defaults[n.Group].Members[n.Slot] }

// shouldVisit holds back a process that the others can find in fleet.toml, so
// that a whole fleet that is starting does not contact every rendezvous at once.
func (n *node) shouldVisit() bool {
	return n.seeking && (n.moved() || n.repairGap == maxRepairGap)
}

func (n *node) visit() envelope {
	voters := n.voters()
	var to []int
	for i := range min(rendezvousSize, voters) {
		to = append(to, (slots*(n.Group+1)+i)%voters)
	}
	return envelope{to: n.addrsOf(to...), message: message{seeking: []groupAddr{{n.Group, n.Addr}}}}
}

// introduce records a visitor, and returns the other places where its group has
// been seen, leaving out those in fleet.toml.
func (n *node) introduce(now time.Duration, sender groupAddr) []groupAddr {
	n.noteVisitor(now, sender)

	var seen []groupAddr
	mention := func(a groupAddr) {
		known := a == sender || slices.Contains(seen, a) || slices.Contains(n.Defaults[a.group].Members[:], a.addr)
		if a.group == sender.group && a.addr != "" && !known {
			seen = append(seen, a)
		}
	}
	for _, v := range n.visitors {
		mention(v.groupAddr)
	}
	for _, addr := range n.current.listed[sender.group].Members {
		mention(groupAddr{sender.group, addr})
	}
	return seen
}

func (n *node) noteVisitor(now time.Duration, a groupAddr) {
	n.visitors = slices.DeleteFunc(n.visitors, func(v visitor) bool {
		return v.groupAddr == a || now-v.heard > visitorLife
	})
	if len(n.visitors) == maxVisitors {
		n.visitors = slices.Delete(n.visitors, 0, 1)
	}
	n.visitors = append(n.visitors, visitor{a, now})
}

// strays returns where a group's visitors are, leaving out the places that fleet.toml or the map has.
func (n *node) strays(now time.Duration, group int) (addrs []string) {
	for _, v := range n.visitors {
		if v.group == group && now-v.heard <= visitorLife && !slices.Contains(n.Defaults[group].Members[:], v.addr) &&
			!slices.Contains(n.current.listed[group].Members[:], v.addr) {
			addrs = append(addrs, v.addr)
		}
	}
	return addrs
}

// discover passes on addresses of this process's group, if it wants them.
func (n *node) discover(addrs ...string) {
	if n.seeking {
		n.found = append(n.found, n.others(addrs)...)
	}
}

func (n *node) others(addrs []string) []string {
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool {
		return addr == "" || addr == n.Addr || slices.Contains(n.found, addr)
	})
}
