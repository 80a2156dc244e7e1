package admin

import (
	"testing"
	"time"

	"example.com/muster/internal/operate/adminapi"
)

// The earlier recovery was numbered by a clock that was ahead. A group ignores news that does not outrank it.
func TestAServingGroupsRecoveryOutranksAnEarlierOneFromAFastClock(t *testing.T) {
	withFakeFleet(t, 1, func(f *fakeFleet, m *Mover) {
		earlier := uint64(time.Now().Add(time.Hour).UnixMilli())
		f.edit = func(s *adminapi.Status) bool {
			s.LastRecovery = earlier
			return true
		}
		if news := recoveryNow(m.Look(f.t.Context(), 0)[0]); news.Era <= earlier || !news.Valid() {
			t.Errorf("after number %d the news is %+v", earlier, news)
		}
	})
}
