package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/bundles"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/writeid"
)

const votersCheck = "voters"

// checks are what "healthy" means, for the text, the JSON, the page and `status --wait` alike.
// A check's problems explain its failure. It may fail with none, if the groups' own explain it.
var checks = []struct {
	name, claim, failure string
	run                  func(*inspection) (Result, []admin.Problem)
}{
	{votersCheck, "every group and witness has all its voters serving", "not every voter was serving", (*inspection).voters},
	{"hash-slots", "every hash slot has exactly one serving owner",
		"not every hash slot has exactly one serving owner", (*inspection).hashSlots},
	{"moves", "the witnesses' records give no hash slot to two groups", "a group has been rolled back past a move",
		(*inspection).moves},
	{"routes", "every voter knows every owner", "not every voter knows every owner", (*inspection).routes},
	{witnessesCheck, "every witness has all its voters serving, and its groups' records",
		"not every witness has all its voters serving, and its groups' records", (*inspection).witnesses},
	{"sharing", "no witness shares a machine with a group", "the witnesses share machines with the groups", (*inspection).sharing},
	{"credentials", "no old snapshot of the hosts would admit a client", "old snapshots of the hosts would admit some clients", (*inspection).credentials},
	{"aliases", "no group awaits a repair of its aliases", "a group awaits a repair of its aliases", (*inspection).aliases},
	{"events", "no consumer is missing events", "a consumer has missed events", (*inspection).events},
	{"placement", "every group survives the loss of any one host or zone",
		"not every group would survive the loss of one host or zone", (*inspection).placement},
	{"sites", "no site is lost", "a site is lost", (*inspection).sites},
	{"layout", "every voter has this folder's layout",
		"not every voter has this folder's layout", (*inspection).layout},
	{"bundle", "every voter has the fleet's latest files", "not every voter has the fleet's latest files",
		(*inspection).bundles},
	{"logins", "every voter admits the fleet's users", "a voter refuses every login", (*inspection).logins},
	{name: "dns", run: (*inspection).dns},
	{"revocations", "every host that is gone has been revoked", "a host that is gone has not been revoked", (*inspection).revocations},
	{"authority", "clients trust no revoked host", "clients still trust a revoked host", (*inspection).authority},
}

// A Check is one condition of a fleet's health, and whether it holds.
type Check struct {
	Name   string `json:"name"`
	Claim  string `json:"claim"`
	Result Result `json:"result"`

	failure string
}

// A Result is the outcome of a Check.
type Result string

const (
	Passed Result = "passed"
	Failed Result = "failed"
	// Unknown means that the check does not apply, or needs groups that were not asked or that fail another check.
	Unknown Result = "unknown"
	// notMade leaves out a check that this fleet has no use for.
	notMade Result = ""
)

func failedBy(problems []admin.Problem) (Result, []admin.Problem) {
	if len(problems) > 0 {
		return Failed, problems
	}
	return Passed, nil
}

// Failed says in words which of the named checks have failed, or with no names which of all.
func (r *Report) Failed(names ...string) (failures []string) {
	for _, check := range r.Checks {
		if check.Result == Failed && (len(names) == 0 || slices.Contains(names, check.Name)) {
			failures = append(failures, check.failure)
		}
	}
	return failures
}

// everyGroup returns the data groups, and then the witnesses.
func (r *Report) everyGroup() []*admin.Group { return slices.Concat(r.Groups, r.Witnesses) }

// An inspection is the checking of one report.
type inspection struct {
	*admin.Client
	*Report
	census *owners.Census // nil unless every witness has been looked at
	// served has the hash slots that the groups serve, in rising order. It is nil unless each has one owner.
	served []keyspace.Range
	// relations says how each bundle that a voter has stands to the folder's, by its ID.
	relations map[string]bundle.Relation
}

// runChecks adds the checks' results and problems to a report, and lowers its verdict to match.
func runChecks(c *admin.Client, r *Report, census *owners.Census) {
	in := &inspection{Client: c, Report: r, census: census, relations: bundles.RelationsOf(c, r.everyGroup())}
	for _, check := range checks {
		if len(r.Groups) == 0 && check.name != witnessesCheck && check.name != votersCheck {
			continue
		}
		result, problems := check.run(in)
		if result != notMade {
			r.Checks = append(r.Checks, Check{check.name, check.claim, result, check.failure})
		}
		for _, p := range problems {
			r.Problems = append(r.Problems, p)
			if p.Health.Severity() < r.Totals.Health.Severity() {
				r.Totals.Health, r.Totals.Verdict = p.Health, "Not healthy: "+check.failure
			}
		}
	}
	r.Problems = append(r.Problems, in.wrongClocks()...)
	in.adviseOnlyPullIfBehind()
}

