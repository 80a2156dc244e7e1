//go:build full

package test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// returnsToLead counts the times that one of the processes was elected after it had led before.
func returnsToLead(processes []*rig.Process) (n int) {
	for _, p := range processes {
		n += max(strings.Count(p.Log(), `msg="elected leader"`)-1, 0)
	}
	return n
}

func wasClosed(err error) bool {
	text := fmt.Sprint(err)
	return text == "EOF" || strings.HasSuffix(text, "connection reset by peer")
}

func wasSpent(err error) bool { return strings.Contains(fmt.Sprint(err), "has since come here") }

var turnedAway = regexp.MustCompile(`\b(MOVED|TRYAGAIN)\b`)

// stallExplains reports whether a call was turned away after the machine had used up half of the
// second for which a voter holds a reply during a move. Such a call has not been applied.
func stallExplains(stalls *rigtest.Stalls, began time.Time, reply string, err error) bool {
	return turnedAway.MatchString(fmt.Sprintln(reply, err)) && time.Since(began) >= time.Second && stalls.Since(began) >= time.Second/2
}

// INCR has no ID, so an error, a lost write or a doubled one shows in the count.
//
// A voter closes the connections that it has redirected if it leads again, as on a starved machine, or if their
// hash slot comes back. Only rueidis may notice the second. Only then, or if a stall of the machine has held up
// a move, is a command repeated, and its count must still be right.
func TestStockClientsSeeOnlyRedirectsInAResize(t *testing.T) {
	for name, connect := range map[string]connector{
		"go-redis": goRedis(3), "rueidis": newRueidis, "redis-py": redisPy, "ioredis": ioredis,
		"redis-cli": relay([]string{"redis-cli", "--version"}, "redis-cli", "-c", "-p"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := rigtest.New(t, rig.Options{Groups: 2, Settings: rigtest.Calm})
			voters := f.Boot()
			client, stalls := connect(t, []string{voters[0][0].Addr()}), rigtest.WatchStalls(t)
			increment := func(key string) (string, error) {
				for {
					began := time.Now()
					if got, err := client(t.Context(), "INCR", key); !stallExplains(stalls, began, got, err) {
						return got, err
					}
				}
			}
			var rounds atomic.Int64
			var over atomic.Bool
			var load sync.WaitGroup
			closed, refused, comebacks := 0, 0, 0
			if name == "rueidis" {
				comebacks = 3 + 1 // the groups that gain hash slots in the two shrinks
			}
			defer func() {
				over.Store(true)
				load.Wait()
				if returns := returnsToLead(slices.Concat(voters...)); closed > returns+comebacks || refused > comebacks {
					t.Errorf("%d connections were closed and %d refused, but a former leader was elected only %d times", closed, refused, returns)
				}
			}()
			load.Go(func() {
				for ; !over.Load() && !t.Failed(); rounds.Add(1) {
					for i := range 24 {
						key, want := fmt.Sprint("ue:", i), fmt.Sprint(rounds.Load()+1)
						got, err := increment(key)
						if wasSpent(err) {
							refused++
							got, err = increment(key)
						}
						if wasClosed(err) {
							closed++
							got, err = increment(key)
						}
						if err != nil || got != want {
							t.Errorf("increment %s of counter %d got %q, %v", want, i, got, err)
						}
					}
				}
			})
			awaitRounds := func() {
				enough := rounds.Load() + 2
				f.Await("every counter is incremented", func() error {
					if rounds.Load() < enough && !t.Failed() {
						return fmt.Errorf("it is in round %d", rounds.Load())
					}
					return nil
				})
			}
			awaitRounds()
			voters = append(voters, f.Enlarge(4)...)
			for _, groups := range []string{"4", "3", "1"} {
				f.MustRun("resize", "--groups", groups, "--linger", "0s")
				awaitRounds()
			}
			rig.Kill(slices.Concat(voters[1:]...)...)
			awaitRounds()
		})
	}
}

func TestPodsFollowAResizeFromTheManifests(t *testing.T) {
	onNetwork(t, rig.Options{Pods: true}, func(g *group) {
		g.MustFail("--files-only", "resize", "--groups", "3")
		added := g.Enlarge(3)
		g.WriteFilesToGrow(3) // which gives the new witness its groups
		g.Reload()
		g.MustRun("resize", "--groups", "3")
		g.save(20)
		g.MustFail("must be empty", "resize", "--groups", "2", "--files-only")

		// The operator's pod lacks the authority's key, and cannot change its fleet.toml.
		authority := g.Config.Dir + "/operator/authority.pem"
		run(t, "mv", authority, authority+".outside")
		_, code, _ := strings.Cut(g.MustRun("resize", "--groups", "2"), "--confirm ")
		run(t, "mv", authority+".outside", authority)
		expectText(t, g.MustRun("resize", "--groups", "2", "--files-only", "--confirm", strings.Fields(code)[0]), "group in (2)")
		g.Reload()
		g.Delete(added[1]...)
		g.save(20)
		g.verify()
		g.AwaitReady(g.voters...) // the same processes
	})
}

func TestPodsRestartWhileAGrowHasYetToFormItsWitness(t *testing.T) {
	onNetwork(t, rig.Options{Pods: true}, func(g *group) {
		g.save(20)
		g.WriteFilesToGrow(2)
		g.MustFail("must serve", "resize", "--groups", "2", "--files-only", "--confirm", "guessed")
		g.Reload()
		rig.Kill(g.voters...)
		g.voters = g.StartGroup(0)
		g.AwaitReady(g.voters...)
		g.verify()
	})
}
