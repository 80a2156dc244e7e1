// Zones measures a fleet on six hosts in three zones, each host in a network namespace. Every answer is checked.
//
//	go run ./tools/zones -groups 4 -round-trip 10ms homes    a write's latency, with and without a delay between sites
//	go run ./tools/zones -groups 10 loss                     the longest call as each zone goes dark, is lost and returns
//	go run ./tools/zones -groups 40 power-cut                how long `muster site lose` takes to end an outage
//	go run ./tools/zones -groups 40 -losses 3 two-zones      in two zones: that latency, and how long the loss of each lasts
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
	losses    = flag.Int("losses", 1, "of each of two zones")
	duration  = flag.Duration("duration", 10*time.Second, "of each measurement of latency")
)

// A site is the fleet, and the program that fails if a step does.
type site struct {
	*rig.Zones
	rig.Program
}

var scenes = map[string]func(site){"homes": site.homes, "loss": site.loss, "power-cut": site.powerCut, "two-zones": site.twoZones}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	program, scene := rig.Program{Ctx: ctx}, scenes[flag.Arg(0)]
	if scene == nil {
		program.Fatalf("name a scene: homes, loss, power-cut or two-zones")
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
	deploy := func(f *rig.Fleet) *rig.Zones {
		return f.Deploy([]string{"east", "west", "north", "east", "west", "north"})
	}
	if flag.Arg(0) == "two-zones" {
		deploy = deployInTwoZones
	}
	zones := deploy(rig.New(program, options))
	stolen := bench.WatchStealing()
	scene(site{zones, program})
	fmt.Printf("the host stole %.2f cores\n", stolen())
	program.Must(zones.Close())
	program.Must(os.RemoveAll(root))
}
