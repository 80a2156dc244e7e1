package session

import (
	"fmt"
	"testing"
	"time"
)

func TestEveryReservationIsListedOnceAndJudgedByItsSession(t *testing.T) {
	s := New()
	s.RaiseLevel(NewestLevel)
	perform := func(op *Op) (version uint64) {
		var b Batch
		b.Add(op)
		s.Run(&b, func(res *Result) { version = res.Version })
		return version
	}
	const count = 2*MaxPage + lookahead + 1
	want := map[string]byte{}
	for i := range count {
		key, alias := fmt.Append(nil, "key", i), fmt.Append(nil, "alias", i)
		token := perform(&Op{Kind: Reserve, Key: alias, Value: key})
		create := Op{Kind: Create, Key: key, Owner: key, Labels: Labels{}.Append(Label{Kind: Alias, Name: alias, Token: token})}
		want[string(alias)] = 0
		switch i % 4 {
		case 0:
			continue
		case 1:
			create.Labels = nil
		case 2:
			create.TTL = time.Second
		default:
			want[string(alias)] = 1
		}
		perform(&create)
	}
	s.Advance(time.Second)
	for cursor, more := uint64(0), true; more; more = cursor != 0 {
		var page Claims
		cursor = s.EachReservation(cursor, func(alias, key []byte, _ uint64) { page = page.Append(key, alias) })
		verdicts := s.Carried(page)
		for _, alias := range page.All() {
			if verdict, unseen := want[string(alias)]; !unseen || verdicts[0] != verdict {
				t.Fatalf("%s has the verdict %d, want %d; listed for the first time: %v", alias, verdicts[0], verdict, unseen)
			}
			delete(want, string(alias))
			verdicts = verdicts[1:]
		}
	}
	if len(want) > 0 {
		t.Errorf("%d were not listed", len(want))
	}
}
