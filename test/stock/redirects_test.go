//go:build full

package stock

import (
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// Above twenty groups, not every client's map has the followers.
func TestEveryLibraryFollowsANewLeaderAmongTwentyOneGroups(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 105 voters")
	}
	f := rigtest.New(t, rig.Options{Groups: 21})
	voters, tag := f.Boot()[7], f.Config.Keyspace().Tags()[7]
	libraries := openAll(t, everyLibrary, f.Config.Addr(0, 0))
	awaitRoundTrips(t, f, libraries, tag, "before")
	for change := range 2 {
		depose(f, voters)
		awaitRoundTrips(t, f, libraries, tag, fmt.Sprint("after", change))
	}
}

func TestEveryLibraryFollowsANewLeaderOnIPv6(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Host: "::1"})
	voters, addr := f.Boot()[0], f.Config.Addr(0, 0)
	// redis-rb 4.8 cannot use IPv6 with a real cluster either.
	libraries := openAll(t, slices.DeleteFunc(slices.Clone(everyLibrary), func(name string) bool { return name == "redis-rb" }), addr)
	own := rigtest.Dial(t, client.Options{Addrs: []string{addr}}).Raw()
	for _, value := range []string{"before", "after"} {
		awaitRoundTrips(t, f, libraries, "k", value)
		f.Await("the Go client writes", func() error {
			_, err := own.Write(t.Context(), [][]byte{[]byte("INCR"), []byte("n")})
			return err
		})
		depose(f, voters)
		f.Await("redis-cli follows the redirect", func() error {
			follower := f.Followers(voters...)[3]
			cli := exec.Command(rigtest.Need(t, "redis-cli", "redis-tools"), "-c", "-h", "::1", "-p", strconv.Itoa(follower.Port), "SET", "k", "v")
			out, _ := rig.CombinedOutput(cli)
			return rig.Says(out, "OK")
		})
	}
}

// A program that only ever watches learns of a move from nothing but the redirect of its WATCH.
func TestALibraryFollowsAWatchedKeyToAnotherGroup(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 3})
	f.Boot()
	php := open(t, "phpredis", f.Config.Addr(0, 0))
	do := func(steps ...string) error {
		for _, step := range steps {
			if _, err := php.do(strings.Fields(step)...); err != nil {
				return err
			}
		}
		return nil
	}
	transact := func() error { return do("unwatch", "watch a", "commit a 1") }
	f.Await("a transaction runs", transact)
	f.MustRun("move", "--key", "a", "--to", "0")
	f.Await("a transaction runs after the move", transact)

	f.Await("it watches", func() error { return do("watch a") })
	f.MustRun("move", "--key", "a", "--to", "1")
	if err := do("read a"); err == nil {
		t.Error("it has followed the key, and left its WATCH behind")
	}
	f.Await("a transaction runs after the second move", transact)
}
