package aliases

import (
	"slices"
	"strings"
	"testing"
)

// wentBack names the sessions and the alias whose hash slots may have lost writes.
type wentBack []string

func (w wentBack) MayHaveComeBack(key string) bool          { return slices.Contains(w, key) }
func (w wentBack) HasMoved(string) bool                     { return false }
func (w wentBack) MayHaveLostReservation(alias string) bool { return slices.Contains(w, alias) }
func (w wentBack) Incident() string                         { return "" }

var contest = Contest{Alias: "alias", Holder: "holder", Other: "other"}

func TestASessionLosesAnAliasOnlyIfItAloneCanHaveGivenItUp(t *testing.T) {
	for doubted, want := range map[string]string{
		"other":              "other",
		"other alias":        "other",
		"other holder":       "other", // the reservation is sound
		"holder alias":       "holder",
		"other holder alias": "", // either may have come back
		"holder":             "", // no known loss explains these three
		"alias":              "",
		"":                   "",
	} {
		if got, known := contest.Loser(wentBack(strings.Fields(doubted))); known != (want != "") || known && got != want {
			t.Errorf("[alias] if (%s) went back, the loser is %q (known: %v), and not %q", doubted, got, known, want)
		}
	}
}

func TestAnOperatorsCodeNamesOneSessionOfOneContest(t *testing.T) {
	swapped := Contest{Alias: "alias", Holder: "other", Other: "holder"}
	for _, key := range []string{"holder", "other"} {
		for _, c := range []Contest{contest, swapped} {
			if got, chosen := c.chosenLoser([]string{contest.Code(key)}); got != key || !chosen {
				t.Errorf("the code of %s chooses %s (%v) in %v", key, got, chosen, c)
			}
		}
	}
	both := []string{contest.Code("holder"), contest.Code("other")}
	for _, c := range []Contest{contest, {"another", "holder", "other", ""}, {"alias", "holder", "third", ""}} {
		if got, chosen := c.chosenLoser(both); chosen {
			t.Errorf("the codes of both sessions choose %s in %v", got, c)
		}
	}
}
