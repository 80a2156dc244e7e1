package outbox

import (
	"slices"
	"testing"

	"example.com/muster/client"
)

// While each listing runs, one notice is parked behind its cursor, and the next of that chain ahead of it.
func TestNoNoticeIsRetriedAheadOfOneThatAListingMissed(t *testing.T) {
	listings := [][]string{{"a/2", "b/1"}, {"a/1", "a/2", "b/1", "b/3", "c/2"}}
	parked, err := withoutGaps(func() (found []client.Info, _ error) {
		for _, key := range listings[0] {
			found = append(found, client.Info{Key: key, Tags: map[string]string{chainTag: key[:1]}})
		}
		listings = listings[1:]
		return found, nil
	})
	if err != nil || !slices.EqualFunc(parked, []string{"a/1", "a/2", "b/1"}, func(i client.Info, key string) bool { return i.Key == key }) {
		t.Error(parked, err)
	}
}
