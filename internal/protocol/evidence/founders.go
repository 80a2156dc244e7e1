package evidence

import "slices"

// WithoutFailedFounders takes a verdict that has no doubts, and returns the one on which to call the roll.
//
// The founder must have the best log. If only processes that have failed as founders have that, as when they reach no
// witness, they are left out while the rest raise no doubt. That is as safe as if their answers had been lost.
func (s *Survey) WithoutFailedFounders(v Verdict, policy Policy) Verdict {
	rest := *s
	for {
		founder, fewest := v.founder()
		if founder.FailedFoundings == fewest {
			return v
		}
		rest.Respondents = slices.DeleteFunc(slices.Clone(rest.Respondents), func(r Respondent) bool { return r.Slot == founder.Slot })
		next := rest.Weigh(policy)
		if len(next.Doubts) > 0 {
			return v
		}
		v = next
	}
}

// founder returns the promiser that has the best log, and of those the fewest failures. fewest is over all promisers.
func (v *Verdict) founder() (founder *Candidate, fewest int) {
	for slot := range v.Chosen {
		c := v.Promiser(slot)
		if c == nil {
			continue
		}
		if founder == nil {
			founder, fewest = c, c.FailedFoundings
		}
		if order := c.Storage.CompareLog(&founder.Storage); order > 0 || order == 0 && c.FailedFoundings < founder.FailedFoundings {
			founder = c
		}
		fewest = min(fewest, c.FailedFoundings)
	}
	return founder, fewest
}
