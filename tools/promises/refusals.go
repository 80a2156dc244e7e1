package main

import (
	"slices"
	"strconv"
)

// An Order is one of the operator's commands, from its start to its exit.
type Order struct {
	From, To float64
	Args     []string
}

func (o Order) during(from, to float64) bool { return o.From <= to && from <= o.To }

func (o Order) recovers() bool { return o.confirms("recover") }

func (o Order) confirms(command string) bool {
	return o.Args[0] == command && o.flag("--confirm") != ""
}

func (o Order) flag(name string) string {
	if i := slices.Index(o.Args, name); i >= 0 && i+1 < len(o.Args) {
		return o.Args[i+1]
	}
	return ""
}

// seats reports whether the order may give a slot to the process that answered a probe.
func (o Order) seats(q Probe) bool {
	if o.Args[0] == "site" {
		return o.flag("return") == zoneOf(ipOf(q.Host)) || o.flag("return") == ipOf(q.Host)
	}
	all := slices.Contains(o.Args, "--all")
	its := o.flag("--group") == strconv.Itoa(q.Group) || o.flag("--witness") == strconv.Itoa(q.Group-firstWitness)
	placesVoters := slices.Contains([]string{"host", "rebalance"}, o.Args[0])
	return o.recovers() && (its || all) || o.Args[0] == "replace" && (o.flag("--with") == q.Host || all) || placesVoters
}

// A Refusal is a process's report of the state "refused", to a request that was made between From and To.
type Refusal struct {
	From, To float64
	Boot     string
}

// judgeRefusals requires that a process which has said "refused" is never ready, unless an operator has seated it since.
func (v *verdict) judgeRefusals() {
	first := map[string]Refusal{}
	for _, r := range slices.Backward(v.Refusals) {
		first[r.Boot] = r
	}
	for boot, r := range first {
		v.rule(p(113, 189), !v.Pristine, "a voter said refused at %.3fs, though no disk had been copied", r.To)
		i := slices.IndexFunc(v.Probes, func(q Probe) bool { return q.Ready && q.Boot == boot && q.From > r.To })
		if i < 0 {
			v.rule(p(113), true, "")
			continue
		}
		q := v.Probes[i]
		ordered := slices.ContainsFunc(v.Orders, func(o Order) bool { return o.seats(q) && o.during(r.From, q.To) })
		v.rule(p(113), ordered, "%s said refused at %.3fs, and was ready at %.3fs with no operator", q.Host, r.To, q.To)
	}
}
