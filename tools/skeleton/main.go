// Skeleton shows what the store's shape costs on a machine: five processes a group that move and
// sync the same bytes as the store would, with no consensus, encryption, parsing or state.
//
//	skeleton local -groups 8 -rate 106250 -pace 2ms           all five slots and the load, here
//	skeleton host -hosts a,b,c,d,e -me 0 -groups 16 -dir D    this host's voters
//	skeleton load -hosts a,b,c,d,e -groups 16 -rate 2125      open-loop load, for each group
//
// It is naive on purpose: one round at a time, all five copies at once, and a leader that waits for
// its own disk. A design with fewer packets, syncs or wake-ups can beat it. It has no
// authentication, so keep it to test networks.
package main

import (
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

const (
	slots     = 5
	valueSize = 1024
	// A request is 'r' or 'w' and the time it was due; a reply begins with the same bytes.
	// A value follows the request of a write, and the reply to a read.
	requestSize = 9
	writeShare  = 250.0 / 850
	bufferSize  = 1 << 20
)

var (
	hosts    = flag.String("hosts", "127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1", "one for each slot")
	basePort = flag.Int("base-port", 9000, "the first of five ports for each group")
	me       = flag.Int("me", 0, "this host's slot")
	groups   = flag.Int("groups", 1, "how many groups")
	group    = flag.Int("group", 0, "a single voter's group")
	dir      = flag.String("dir", os.TempDir(), "a directory on the disk to be tested")
	pace     = flag.Duration("pace", 0, "least time between rounds")
	rate     = flag.Float64("rate", 2125, "operations a second for each group")
	seconds  = flag.Int("seconds", 10, "how long the load lasts")
)

func main() {
	modes := map[string]func(){"local": local, "host": host, "voter": voter, "load": load}
	if len(os.Args) < 2 || modes[os.Args[1]] == nil {
		log.Fatal("usage: skeleton local|host|load [flags]")
	}
	flag.CommandLine.Parse(os.Args[2:])
	modes[os.Args[1]]()
}

func local() {
	var voters []*exec.Cmd
	for slot := range slots {
		voters = append(voters, startVoters(slot)...)
	}
	fmt.Printf("pace %v: ", *pace)
	conns := connect()
	fmt.Print(offer(conns))
	for _, c := range conns {
		c.Close()
	}
	fmt.Printf(" voter cores %.1f\n", await(voters).Seconds()/float64(*seconds))
}

func host() { fmt.Printf("voter cpu %.1fs\n", await(startVoters(*me)).Seconds()) }

func startVoters(slot int) (voters []*exec.Cmd) {
	for g := range *groups {
		c := exec.Command(os.Args[0], "voter")
		c.Args = append(append(c.Args, os.Args[2:]...), "-group", strconv.Itoa(g), "-me", strconv.Itoa(slot))
		c.Env, c.Stderr = append(os.Environ(), "GOMAXPROCS=2"), os.Stderr
		check(c.Start())
		voters = append(voters, c)
	}
	return voters
}

// await returns the CPU time that the voters used. They end when the load hangs up.
func await(voters []*exec.Cmd) (cpu time.Duration) {
	for _, c := range voters {
		if err := c.Wait(); err != nil {
			log.Print(err)
		}
		cpu += c.ProcessState.UserTime() + c.ProcessState.SystemTime()
	}
	return cpu
}

func port(group, slot int) string { return strconv.Itoa(*basePort + slots*group + slot) }

func leaderOf(group int) int { return group % slots }

func dial(group, slot int) net.Conn {
	addr := net.JoinHostPort(strings.Split(*hosts, ",")[slot], port(group, slot))
	for tries := 300; ; tries-- {
		c, err := net.Dial("tcp", addr)
		if err == nil || tries == 0 {
			return must(c, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
