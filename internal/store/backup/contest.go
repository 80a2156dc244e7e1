package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"example.com/muster/internal/store/session"
)

// A Contest is an alias that is only on sessions which a recovery may have brought back. The order of
// their cuts says nothing, and a backup has no reservations, so only the operator can tell which is live.
type Contest struct {
	Alias    string
	Carriers []Carrier
}

// A Carrier is one of the sessions in a Contest.
type Carrier struct {
	Key string
	// Code names the choice of this session. Keys and aliases may be any bytes, and so do not fit in a flag.
	Code string
	at   place
}

// findContests reads the parts that are in doubt once more, but only if they have a contest.
func (s *Split) findContests(ctx context.Context) (contests []Contest, _ error) {
	numbers := map[string]int{}
	for _, alias := range s.Contested {
		if s.Parts[s.keepers[alias].part()].inDoubt() { // so are all parts before it
			numbers[alias], contests = len(contests), append(contests, Contest{Alias: alias})
		}
	}
	for i := 0; len(contests) > 0 && i < len(s.Parts) && s.Parts[i].inDoubt(); i++ {
		index := 0
		err := s.readPart(ctx, &s.Parts[i], func(it *session.Item) error {
			if it.Kind != session.SessionItem {
				return nil
			}
			index++
			for l := range it.Labels.All() {
				if n, contested := numbers[string(l.Name)]; contested && l.Kind == session.Alias {
					code := digest("%s%q%q", s.Backup.ID, l.Name, it.Key)[:12]
					contests[n].Carriers = append(contests[n].Carriers, Carrier{string(it.Key), code, placeOf(i, index)})
				}
			}
			return nil
		}, func(int) {})
		if err != nil {
			return nil, err
		}
	}
	return contests, nil
}

// decide settles each contest of which the codes name just one carrier.
func (s *Split) decide(contests []Contest, codes []string) {
	named := map[string]bool{}
	for _, code := range codes {
		named[code] = true
	}
	for _, c := range contests {
		chosen := slices.DeleteFunc(slices.Clone(c.Carriers), func(c Carrier) bool { return !named[c.Code] })
		if len(chosen) == 1 {
			s.keepers[c.Alias], s.ID = chosen[0].at, digest("%s%s", s.ID, chosen[0].Code)
			continue
		}
		slices.SortFunc(c.Carriers, func(a, b Carrier) int { return cmp.Compare(a.Key, b.Key) })
		s.Undecided = append(s.Undecided, c)
	}
}

func digest(format string, args ...any) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, format, args...)))
}
