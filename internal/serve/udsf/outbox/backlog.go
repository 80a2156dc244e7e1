package outbox

import (
	"context"
	"maps"
	"slices"

	"example.com/muster/client"
)

const (
	// A lane is listed afresh after one turn, or survey, for each longLane of its notices. So that work does not grow with it.
	longLane = 256
	// chainsInSearch keeps a filter so short that one round returns a notice for each of its chains.
	chainsInSearch = 24
	// fewLines is how many of a host's lines a search passes over one by one. Beyond that, it passes over the host.
	fewLines = 3
)

// A backlog is what a process remembers of a lane, from one of its turns to the next.
type backlog struct {
	parked []client.Info // a beginning of each of its chains, of which some may have gone since
	turns  int           // for which it has served
	losses uint64        // of the fleet, any of which may have brought earlier notices back
}

// backlogOf returns a beginning of each chain in a lane, in order. It does not list again the long ones that are known.
// Until it does, it leaves out the new chains of a host that has many.
func (o *Outbox) backlogOf(ctx context.Context, lane string) (backlog, error) {
	last, _ := o.backlogs.LoadAndDelete(lane)
	b, _ := last.(backlog)
	b.turns++
	others, losses := besideTheLong(b.parked), o.Fleet.Raw().Losses()
	if len(others) == 0 || b.turns > len(b.parked)/longLane || b.losses != losses {
		parked, err := o.listInOrder(ctx, lane, client.Condition{})
		return backlog{parked: parked, losses: losses}, err
	}
	found, err := o.find(ctx, lane, client.And(others...), 0)
	if err != nil {
		return b, err
	}
	chains := map[string]bool{}
	for _, info := range found {
		chains[info.Tags[chainTag]] = true
	}
	b.parked = slices.DeleteFunc(b.parked, func(info client.Info) bool { return chains[info.Tags[chainTag]] })
	for some := range slices.Chunk(slices.Collect(maps.Keys(chains)), chainsInSearch) {
		whole, err := o.listInOrder(ctx, lane, inChains(some...)) // a chain may begin with another host's notices
		if err != nil {
			return b, err
		}
		b.parked = append(b.parked, whole...)
	}
	return b, nil
}

// besideTheLong returns conditions that together leave out the notices of the hosts that have many.
func besideTheLong(parked []client.Info) (conditions []client.Condition) {
	type tag struct{ name, value string }
	counts, lines := map[string]int{}, map[string]map[tag]bool{}
	for _, info := range parked {
		host, line := info.Tags[hostTag], tag{chainTag, info.Tags[chainTag]}
		if strand := info.Tags[strandTag]; strand != "" {
			line = tag{strandTag, strand}
		}
		counts[host]++
		if lines[host] == nil {
			lines[host] = map[tag]bool{}
		}
		lines[host][line] = true
	}
	for host, tags := range lines {
		if counts[host] < longLane {
			continue
		} else if len(tags) > fewLines {
			tags = map[tag]bool{{hostTag, host}: true}
		}
		for t := range tags {
			conditions = append(conditions, client.NotEqual(t.name, t.value))
		}
	}
	return conditions[:min(len(conditions), chainsInSearch)]
}

func inChains(chains ...string) client.Condition {
	var either []client.Condition
	for _, chain := range chains {
		either = append(either, client.Equal(chainTag, chain))
	}
	return client.Or(either...)
}

// listInOrder is for a condition that holds for whole chains.
func (o *Outbox) listInOrder(ctx context.Context, lane string, where client.Condition) ([]client.Info, error) {
	return withoutGaps(func() ([]client.Info, error) { return o.find(ctx, lane, where, 0) })
}

// withoutGaps returns a beginning of each chain in a lane. One listing is no snapshot: it may miss a notice that is parked
// meanwhile, and yet have the next. But all that precede a listed notice were parked before it, so a second listing has them.
func withoutGaps(list func() ([]client.Info, error)) ([]client.Info, error) {
	first, err := list()
	if len(first) == 0 {
		return nil, err
	}
	last := map[string]string{}
	for _, info := range first {
		last[info.Tags[chainTag]] = info.Key
	}
	second, err := list()
	return slices.DeleteFunc(second, func(info client.Info) bool { return info.Key > last[info.Tags[chainTag]] }), err
}

// linesOf splits a listing into the parts that must each keep their order.
func linesOf(parked []client.Info) map[string][]client.Info {
	whole := map[string]bool{} // the chains that cannot be split into strands, as when an earlier release parked some of one
	for _, info := range parked {
		if info.Tags[strandTag] == "" {
			whole[info.Tags[chainTag]] = true
		}
	}
	lines := map[string][]client.Info{}
	for _, info := range parked {
		line := info.Tags[chainTag]
		if !whole[line] {
			line += info.Tags[strandTag]
		}
		lines[line] = append(lines[line], info)
	}
	return lines
}
