package sweeper

import (
	"fmt"
	"testing"
	"time"
)

func TestAReservationIsLeftAloneDuringItsGrace(t *testing.T) {
	var a ages
	list := func(at time.Duration, tokens ...uint64) (old string) {
		a.saw(tokens[len(tokens)-1], time.Time{}.Add(at))
		for _, token := range tokens {
			if a.old(fmt.Sprintf("%016xcafe", token)) {
				old += fmt.Sprint(token)
			}
		}
		return old
	}
	got := [...]string{list(0, 3), list(grace/2, 3, 5), list(grace, 1, 3, 5), list(2*grace, 5, 6)}
	if got != [...]string{"", "", "13", "5"} {
		t.Errorf("the old tokens were %q", got)
	}
}