// voters counts the witnesses' too, since an operator goes by it to stop a host.
func (in *inspection) voters() (Result, []admin.Problem) {
	if slices.ContainsFunc(in.everyGroup(), func(g *admin.Group) bool { return g.Health != admin.Healthy }) {
		return Failed, in.closedPorts()
	}
	return failedBy(in.closedPorts())
}

func (in *inspection) closedPorts() (problems []admin.Problem) {
	for _, g := range in.Groups {
		leader := g.Leader()
		for _, p := range g.Slots {
			if leader != nil && slices.Contains(leader.Status.ClosedToClients, p.Slot) {
				problems = append(problems, admin.Problem{
					Group: g.Number, Health: admin.Degraded,
					What:   fmt.Sprintf("slot %d, at %s, takes no connection at its client port, so it cannot lead", p.Slot, p.Addr),
					Advice: "Open that port in its host's firewall, to clients and to the other voters.",
				}.OrMany("voters take no connection at their client ports"))
			}
		}
	}
	return problems
}

// hashSlots takes each group's word for what it serves, and nothing from the folder, which may be old.
func (in *inspection) hashSlots() (Result, []admin.Problem) {
	if in.Totals.GroupsServing < len(in.Groups) {
		return Failed, nil
	}
	var owners [keyspace.HashSlots][]int
	asked, first := map[int]bool{}, keyspace.Even(cmp.Or(in.Config.FirstGroups, in.Config.Groups))
	for _, g := range in.Groups {
		if !asked[g.Number] {
			for _, hashSlot := range servedHashSlots(g, first) {
				owners[hashSlot] = append(owners[hashSlot], g.Number)
			}
		}
		asked[g.Number] = true
	}
	var served []keyspace.Range
	var unowned, shared []int
	for hashSlot, groups := range owners {
		switch {
		case len(groups) == 1:
			served = append(served, keyspace.Range{First: hashSlot, Last: hashSlot, Group: groups[0]})
		case len(groups) > 1:
			shared = append(shared, hashSlot)
		case len(asked) == in.Config.Groups:
			unowned = append(unowned, hashSlot)
		}
	}
	var problems []admin.Problem
	if len(unowned) > 0 {
		problems = append(problems, in.ownerProblem(admin.Problem{
			What: fmt.Sprintf("No group of this fleet.toml serves %s, from %d on",
				admin.Count(len(unowned), "hash slot"), unowned[0]),
			Advice: "If the fleet has more groups, `muster pull` fetches its latest fleet.toml. " +
				"If not, a move is unfinished or was rolled back:",
			Command: in.Command("move", "--finish"),
		}))
	}
	if len(shared) > 0 {
		problems = append(problems, in.ownerProblem(admin.Problem{
			What: fmt.Sprintf("More than one group serves %s, from %d on (groups %v)",
				admin.Count(len(shared), "hash slot"), shared[0], owners[shared[0]]),
			Advice: "One of those groups has been rolled back to before a move. Keep every data directory, " +
				"and run `muster recover --group G` for each, which shows what it would lose.",
		}))
	}
	if len(served) == keyspace.HashSlots {
		in.served = served
	} else if len(problems) == 0 {
		return Unknown, nil
	}
	return failedBy(problems)
}

// ownerProblem grades a fault in the owners. Groups do not all answer at one instant,
// so while hash slots are moving, some always seem to have no owner, or two.
func (in *inspection) ownerProblem(p admin.Problem) admin.Problem {
	p.Group, p.Health = admin.WholeFleet, admin.Unavailable
	stuck := slices.ContainsFunc(in.Moves, func(m Move) bool { return m.Seconds > stuckAfter })
	if len(in.Moves) > 0 {
		p.Advice, p.Command = "Hash slots have no serving owner for a moment as they move.", ""
		if !stuck && in.Config.Locked() {
			p.Health = admin.Degraded
		}
	}
	return p
}

// servedHashSlots returns the hash slots that a group claims and has not frozen. first is the map of epoch 0.
func servedHashSlots(g *admin.Group, first keyspace.Map) (hashSlots []int) {
	if g.Latest == nil {
		return nil
	}
	claims := g.Latest.HashSlots
	if claims == nil {
		claims = first.RangesOf(g.Number)
	}
	for _, r := range claims {
		for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
			frozen := func(m voter.MoveStatus) bool { return m.Stage == keyspace.Frozen && m.Move.Has(hashSlot) }
			if !slices.ContainsFunc(g.Latest.Moves, frozen) {
				hashSlots = append(hashSlots, hashSlot)
			}
		}
	}
	return hashSlots
}

