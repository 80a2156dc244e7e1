package kube

import (
	"context"
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/roster"
)

// serving asks the voters of some pods' groups, or with none of all. Kubernetes
// would not do, since it calls the pods of a dead node ready for most of a minute.
// It also returns the voters that serve, but are behind, and notes where each serves.
func (r *Rollout) serving(ctx context.Context, pods ...pod) (serving map[fleet.Voter]bool, behind []fleet.Voter, err error) {
	if r.operator == "" {
		r.operator, err = findOperator(ctx, r.namespace)
	}
	if err != nil {
		return nil, nil, err
	}
	args := []string{"exec", "-n", r.namespace, r.operator, "--", "muster", "status", "--json"}
	for _, p := range pods {
		args = append(args, fmt.Sprintf("--%s=%d", p.Kind(), p.Number()))
	}
	var report struct{ Groups, Witnesses []admin.Group }
	err = kubectlJSON(ctx, &report, args...)
	if err != nil {
		r.operator = ""
	}
	serving = map[fleet.Voter]bool{}
	if r.servedAt == nil {
		r.servedAt = map[fleet.Voter]string{}
	}
	for _, g := range slices.Concat(report.Groups, report.Witnesses) {
		for slot, p := range g.Slots {
			v := fleet.Voter{Group: g.Number, Slot: slot}
			serving[v] = p.Condition.Serving()
			if serving[v] {
				r.servedAt[v] = p.Addr
			}
			if p.Behind {
				behind = append(behind, v)
			}
		}
	}
	return serving, behind, err
}

// checkUpToDate returns an error if a wave would stop a voter that serves while another of its group is behind.
func checkUpToDate(wave []pod, serving map[fleet.Voter]bool, behind []fleet.Voter) error {
	for _, p := range wave {
		for _, other := range behind {
			if serving[p.Voter] && other.Group == p.Group && other != p.Voter {
				return fmt.Errorf("%v is behind, so %v cannot be spared", other, p)
			}
		}
	}
	return nil
}

// checkSpare returns an error if stopping a wave would take a second voter from some group.
// It excuses the slots that a lost site has left vacant, provided that a majority remains.
func checkSpare(wave []pod, serving map[fleet.Voter]bool, isVacant func(fleet.Voter) bool) error {
	for _, p := range wave {
		if !serving[p.Voter] {
			continue
		}
		voters, shape := 0, roster.Five
		if _, known := serving[fleet.Voter{Group: p.Group, Slot: roster.SixthSlot}]; known {
			shape = roster.Six
		}
		for slot := range shape.Slots() {
			if other := (fleet.Voter{Group: p.Group, Slot: slot}); serving[other] {
				voters++
			} else if !isVacant(other) {
				return fmt.Errorf("%v does not serve, so %v cannot be spared", other, p)
			}
		}
		if !shape.Commits(voters - 1) {
			return fmt.Errorf("%v is one of only %s voters, so it cannot be spared: run `muster site lose` again", p, shape.QuorumInWords())
		}
	}
	return nil
}

// checkServing returns a wave's pods, or an error unless each is up to date and serves.
func (r *Rollout) checkServing(ctx context.Context, wave []pod) ([]podState, error) {
	if slices.ContainsFunc(wave, func(p pod) bool { return r.hasStandIn(p.Voter) }) { // the slot may be its home's, which was down until now
		if _, _, err := r.serving(ctx, wave...); err != nil {
			return nil, err
		}
	}
	states, err := r.statesOf(ctx, wave)
	if err == nil {
		err = checkReady(states)
	}
	if err != nil {
		return nil, err
	}
	serving, _, err := r.serving(ctx, wave...)
	if i := slices.IndexFunc(wave, func(p pod) bool { return !serving[p.Voter] }); err == nil && i >= 0 {
		err = fmt.Errorf("%v does not serve", wave[i])
	}
	return states, err
}

func checkReady(states []podState) error {
	for _, s := range states {
		if s.trouble != "" {
			return fmt.Errorf("%[2]s is %[3]s: see `kubectl -n %[1]s describe pod %[2]s`", s.namespace, s.name, s.trouble)
		}
	}
	if i := slices.IndexFunc(states, func(s podState) bool { return s.outdated }); i >= 0 {
		return fmt.Errorf("%s has not been replaced", states[i].name)
	}
	return nil
}

// statesOf returns the state of each pod of a wave.
func (r *Rollout) statesOf(ctx context.Context, wave []pod) (states []podState, _ error) {
	numbers := map[string][]string{}
	for _, p := range wave {
		numbers[p.Namespace] = append(numbers[p.Namespace], fmt.Sprint(p.Number()))
	}
	type query struct{ namespace, selector string }
	found := map[query][]podState{}
	for _, p := range wave {
		q, addr := query{p.Namespace, "app=muster," + anyOf(p.Kind(), numbers[p.Namespace])}, r.addrOf(p.Voter)
		if addr == r.cluster.config.SecondHome(p.Voter) {
			q.selector = everyStandIn
		}
		if found[q] == nil {
			all, err := podsOf(ctx, q.namespace, q.selector)
			if err != nil {
				return nil, err
			}
			found[q] = all
		}
		i := slices.IndexFunc(found[q], func(s podState) bool { return s.name == podAt(addr) })
		if i < 0 {
			return nil, fmt.Errorf("the namespace %s has no StatefulSet %s with a replica", p.Namespace, setAt(addr))
		}
		states = append(states, found[q][i])
	}
	return states, nil
}
