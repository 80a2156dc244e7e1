//go:build full

package hostile

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/writeid"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the seed of the first attack")
	attacks   = flag.Int("attacks", len(commands), "how many attacks to run, with consecutive seeds")
	each      = flag.Duration("each", 400*time.Millisecond, "how long each attack lasts in the benchmark")
)

func seeded(seed uint64) func(*client) *attack {
	return func(c *client) *attack { return newAttack(seed, c) }
}

// expectHarmless lets an attack go on until the bystander has made its writes,
// however long that takes. A machine that stalls can cause an election by itself. So
// an attack gets another try, up to three, but only if such a stall was measured. If all
// three stall, this machine cannot judge the attack, which is a failure where nothing may skip.
func (g *group) expectHarmless(prepare func(*client) *attack) {
	g.t.Helper()
	for attempt := 1; ; attempt++ {
		o := g.suffer(prepare, g.attackTime, 10)
		if limit := int(g.Config.VoterMemoryMiB()); o.peakMiB > limit {
			g.t.Fatalf("a voter has held %d MiB, over its limit of %d: %v", o.peakMiB, limit, o.attack)
		}
		switch {
		case o.elections == 0 && o.err != nil, errors.Is(o.err, errMalformed):
			g.t.Fatalf("%v: %v", o.err, o.attack)
		case o.elections == 0:
			return
		case o.stall < harmlessStall:
			// The attack is nil if the election came while it was being prepared.
			g.t.Fatalf("it causes elections, with a stall of only %v, and the error %v: %v", o.stall, o.err, o.attack)
		}
		g.t.Logf("%d elections, while the machine stalled for %v, during %v", o.elections, o.stall, o.attack)
		if g.boot(); attempt == 3 {
			g.unjudged++
			return
		}
	}
}

func TestNoAttackHarmsTheGroup(t *testing.T) {
	g := newGroup(t)
	for i := range uint64(*attacks) {
		g.expectHarmless(seeded(*firstSeed + i))
	}
}

func TestAttacksThatOnceDeposedALeader(t *testing.T) {
	g := newGroup(t)
	for target, words := range map[int]string{
		0: "SESSION.TOUCH key fence 3600000",
		1: "MGET" + strings.Repeat(" key", 34),
		4: "DBSIZE",
	} {
		g.expectHarmless(func(c *client) *attack {
			key, fence := targets[target].prepare(c)
			command := strings.Fields(strings.NewReplacer("key", key, "fence", fence).Replace(words))
			return &attack{target: targets[target], commands: [][]string{command}}
		})
	}
}

// These touches add 200 KB to the log, and a replay of them would copy 4 GB.
func TestCostlyWritesCauseACheckpoint(t *testing.T) {
	g := newGroup(t)
	g.withClient(func(c *client) error {
		key, fence := targets[0].prepare(c)
		const touches = 4000
		go c.Write(slices.Repeat(frame(nil, "SESSION.TOUCH", key, fence, "3600000"), touches))
		for range touches {
			if reply := c.reply(); isError(reply, "") {
				return errors.New(reply[0])
			}
		}
		return nil
	})
	for _, p := range g.voters {
		g.Await(p.Name+" has written a checkpoint", func() error {
			metrics, err := g.Get(p.Addr(), "/metrics")
			if err == nil && number(string(metrics), `muster_checkpoints_total\S*`) == 0 {
				return errors.New("it has not")
			}
			return err
		})
	}
}

// An attack that earns only syntax errors tests little. If this fails for a new
// command, teach arguments.style its placeholders.
func TestEveryCommandIsSentInAValidForm(t *testing.T) {
	g, sent := newGroup(t), 0
	g.withClient(func(c *client) (err error) {
		args := newArguments(rand.New(rand.NewPCG(1, 0)), c, target{prepare: func(c *client) (string, string) {
			return "key", c.replace("key", "")
		}})
		for _, name := range commands {
			var reply []string
			for try := 0; try == 0 || try < 100 && isError(reply, "ERR"); try++ {
				c := dial(c.RemoteAddr().String(), g.Patience)
				sent++
				words := slices.Clone(args.command(name))
				for i := range words {
					words[i] = strings.Replace(words[i], datedSerial, writeid.Dated(time.Now(), serial), 1)
					words[i] = strings.Replace(words[i], serial, fmt.Sprintf("%0*d", len(serial), sent), 1)
				}
				reply = c.ask(words...)
				c.Close()
			}
			if isError(reply, "ERR") && !strings.Contains(reply[0], "MULTI") { // not a matter of its form
				err = errors.Join(err, fmt.Errorf("%s %s: %s", name, usages[name], reply[0]))
			}
		}
		return err
	})
}

func BenchmarkBystander(b *testing.B) { timeBystander(b, *attacks, seeded) }

func timeBystander(b *testing.B, attacks int, seeded func(uint64) func(*client) *attack) {
	const longestGap = 100 * time.Millisecond
	g := newGroup(b)
	var outcomes []outcome
	elections, peakMiB := 0, 0
	for i := range uint64(attacks) {
		o := g.suffer(seeded(*firstSeed+i), *each, 1)
		if o.err != nil || o.elections > 0 || o.gap >= longestGap || o.peakMiB > int(g.Config.VoterMemoryMiB()) {
			b.Errorf("gap %v, machine stalled %v, %d elections, %d MiB, error %v: %v",
				o.gap, o.stall, o.elections, o.peakMiB, o.err, o.attack)
		}
		outcomes, elections, peakMiB = append(outcomes, o), elections+o.elections, max(peakMiB, o.peakMiB)
	}
	slices.SortFunc(outcomes, func(a, b outcome) int { return cmp.Compare(b.gap, a.gap) })
	for _, o := range outcomes[:min(5, len(outcomes))] {
		b.Logf("gap %v: %v", o.gap.Round(time.Millisecond), o.attack)
	}
	fmt.Printf("%d attacks: the longest gap was %d ms, and the median attack's %d ms; %d elections; at most %d MiB\n",
		len(outcomes), outcomes[0].gap.Milliseconds(), outcomes[len(outcomes)/2].gap.Milliseconds(), elections, peakMiB)
}

// A reply that outgrows its buffer is moved to another while it is being written.
func TestLongRepliesArriveWhole(t *testing.T) {
	g := newGroup(t)
	mget := func(pairs int) []byte {
		return frame(nil, append([]string{"MGET"}, slices.Repeat([]string{"{big}small", "big"}, pairs)...)...)
	}
	g.withClient(func(c *client) error {
		c.must("SET", "{big}small", "s")
		c.must("SET", "big", megabyte)
		go c.Write(slices.Concat(mget(1), mget(15), mget(17), mget(3)))
		for _, pairs := range []int{1, 15, 17, 3} {
			got := c.reply() // which leaves out long values
			if pairs == 17 && !isError(got, "ERR") || pairs != 17 && !slices.Equal(got, slices.Repeat([]string{"s"}, pairs)) {
				return fmt.Errorf("%d pairs: got %q", pairs, got)
			}
		}
		return nil
	})
}
