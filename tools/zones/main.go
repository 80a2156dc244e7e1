// Zones measures a fleet on six hosts in three zones, each host in a network namespace. Every answer is checked.
//
//	go run ./tools/zones -groups 4 -round-trip 10ms homes    a write's latency, with and without a delay between sites
//	go run ./tools/zones -groups 10 loss                     the longest call as each zone goes dark, is lost and returns
//	go run ./tools/zones -groups 40 power-cut                how long `muster site lose` takes to end an outage
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"time"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/rig"
)

var (
	groups    = flag.Int("groups", 4, "how many groups")
	rate      = flag.Int("rate", 600, "writes a second")
	roundTrip = flag.Duration("round-trip", 10*time.Millisecond, "between east and west; north is three times as far from both")
	duration  = flag.Duration("duration", 10*time.Second, "of each measurement of latency")
)

// A site is the fleet, and the program that fails if a step does.
type site struct {
	*rig.Zones
	rig.Program
}

var scenes = map[string]func(site){"homes": site.homes, "loss": site.loss, "power-cut": site.powerCut}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	program, scene := rig.Program{Ctx: ctx}, scenes[flag.Arg(0)]
	if scene == nil {
		program.Fatalf("name a scene: homes, loss or power-cut")
	}
	if !rig.Isolated() {
		code, err := rig.Isolate(ctx)
		program.Must(err)
		os.Exit(code)
	}
	root, err := os.MkdirTemp("", "muster-zones-")
	program.Must(err)
	program.Epilogue = fmt.Sprint("The logs are in ", root)
	options := rig.Options{Binary: filepath.Join(root, "muster"), Root: root, Groups: *groups}
	program.Must(rig.Build(options.Binary))
	options.Network, err = rig.NewNetwork()
	program.Must(err)
	zones := rig.New(program, options).Deploy([]string{"east", "west", "north", "east", "west", "north"})
	stolen := bench.WatchStealing()
	scene(site{zones, program})
	fmt.Printf("the host stole %.2f cores\n", stolen())
	program.Must(zones.Close())
	program.Must(os.RemoveAll(root))
}
