package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
)

// settling is longer than a preferred voter must be healthy before it is handed leadership.
const settling = 20 * time.Second

func (s site) homes() {
	home, _ := client.ParseHome("0-8191")
	var keys []string
	for n := range max(*rate/5, 1) {
		keys = append(keys, home.Tag(fmt.Sprint("imsi-", n)))
	}
	s.SetHomes("east", "west")
	l := s.newLoad(s.In("east")[0], keys)
	measure := func(what string) {
		l.during(func() { time.Sleep(settling) })
		l.during(func() { fmt.Printf("%-22s round trips to the west: %v\n", what, s.roundTrips()) })
		for range 3 {
			fmt.Printf("%-22s updates: %v\n", what, l.during(func() { time.Sleep(*duration) }))
		}
		l.during(func() { fmt.Printf("%-22s creates with an alias: %v\n", what, l.createWithAliases(home)) })
	}
	measure("no delay")
	s.Must(s.Network.Separate(s.In("east"), s.In("west"), *roundTrip))
	s.Must(s.Network.Separate(s.In("north"), s.Outside(s.In("north")...), 3**roundTrip))
	measure("led from home")
	s.SetHomes("west", "east")
	measure("led from the west")
	l.readBack()
}

// roundTrips times connections that are refused. The rig's link adds a little to the delay that was asked for.
func (s site) roundTrips() (took latencies) {
	dial := s.Network.DialFrom(s.In("east")[0])
	for range 100 {
		time.Sleep(rand.N(8 * time.Millisecond))
		began := time.Now()
		_, _ = dial(s.Ctx, "tcp", s.In("west")[0]+":1")
		took = append(took, time.Since(began))
	}
	return took
}

func (l *load) createWithAliases(home client.Home) (took latencies) {
	for range 200 {
		time.Sleep(rand.N(8 * time.Millisecond))
		tag, began := home.Tag(fmt.Sprint(rand.Int64())), time.Now()
		_, err := l.store.Create(l.Ctx, tag, "zones", 0, client.Alias(home.Tag("ip"+tag)))
		l.Must(err)
		took = append(took, time.Since(began))
	}
	return took
}

// loadEveryGroup gives each group four callers.
func (s site) loadEveryGroup() *load {
	var keys []string
	for _, tag := range s.Config.Keyspace().Tags() {
		for n := range 4 {
			keys = append(keys, fmt.Sprintf("{%s}%d", tag, n))
		}
	}
	return s.newLoad("", keys)
}

func (s site) loss() {
	l := s.loadEveryGroup()
	for _, zone := range s.Config.ZoneNames() {
		step := func(what string, run func()) {
			began := time.Now()
			took := l.during(func() { time.Sleep(time.Second); run(); time.Sleep(2 * time.Second) })
			fmt.Printf("%-6s %-10s %3.0f s  %v\n", zone, what, time.Since(began).Seconds()-3, took)
		}
		step("serves", func() { time.Sleep(settling) })
		step("goes dark", func() { s.PowerOff(s.In(zone)...) })
		step("is lost", func() { s.MustRun("site", "lose", zone) })
		step("(restart)", func() { s.MustRun("restart", "--watch", "0s") })
		step("returns", func() { s.PowerOn(s.In(zone)...); s.MustRun("site", "return", zone) })
	}
	l.readBack()
}

func (s site) powerCut() {
	l := s.loadEveryGroup()
	fmt.Println("before the cut:", l.during(func() { time.Sleep(*duration) }))
	s.PowerOff(s.Outside()...)
	s.PowerOn(s.Outside(s.In("east")...)...)
	began := time.Now()
	var command errgroup.Group
	command.Go(func() error {
		err := s.LoseAfterPowerCut("east")
		fmt.Printf("`site lose` and `recover` have ended after %.1f s\n", time.Since(began).Seconds())
		return err
	})
	l.readBack()
	fmt.Printf("every group has served its last saved writes after %.1f s\n", time.Since(began).Seconds())
	s.Must(command.Wait())
}

// twoZones is for the fleet of deployInTwoZones.
func (s site) twoZones() {
	l := s.loadEveryGroup()
	measure := func(what string) {
		l.during(func() { time.Sleep(settling) })
		for range 3 {
			fmt.Printf("%-22s updates: %v\n", what, l.during(func() { time.Sleep(*duration) }))
		}
	}
	if *roundTrip > 0 {
		measure("no delay")
		s.Must(s.Network.Separate(s.In("east"), s.In("west"), *roundTrip))
		fmt.Printf("round trips to the west: %v\n", s.roundTrips())
		measure("with the delay")
	}
	for round := range 2 * *losses {
		zone := []string{"east", "west"}[round%2]
		l.during(func() { time.Sleep(2 * time.Second) })
		s.PowerOff(s.In(zone)...)
		plan, _ := s.Run("site", "lose", zone)
		began := time.Now()
		var command errgroup.Group
		command.Go(func() error { _, err := s.Run("site", "lose", zone, "--confirm", rig.PlanIn(plan)); return err })
		l.readBack()
		served := time.Since(began)
		s.Must(command.Wait())
		ended := time.Since(began)
		s.PowerOn(s.In(zone)...)
		began = time.Now()
		s.MustRun("site", "return", zone)
		s.Settle()
		fmt.Printf("without %s every last write is served after %.1f s, and the command ends after %.0f. The return takes %.0f\n",
			zone, served.Seconds(), ended.Seconds(), time.Since(began).Seconds())
	}
}

func deployInTwoZones(f *rig.Fleet) *rig.Zones {
	zones := []string{"east", "east", "east", "west", "west", "west"}
	var witnessHosts []string
	for i, zone := range []string{"east", "east", "west", "west", "west", "west"} {
		witnessHosts = append(witnessHosts, f.Network.Hosts[len(zones)+i]+"@"+zone)
	}
	return f.Deploy(zones, "--witness-hosts", strings.Join(witnessHosts, ","))
}
