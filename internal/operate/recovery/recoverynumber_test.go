package recovery

import (
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/store/session"
)

// The earlier recovery was numbered by a clock that was ahead. The greatest number says which writes may have been lost.
func TestAServingGroupsRecoveryOutranksAnEarlierOneFromAFastClock(t *testing.T) {
	admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
		earlier := uint64(time.Now().Add(time.Hour).UnixMilli())
		f.Edit = func(s *adminapi.Status) bool {
			s.LastRecovery = earlier
			return true
		}
		if news := recoveryNow(m.Look(f.T.Context(), 0)[0]); news.Era <= earlier || !news.Valid() {
			t.Errorf("after number %d the news is %+v", earlier, news)
		}
	})
}

// Only a thief can give a group such a number, in a parcel.
func TestAServingGroupIsClosedToAliasesDespiteAForgedNumber(t *testing.T) {
	admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
		forged := session.Recovery{Era: 1<<62 - 1, Repaired: true}
		f.Edit = func(s *adminapi.Status) bool {
			s.LastRecovery = forged.Era
			return true
		}
		store := session.New()
		tell := func(news session.Recovery) {
			var b session.Batch
			b.Add(session.RecoveriesOp([]session.Recovery{news}))
			store.Run(&b, func(*session.Result) {})
		}
		tell(forged)
		if tell(recoveryNow(m.Look(f.T.Context(), 0)[0])); !store.AliasesAreClosed() {
			t.Fatal("a group that is about to lose writes has not been closed to aliases")
		}
		repaired := store.Unrepaired()[0]
		repaired.Repaired = true
		if tell(repaired); store.AliasesAreClosed() {
			t.Errorf("after the repair the group awaits %v", store.Unrepaired())
		}
	})
}
