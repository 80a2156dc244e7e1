package session

import (
	"fmt"
	"testing"
)

func TestALightenedSearchStaysSmallAndMissesNothing(t *testing.T) {
	for _, filter := range []string{"EQ a 1", "GT a 0", "NOT EQ a 2"} {
		s, op := newestStore(), Op{Kind: Find, Value: where(filter), Limit: MaxPage}
		if weight := s.Lighten(&op); weight == 0 || weight > pageWeight/8 {
			t.Fatalf("%s weighs %d in an empty store", filter, weight)
		}
		const sessions = 3000
		for i := range sessions {
			do(s, Op{Kind: Put, Key: fmt.Append(nil, i), Labels: tagged("a=1")})
		}
		page := len(do(s, op).Page)
		if keys, _, _ := findAll(s, op); page > MaxPage/smallPages || len(keys) != sessions {
			t.Errorf("%s has a page of %d, and finds %d", filter, page, len(keys))
		}
		weight := s.Lighten(&op)
		if page := len(do(s, op).Page); weight != 0 || page != MaxPage {
			t.Errorf("when it is weighed again, %s weighs %d and has a page of %d", filter, weight, page)
		}
	}
}
