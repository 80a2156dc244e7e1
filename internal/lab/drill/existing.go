package drill

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/drill/recorder"
	"example.com/muster/internal/operate/admin"
)

// lookAroundEvery is how often each group is asked for processes at new addresses.
const lookAroundEvery = 3 * time.Second

// RecordExisting is a drill without the rig: it loads and watches a fleet that
// someone else runs, and mistreats, until ctx ends. Then it reads back what it
// wrote. Any number of these may run at once, on any machines.
func RecordExisting(ctx context.Context, config *fleet.Config, path string, o recorder.Options) error {
	log, err := record.NewWriter(path, newHeader("recorded run", config.Groups, o.Seed))
	if err != nil {
		return err
	}
	w, err := recorder.New(config, log, o)
	if err != nil {
		log.Close()
		return err
	}
	var clients sync.WaitGroup
	clients.Go(func() { w.Load(ctx) })
	operator := admin.NewClient(config)
	for group := range config.Groups {
		clients.Go(func() { watchGroup(ctx, w, operator, config, group) })
	}
	clients.Wait()
	readBack(w)
	return log.Close()
}

// watchGroup watches a group's home addresses, and every other address at which
// one of its voters has heard of a process: voters that moved, and copies.
func watchGroup(ctx context.Context, w *recorder.Recorder, operator *admin.Client, config *fleet.Config, group int) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	var addrs []string
	watch := func(addr string, pace time.Duration) {
		if !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
			watchers.Go(func() { w.Watch(ctx, addr, group, pace) })
		}
	}
	for _, home := range config.Peers(group) {
		watch(home, w.Pace())
	}
	for turn, ticks := 0, time.Tick(lookAroundEvery); ; turn++ {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		for _, addr := range knownTo(ctx, operator, addrs[turn%len(addrs)]) {
			watch(addr, w.ClosePace())
		}
	}
}

// knownTo returns the addresses that a process has heard of, or none if it is silent.
func knownTo(ctx context.Context, operator *admin.Client, addr string) (addrs []string) {
	ctx, cancel := context.WithTimeout(ctx, lookAroundEvery)
	defer cancel()
	response, err := operator.Get(ctx, addr, "/v1/status")
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var status struct{ Known []struct{ Addr string } }
	if json.NewDecoder(response.Body).Decode(&status) != nil {
		return nil
	}
	for _, process := range status.Known {
		addrs = append(addrs, process.Addr)
	}
	return addrs
}
