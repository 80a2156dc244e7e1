package routes

import (
	"maps"
	"net/netip"
	"time"
)

// A leader that hears no majority of its group may be cut off, and have a successor. Or the others may be down. It tells
// those apart by asking the next group for its own group's route. One voter's answer is not enough, since that may share its side of a cut.
// While too few answer, it goes on from group to group.

// TouchGap is how often it asks, and touchLasts how long an answer counts.
const TouchGap, touchLasts = 500 * time.Millisecond, 2 * time.Second

type touch struct {
	wanted   bool
	nextAsk  time.Duration
	answered map[netip.AddrPort]time.Duration
	ahead    int // how far the group that it asks is beyond its own
}

// InTouch reports whether most of another group have lately answered this process, so that its map would show a successor.
// It is asked only for as long as this is called, at least every TouchGap.
func (g *Gossip) InTouch() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	inTouch := g.node.inTouch(time.Since(g.started))
	if g.node.touch.wanted {
		g.wakeAt(0)
	}
	return inTouch
}

func (n *node) inTouch(now time.Duration) bool {
	t := &n.touch
	maps.DeleteFunc(t.answered, func(_ netip.AddrPort, at time.Duration) bool { return now-at > touchLasts })
	inTouch := len(t.answered) > slots/2
	if others := len(n.Defaults) - 1; now >= t.nextAsk && others > 0 {
		t.wanted, t.nextAsk = true, now+TouchGap
		if next := t.ahead%others + 1; !inTouch && next != t.ahead {
			t.ahead = next
			clear(t.answered) // two groups' minorities make no majority
		}
	}
	return inTouch
}

// askNextGroup offers a digest that is wrong about this group, so each voter answers with that route and its own digest.
func (n *node) askNextGroup() envelope {
	n.touch.wanted = false
	var voters []int
	for slot := range slots {
		voters = append(voters, (slots*(n.Group+max(n.touch.ahead, 1))+slot)%n.voters())
	}
	question := n.offerDigest(n.addrsOf(voters...)...)
	question.digest.sums[n.Group%buckets]++
	return question
}

func (t *touch) hear(now time.Duration, from netip.AddrPort, m *message) {
	if m.digest == nil || !m.digest.isAnswer || now > t.nextAsk+touchLasts {
		return
	}
	if t.answered == nil {
		t.answered = map[netip.AddrPort]time.Duration{}
	}
	t.answered[from] = now
}
