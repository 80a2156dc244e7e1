package recovery

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/orders"
)

// Dead names groups, as in g1, and voters, as in g0-s2. A group's name also stands for all its voters.
//
// Silence is not evidence of death, and only an operator can know better. So a plan that is right only
// if some processes are dead is not offered until the operator has named them.
type Dead []string

var deadName = regexp.MustCompile(`^[gw](0|[1-9][0-9]*)(-s[0-4])?$`)

// Check verifies that the names are well formed.
func (d Dead) Check() error {
	for _, name := range d {
		if !deadName.MatchString(name) {
			return fmt.Errorf("--dead takes groups and voters, as in g1,g0-s2, and %q is neither", name)
		}
	}
	return nil
}

// Covers reports whether d names all that others does.
func (d Dead) Covers(others Dead) bool {
	return !slices.ContainsFunc(others, func(name string) bool {
		group, _, _ := strings.Cut(name, "-")
		return !slices.Contains(d, name) && !slices.Contains(d, group)
	})
}

// Flag returns the names as the end of a command line, which is empty if there are none.
func (d Dead) Flag() string {
	if len(d) == 0 {
		return ""
	}
	return " --dead " + strings.Join(d, ",")
}

// UnseenQuorum names the voters that a plan writes off though they could still be a quorum.
func UnseenQuorum(plan orders.Plan) (names Dead) {
	if len(plan.Unseen) == fleet.Slots {
		return Dead{admin.GroupName(plan.Group)}
	}
	for _, slot := range plan.Unseen {
		names = append(names, fleet.Voter{Group: plan.Group, Slot: slot}.String())
	}
	return names
}

// lacksLastRoster reports whether a plan's disks cannot say who the group's last voters were: they have no log,
// or a mark, a record or a refusal shows that they lack its end. Those voters may have been seated at any address, so
// processes at the homes show nothing. Nor does a route, which may be old, or only what fleet.toml says.
func lacksLastRoster(plan orders.Plan) bool {
	unfit := plan.Records != nil && plan.Records.UnfitEra != 0
	return !plan.Serving && (plan.Slots[plan.Winner].Last.Index == 0 || unfit || plan.Refused)
}

// WrittenOff names the voters that could go on beside a plan's five, and the witnesses that would let them.
func WrittenOff(plan orders.Plan) Dead {
	switch {
	case plan.Records.Fences():
		return silentWitnesses(plan)
	case lacksLastRoster(plan):
		return append(silentWitnesses(plan), admin.GroupName(plan.Group))
	}
	return append(silentWitnesses(plan), UnseenQuorum(plan)...)
}

// MustBeDead names the voters that could go on beside the recovered groups, and the groups that could not be asked
// whether they have been given their hash slots, or whose own disks may have them.
func (r *Plan) MustBeDead() (names Dead) {
	silent := slices.Concat(r.Silent, r.mayHaveLaterCopies())
	for _, g := range r.Feasible() {
		if len(g.After) > 0 && !g.Plan.Serving { // its sources go on from old copies while its own disks could still come back
			names = append(names, admin.GroupName(g.Group))
		} else {
			names = append(names, WrittenOff(g.Plan)...)
		}
		silent = slices.DeleteFunc(silent, func(number int) bool { return number == g.Group })
	}
	for _, number := range silent {
		names = append(names, admin.GroupName(number))
	}
	return names
}

// mayHaveLaterCopies returns the groups outside a plan that could serve its hash slots once their own disks were back:
// those that are seen to be on the wrong disks or, if the plan goes on from an old copy, all that have no leader.
func (r *Plan) mayHaveLaterCopies() []int {
	if slices.ContainsFunc(r.Feasible(), func(g GroupPlan) bool { return len(g.Kept) > 0 }) {
		return r.leaderlessOthers()
	}
	return r.WrongDisks
}

// leaderlessOthers returns the groups outside a plan that were heard through their logs.
func (r *Plan) leaderlessOthers() (numbers []int) {
	for _, other := range r.Ownership.Groups {
		if h := r.Ownership.Holdings[other.Number]; h != nil && !h.Serving && !r.includes(other.Number) {
			numbers = append(numbers, other.Number)
		}
	}
	return numbers
}