// routes compares each voter's map with what the groups serve, and asks each leader whether
// its group's route is right. Routes reach every voter.
func (in *inspection) routes() (Result, []admin.Problem) {
	var problems []admin.Problem
	for _, g := range in.Groups {
		if leader := g.Leader(); leader != nil && leader.Status.Misdirection != "" {
			const advice = "A leader overrules that within five seconds. If it lasts, the group's key has been stolen: " +
				`see "After a theft" in SECURITY.md, and run:`
			problems = append(problems, admin.Problem{
				Group: g.Number, Health: admin.Degraded, Advice: advice, Command: in.Command("rotate routes", "--group %d", g.Number),
				What: fmt.Sprintf("the routing map has a false route for it, with the leader %q", leader.Status.Misdirection),
				Many: admin.Remedy{What: "groups have false routes in the routing map", Advice: advice, Command: in.Command("rotate routes", "")},
			})
		} else if leader != nil && leader.Status.StaleDeed {
			problems = append(problems, admin.Problem{
				Group: g.Number, Health: admin.Degraded, Advice: "Unless a move is running, sign them afresh:", Command: in.Command("move", "--finish"),
				What: "no present operator has signed for some of its hash slots, so voters that restart would send their clients elsewhere",
			}.OrMany("groups have hash slots for which no present operator has signed"))
		}
	}
	if len(problems) > 0 {
		return Failed, problems
	} else if in.served == nil {
		return Unknown, nil
	}
	want := keyspace.OwnersDigest(in.served)
	return failedBy(in.byHost(
		func(p admin.Process) bool { return p.Status.Owners != 0 && p.Status.Owners != want },
		"sending clients to the wrong group for some hash slots",
		"That passes within seconds of a move or a restart. If it lasts, let UDP through between the peer ports. "+
			"If the operator's key has been replaced, run `"+in.Command("move", "--finish")+"`. "+
			"If two groups have been serving the same hash slots, move those once."))
}

// layout compares the groups, addresses and keys that each voter uses with the folder's.
func (in *inspection) layout() (Result, []admin.Problem) {
	want, err := in.Config.Layout()
	if err != nil {
		return failedBy([]admin.Problem{{Group: admin.WholeFleet, Health: admin.Degraded, What: err.Error()}})
	}
	return failedBy(in.byHost(
		func(p admin.Process) bool { return p.HasOtherLayout(want.Digest) },
		"using another fleet.toml or routes.pub than this folder's",
		admin.LayoutAdvice))
}

// byHost returns one problem for all the running voters that have some fault, which names their first few hosts.
func (in *inspection) byHost(faulty func(admin.Process) bool, what, advice string) []admin.Problem {
	var hosts []string
	for _, g := range in.everyGroup() {
		for _, p := range g.Slots {
			if p.Runs() && faulty(p) {
				hosts = append(hosts, p.Machine)
			}
		}
	}
	if len(hosts) == 0 {
		return nil
	}
	voters, verb := len(hosts), "are"
	if voters == 1 {
		verb = "is"
	}
	slices.Sort(hosts)
	what = fmt.Sprintf("%s, on %s, %s %s", admin.Count(voters, "voter"), admin.FirstFew(slices.Compact(hosts)), verb, what)
	return []admin.Problem{{Group: admin.WholeFleet, Health: admin.Degraded, What: what, Advice: advice}}
}

// printChecks writes a line for each result.
func printChecks(p admin.Printer, checks []Check) {
	var parts []string
	for _, result := range []Result{Failed, Passed, Unknown} {
		var names []string
		for _, check := range checks {
			if check.Result == result {
				names = append(names, check.Name)
			}
		}
		if len(names) > 0 {
			parts = append(parts, fmt.Sprintf("%s: %s", result, strings.Join(names, ", ")))
		}
	}
	p.Printf("Checks %s.\n", strings.Join(parts, "; "))
}

// wrongClocks advises on the voters whose clocks are so far from most voters' that dated IDs suffer.
func (in *inspection) wrongClocks() []admin.Problem {
	most := admin.SkewFromMost(in.everyGroup()) // the witnesses settle a tie among a group's own
	problems := in.byHost(
		func(p admin.Process) bool { return (p.Status.Skew - most).Abs() > writeid.MaxLead },
		fmt.Sprintf("running on a clock that is over %v from most voters'", writeid.MaxLead),
		"Correct it. A leader whose clock is behind refuses the dated IDs of stock clients.")
	for i := range problems {
		problems[i].Health = admin.Healthy
	}
	return problems
}
