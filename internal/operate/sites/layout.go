package sites

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// A Layout is a fleet as the decisions see it. A [Platform] says where things should run, and observe adds what they do.
type Layout struct {
	Places []Place
	// Spares are machines that are known to be up. They may be given stand-ins, and are otherwise no part of the fleet.
	Spares []Place
	Sites  fleet.Sites
	// Crossing is set in a fleet of two zones, and until its last group has been spread over three.
	Crossing fleet.Crossing
	// Revision changes whenever a site is lost or returns, and never comes back.
	Revision string
	// Unpinned is an error if its pods are in two zones by chance.
	Unpinned error
	// Urgent means that a take-over is under way, and whatever only adds protection is to wait for that.
	// Confirmed means that it has its plan, so it need not wait for a group to find out that it is stuck.
	Urgent, Confirmed bool
	// Groups has the witnesses first.
	Groups []*Group

	config *fleet.Config
	untold []string // see [fleet.Config.Untold]
	// recorded, if set, is what the voters are to read. On Kubernetes config differs from that, since it has the pods where they are now.
	recorded *fleet.Config
	// unused are left out of Groups, since they are new or retired. They may have got stand-ins while no witness could show that.
	unused []*Group
}

// A Place is a machine, and the kinds of voter that it may be given.
type Place struct {
	fleet.Host
	ForGroups, ForWitnesses bool
}

// A Group is a data group or a witness.
type Group struct {
	Number int
	// Witnesses are the group numbers of those that keep its records.
	Witnesses []int
	Slots     []Slot
	Condition Condition
	// Era is the latest that any of its voters is in, or zero.
	Era uint64
	// LacksRecord means that it has stopped, and a record of it is lost or in doubt.
	LacksRecord bool
	// Stuck means that its last survey has shown why it cannot restart by itself.
	Stuck bool
	// LeftOut means that a take-over has found that it could lose writes.
	LeftOut bool
	// Behind is an error if it has a voter that is not up to date.
	Behind error
	// Pending is an error if it does not yet act on the layout.
	Pending error
	// Unproved is an error if the layout gives it far voters, and this leader or a later one may not wait for them.
	Unproved error
}

// A Condition is what a group is doing.
type Condition int

const (
	Stopped  Condition = iota // its live voters are no quorum
	Latched                   // the same, and it will not restart by itself
	Electing                  // they are one, and have no leader yet
	Serving
)

// A Slot has a home, and perhaps a second one. If its home is lost, the process at the second is its stand-in.
type Slot struct {
	Home, Second Post
	// Heir is where a host starts a process by itself if the slot's voter falls silent. As a rule none runs there.
	Heir Post
	// Voter is the process that serves in the slot, if any does. An operator may have seated it at neither home.
	Voter Post
	// Holder is where the roster has the slot's voter, even if that does not serve. While no roster is shown, it is an heir that runs,
	// or a process that runs elsewhere while the homes are silent.
	Holder Post
	// Unreached is its voter, if that answers its group and not this command.
	Unreached Post
}

// A Post is an address at which a slot's process runs, or should. The zero value is none.
type Post struct {
	fleet.Host
	Addr     string
	Activity Activity
	// Seated means that its process holds the slot, even if the group does not serve.
	Seated bool
	// Started is when its process did, in nanoseconds.
	Started int64
	// Applied is how many entries its process has.
	Applied uint64
	// Unmounted means that its host lacks the slot's disk, so any process there runs without it. HasFiles means that its host has started this heir.
	Unmounted, HasFiles bool
}

// An Activity is what the process at a post is doing.
type Activity int

const (
	Silent     Activity = iota
	StandingBy          // it is empty, and does nothing until it is named
	Refused             // it wants the slot, and will not get it until it is named
	Claiming            // it needs no order
	Following
	Leading
)

func (p Post) exists() bool { return p.Addr != "" }
func (p Post) runs() bool   { return p.Activity != Silent }
func (p Post) serves() bool { return p.Activity >= Following }

// posts returns those at which the slot has a process or should have one, the likeliest to hold it first.
func (s Slot) posts() []Post {
	posts := []Post{s.Voter, s.Home, s.Second}
	if s.Holder.runs() {
		posts = slices.Insert(posts, 1, s.Holder)
	}
	return slices.DeleteFunc(posts, func(p Post) bool { return !p.exists() })
}

