package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
)

type idleCmd struct {
	Aliases   int           `default:"1000" help:"For each group, all in use."`
	Consumers int           `default:"200" help:"Clients that consume expiry events from every group, under one name."`
	Settle    time.Duration `default:"12s" help:"Before each reading."`
	Duration  time.Duration `default:"10s" help:"For each reading of the voters' CPU."`
	Readings  int           `default:"3" help:"With the consumers, one after another."`
}

func (c *idleCmd) Run(l *lab) error {
	ctx := l.Ctx
	writer, err := dialFleet(ctx, l.Config)
	l.Must(err)
	defer writer.Close()
	l.Must(writer.Subscribe(ctx, "idle"))
	l.sleep(c.Settle)
	empty := l.voterCores(c.Duration / 2)

	fmt.Fprintf(l.progress, "%s empty: %.2f cores\n", time.Now().Format(time.TimeOnly), empty)
	l.Must(c.create(l, writer))
	fmt.Fprintln(l.progress, time.Now().Format(time.TimeOnly), "the sessions are created")
	processes := make([]*os.Process, (c.Consumers+consumersPerProcess-1)/consumersPerProcess)
	var connecting sync.WaitGroup
	for i := range processes {
		count := min(c.Consumers-i*consumersPerProcess, consumersPerProcess)
		connecting.Go(func() { processes[i] = l.startSelf(l.self(consumersEnv+"="+l.Config.Dir, strconv.Itoa(count))) })
	}
	connecting.Wait()
	for _, p := range processes {
		defer p.Kill()
	}
	fmt.Fprintln(l.progress, time.Now().Format(time.TimeOnly), "the consumers are connected")
	l.sleep(c.Settle)
	for range c.Readings {
		fmt.Printf("empty: %.2f cores; with aliases and consumers: %.2f cores\n", empty, l.voterCores(c.Duration))
	}
	return nil
}

// fanOut is how many groups have the sessions of one group's aliases. It is more than a sweeper watches.
const fanOut = 20

// create fills one group with aliases after another. To have every group of 400 busy at once would take over 32 cores.
func (c *idleCmd) create(l *lab, writer *client.Client) error {
	newKey, newAlias := l.namer("ue:"), l.namer("ip:")
	var creating errgroup.Group
	creating.SetLimit(2048)
	for i := range c.Aliases * l.Groups {
		group := i / c.Aliases
		key, alias := newKey((group+1+i%fanOut)%l.Groups), client.Alias(newAlias(group))
		creating.Go(func() error {
			_, err := client.Bytes(writer).Create(l.Ctx, key, "smf", nil, alias, client.TTL(time.Hour))
			return err
		})
	}
	return creating.Wait()
}

// namer returns a source of new names, each in the group that is asked for.
func (l *lab) namer(prefix string) func(group int) string {
	space, unused, next := l.Config.Keyspace(), make([][]string, l.Groups), 0
	return func(group int) string {
		for ; len(unused[group]) == 0; next++ {
			name := prefix + strconv.Itoa(next)
			owner := space.OwnerOfKey([]byte(name))
			unused[owner] = append(unused[owner], name)
		}
		name := unused[group][0]
		unused[group] = unused[group][1:]
		return name
	}
}

// consumersEnv names the fleet's folder to a process that is to run consumers. One could not open enough files for all.
const consumersEnv, consumersPerProcess = "MEASURE_CONSUMERS", 25

// runConsumers returns only if one fails.
func runConsumers(dir, count string) error {
	config, err := fleet.Load(dir)
	if err != nil {
		return err
	}
	n, _ := strconv.Atoi(count)
	consuming, ctx := errgroup.WithContext(context.Background())
	for range n {
		c, err := dialFleet(ctx, config)
		if err == nil {
			err = c.Ping(ctx) // or all would connect at once
		}
		if err != nil {
			return err
		}
		consuming.Go(func() error {
			ignore := func(context.Context, client.Session[[]byte]) error { return nil }
			return client.Bytes(c).Consume(ctx, client.Consumer[[]byte]{Name: "idle", Expired: ignore})
		})
	}
	fmt.Println()
	return consuming.Wait()
}

func dialFleet(ctx context.Context, config *fleet.Config) (c *client.Client, err error) {
	options := client.Options{Addrs: config.Voters[0]}
	if options.TLS, options.Password, err = config.ClientCredentials(fleet.HostOf(options.Addrs[0])); err != nil {
		return nil, err
	}
	return client.Dial(ctx, options)
}

// voterCores returns how many cores the voters use on average over the next while.
func (l *lab) voterCores(d time.Duration) float64 {
	seconds := func() (total float64) {
		for _, p := range slices.Concat(slices.Concat(l.voters, l.Witnesses)...) {
			total += scheduled(p.Pid()).cpuSeconds
		}
		return total
	}
	began, before := time.Now(), seconds()
	l.sleep(time.Until(began.Add(d)))
	return (seconds() - before) / d.Seconds()
}
