// Command memberlist measures what HashiCorp's gossip library would cost an
// idle fleet, with one process for each member, for journal/routing.md.
//
//	go run . -members 300 -profile lan
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hashicorp/memberlist"
)

var (
	members = flag.Int("members", 300, "processes to start")
	profile = flag.String("profile", "lan", "lan or wan timing")
	member  = flag.Int("member", -1, "run as this member")
)

func ip(i int) string { return fmt.Sprintf("127.70.%d.%d", i/250, 1+i%250) }

func main() {
	flag.Parse()
	if *member >= 0 {
		serve()
	}
	var pids []int
	for i := range *members {
		cmd := exec.Command(os.Args[0], "-profile", *profile, "-member", fmt.Sprint(i))
		cmd.Env, cmd.Stderr = []string{"GOMAXPROCS=2"}, os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := cmd.Start(); err != nil {
			log.Fatal(err)
		}
		pids = append(pids, cmd.Process.Pid)
		time.Sleep(20 * time.Millisecond)
	}
	const window = 30 * time.Second
	var before time.Duration
	for i := range 6 {
		time.Sleep(window)
		now := runTime(pids)
		fmt.Printf("%s, %d members, window %d: %.3f cores\n", *profile, *members, i, (now-before).Seconds()/window.Seconds())
		before = now
	}
}

func serve() {
	cfg := memberlist.DefaultLANConfig()
	if *profile == "wan" {
		cfg = memberlist.DefaultWANConfig()
	}
	cfg.Name, cfg.BindAddr, cfg.AdvertiseAddr = ip(*member), ip(*member), ip(*member)
	cfg.BindPort, cfg.AdvertisePort = 19010, 19010
	if *profile == "wan" {
		cfg.BindPort, cfg.AdvertisePort = 19011, 19011
	}
	cfg.SecretKey, cfg.LogOutput = make([]byte, 16), io.Discard
	list, err := memberlist.Create(cfg)
	if err != nil {
		log.Fatal(err)
	}
	for {
		if _, err := list.Join([]string{ip(0)}); err == nil {
			select {}
		}
		time.Sleep(time.Second)
	}
}

func runTime(pids []int) (total time.Duration) {
	for _, pid := range pids {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
		for _, thread := range threads {
			var ran time.Duration
			stat, _ := os.ReadFile(thread)
			if _, err := fmt.Sscan(string(stat), &ran); err != nil {
				log.Fatal(err)
			}
			total += ran
		}
	}
	return total
}