// place returns where the slot's voter is, or last was.
func (s Slot) place() Post { return cmp.Or(s.Voter, s.Holder, s.Home) }

func (g *Group) String() string { return witness.GroupName(g.Number) }

func (g *Group) shape() roster.Shape { return roster.ShapeOf(len(g.Slots)) }

func (g *Group) voter(slot int) fleet.Voter { return fleet.Voter{Group: g.Number, Slot: slot} }

func (g *Group) count(test func(Slot) bool) (n int) {
	for _, s := range g.Slots {
		if test(s) {
			n++
		}
	}
	return n
}

func (l *Layout) group(number int) *Group {
	return l.Groups[slices.IndexFunc(l.Groups, func(g *Group) bool { return g.Number == number })]
}

func (l *Layout) isLost(p Post) bool { return p.exists() && l.Sites.Of(p.Host) == fleet.Lost }

// isStricken reports whether one of a slot's homes is lost, or the host of an heir that holds it.
func (l *Layout) isStricken(s Slot) bool {
	return l.isLost(s.Home) || l.isLost(s.Second) || l.isLost(s.Holder)
}

// refuge returns the best of a slot's posts that is not lost, or none.
func (l *Layout) refuge(s Slot) Post {
	for _, p := range s.posts() {
		if !l.isLost(p) {
			return p
		}
	}
	return Post{}
}

// slotsLeft counts the slots from which a group could restart. A lost site may be back after a power cut.
// It cannot return until its groups serve, and they may need its disks for that.
func (l *Layout) slotsLeft(g *Group) int {
	return g.count(func(s Slot) bool { return l.refuge(s).exists() || slices.ContainsFunc(s.posts(), Post.runs) })
}

// hasLostOneOfTwo reports whether one zone of a crossed fleet is lost. The other has every write, though it lacks some majorities.
func (l *Layout) hasLostOneOfTwo() bool {
	return l.Crossing.Exists() && (l.Sites[l.Crossing.First] == fleet.Lost || l.Sites[l.Crossing.Second] == fleet.Lost)
}

// isBeyondHelp reports whether a group has too few slots left to be given stand-ins. Three disks restart a witness of either shape.
func (l *Layout) isBeyondHelp(g *Group) bool {
	left := l.slotsLeft(g)
	return left == 0 || !roster.Five.Commits(left) && !l.hasLostOneOfTwo()
}

// with returns the layout in which one site has another state.
func (l *Layout) with(site string, state fleet.SiteState) *Layout {
	next := *l
	next.Sites = l.Sites.With(site, state)
	return &next
}

// sites returns the names of the zones in order, or in a fleet without zones, those of the places.
func (l *Layout) sites() (names []string) {
	zoned := slices.ContainsFunc(l.Places, func(p Place) bool { return p.Zone != "" })
	for _, p := range l.Places {
		if !zoned {
			names = append(names, p.Name)
		} else if p.Zone != "" {
			names = append(names, p.Zone)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (l *Layout) checkKnown(site string) error {
	if l.Sites[site] == fleet.InService && !slices.ContainsFunc(l.Places, func(p Place) bool { return p.In(site) }) {
		return admin.Permanent(fmt.Errorf("the fleet has no zone or host %q: it has %s", site, admin.FirstFew(l.sites())))
	}
	return nil
}

// occasion tells this outage from every other, so that a confirmation is good once. If the fleet's files have been
// put back to an earlier revision, its processes have restarted. Stand-ins are left out, since they may be starting now.
// If the zone has been back meanwhile, the groups and witnesses that cannot commit without it have applied more.
func (l *Layout) occasion() string {
	var lastStart int64
	var applied uint64
	for _, g := range l.Groups {
		isStuck := !g.shape().Commits(g.count(func(s Slot) bool { return !l.isLost(s.place()) }))
		for _, s := range g.Slots {
			if post := l.refuge(s); post.Addr != s.Second.Addr {
				lastStart = max(lastStart, post.Started)
				applied += post.Applied * uint64(oneIf(isStuck))
			}
		}
	}
	return fmt.Sprintln(l.Revision, lastStart, applied)
}
