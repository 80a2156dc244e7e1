package rescue

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/orders"
)

// Dead names witnesses and data groups, as in w1 and g0, and their voters, as in w0-s2. The first two stand for all five voters.
//
// Silence is not evidence of death, and only an operator can know better. So a plan that is right only if some of them are
// dead is not offered until the operator has named them. A data group's voters need no naming if the plan takes all of its records, which fences them.
type Dead []string

var deadName = regexp.MustCompile(`^(g(0|[1-9][0-9]*)(-s[0-4])?|w(0|[1-9][0-9]*)(-s[0-5])?)$`)

// Check verifies that the names are well formed.
func (d Dead) Check() error {
	for _, name := range d {
		if !deadName.MatchString(name) {
			return fmt.Errorf("--dead takes witnesses, groups and their voters, as in w1,w0-s2,g3-s0, and %q is none of these", name)
		}
	}
	return nil
}

// Covers reports whether d names all that others does.
func (d Dead) Covers(others Dead) bool {
	return !slices.ContainsFunc(others, func(name string) bool {
		whole, _, _ := strings.Cut(name, "-")
		return !slices.Contains(d, name) && !slices.Contains(d, whole)
	})
}

// Flag returns the names as the end of a command line, which is empty if there are none.
func (d Dead) Flag() string {
	if len(d) == 0 {
		return ""
	}
	return " --dead " + strings.Join(d, ",")
}

// LacksLastRoster reports whether a group's disks cannot say who its last voters were: they have no log, or a refusal
// shows that they lack its end. Those voters may have been seated at any address, so processes at the homes show nothing.
func LacksLastRoster(survey *orders.Plan) bool {
	return survey.Slots[survey.Winner].Last.Index == 0 || survey.Refused
}

// unseenVoters names those that could go on answering beside a survey's processes.
func unseenVoters(survey *orders.Plan) (names Dead) {
	if LacksLastRoster(survey) || len(survey.Unseen) == survey.Shape().Slots() {
		return Dead{admin.GroupName(survey.Group)}
	}
	for _, slot := range survey.Unseen {
		names = append(names, fleet.Voter{Group: survey.Group, Slot: slot}.String())
	}
	return names
}
