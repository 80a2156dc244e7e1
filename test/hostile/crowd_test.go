//go:build full

package hostile

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/muster/internal/store/session"
)

var crowds = flag.Int("crowds", 6, "how many attacks by crowds to run, with consecutive seeds")

// A crowd is the connections that make an attack together. If it has none, the
// attack comes from one connection of the bystander's own user.
type crowd struct {
	conns, users int
	habit        habit
}

const maxUsers = 4

// A habit is how each connection sends.
type habit int

const (
	pipelines habit = iota // as fast as it can
	converses              // the commands once, and again when it has their replies
	parks                  // most of one long command, and then nothing
)

// parkedBytes is what a crowd parks in all: more than a voter allows.
const parkedBytes = 300 << 20

var longCommand = frame(nil, "ECHO", megabyte)

func (c crowd) String() string {
	if c.conns == 0 {
		return "one connection"
	}
	habit := [...]string{pipelines: "pipeline", converses: "converse", parks: "park a command"}[c.habit]
	return fmt.Sprintf("%d connections of %d users that %s", c.conns, c.users, habit)
}

// crowded gives a crowd the commands of some lone attack.
func crowded(seed uint64) func(*client) *attack {
	return func(c *client) *attack {
		random := rand.New(rand.NewPCG(seed, 1))
		a := newAttack(random.Uint64N(1<<20), c)
		a.seed, a.crowd = seed, crowd{
			conns: pick(random, 30, 300, 2000, 4000), users: pick(random, 1, 2, maxUsers),
			habit: pick(random, pipelines, pipelines, pipelines, converses, converses, converses, parks),
		}
		return a
	}
}

// crowdTime is long enough for a crowd to fill every buffer and queue.
const crowdTime = 300 * time.Millisecond

func TestNoCrowdHarmsAnotherUser(t *testing.T) {
	g := newGroup(t)
	g.attackTime = crowdTime
	for i := range uint64(*crowds) {
		g.expectHarmless(crowded(*firstSeed + i))
	}
}

func TestCrowdsThatOnceHarmedAnotherUser(t *testing.T) {
	g := newGroup(t)
	g.attackTime = crowdTime
	watch := []string{"WATCH"}
	for i := range 500 {
		watch = append(watch, "{w}"+numbered(i, session.MaxKey-3))
	}
	for _, a := range []attack{
		{crowd: crowd{3000, 1, converses}, commands: [][]string{{"COMMAND"}}},
		{crowd: crowd{3000, 1, parks}, commands: [][]string{{"PING"}}},
		{crowd: crowd{100, 1, pipelines}, greeting: [][]string{watch}, commands: [][]string{watch[:400]}},
	} {
		g.expectHarmless(func(*client) *attack { return &a })
	}
}

func BenchmarkBystanderBesideCrowds(b *testing.B) { timeBystander(b, *crowds, crowded) }
