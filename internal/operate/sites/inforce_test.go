package sites

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// onlyRecords is a Platform that starts nothing and tells no voter. It shows only the one data group of a fake fleet.
type onlyRecords struct{ Hosts }

func (p *onlyRecords) Layout(ctx context.Context) (*Layout, *fleet.Config, error) {
	l, c, err := p.Hosts.Layout(ctx)
	l.Groups = []*Group{l.group(0)}
	l.Groups[0].Witnesses = nil
	return l, c, err
}

func (p *onlyRecords) Apply(_ context.Context, change Change) error {
	p.Config.Sites = change.Sites
	for _, s := range change.Start {
		*p.Config = *p.Config.WithSecondHomeAt(s.Voter, s.Place.Name+":9000")
	}
	return nil
}

// withCrossedGroup has slots 0 to 2 in the east, and the others in the west.
func withCrossedGroup(t *testing.T, test func(*admintest.Fleet, *Operator)) {
	admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
		c := f.Config
		c.Zones = map[string][]string{"east": {"127.0.0.1", "127.0.0.2", "127.0.0.3"}, "west": {"127.0.0.4", "127.0.0.5"}}
		for slot := range c.Voters[0] {
			c.Voters[0][slot] = fmt.Sprintf("127.0.0.%d:7000", slot+1)
		}
		for w, row := range c.WitnessVoters {
			for slot := range row {
				row[slot] = fmt.Sprintf("127.0.0.%d:%d", []int{1, 2, 4, 5, 4, 5}[slot], 6000+100*w+10*slot)
			}
		}
		test(f, &Operator{Platform: &onlyRecords{Hosts{Config: c}}, client: m.Client, Patience: time.Second, Report: f.T.Logf, Say: m.Say})
	})
}

func digestOf(f *admintest.Fleet) string {
	l, err := f.Config.Layout()
	require.NoError(f.T, err)
	return l.Digest
}

func TestAZoneHasNotReturnedUntilEveryVoterActsOnThat(t *testing.T) {
	for want, lag := range map[string]func(s *adminapi.Status){
		"yet to reach g0-s0": func(s *adminapi.Status) { s.Layout, s.SecondSite = "old", "" },
		"yet to reach g0-s2": func(s *adminapi.Status) {
			if s.Slot == 2 {
				s.Layout = "old"
			}
		},
		"in both zones": func(s *adminapi.Status) { s.SecondSite = voter.CatchingUp },
	} {
		withCrossedGroup(t, func(f *admintest.Fleet, o *Operator) {
			t, returned, lags := f.T, digestOf(f), true
			f.Config.Sites = fleet.Sites{"west": fleet.Lost}
			f.Edit = func(s *adminapi.Status) bool {
				s.Layout, s.SecondSite = returned, voter.Protected
				if lags {
					lag(s)
				}
				return true
			}
			_, err := o.Return(t.Context(), "west")
			wantError(t, err, want)
			l, err := o.Look(t.Context())
			require.NoError(t, err)
			if loss := l.CostOf("east").Loss(); !strings.Contains(loss, "1 group could lose saved writes") || !strings.Contains(loss, want) {
				t.Errorf("the status says %q", loss)
			}
			lags = false
			l, err = o.Return(t.Context(), "west")
			if require.NoError(t, err); l.CostOf("east").Exposed != (Count{}) {
				t.Errorf("in the end it says %q", l.CostOf("east").Loss())
			}
		})
	}
}

// Each of these voters may yet lead on files that ask for no far voter.
func TestAGroupIsNotProtectedWhileItsLeaderOrAQuorumMayLackTheFiles(t *testing.T) {
	const release7 = session.EighthLevel - 1
	for name, c := range map[string]struct {
		lag  func(s *adminapi.Status) (answers bool)
		want string
	}{
		"the leader is async":      {func(s *adminapi.Status) bool { s.SecondSite = ""; return true }, "in both zones"},
		"it alone has old files":   {func(s *adminapi.Status) bool { s.Async = s.Role == voter.Leader; return true }, "may have older files"},
		"only the west answers":    {func(s *adminapi.Status) bool { return s.Slot > 2 }, "in both zones"},
		"three voters are async":   {func(s *adminapi.Status) bool { s.Async = s.Slot > 1; return true }, "g0-s2 may have older files"},
		"three do not answer":      {func(s *adminapi.Status) bool { return s.Slot < 2 }, "g0-s2 may have older files"},
		"release 7, and one down":  {func(s *adminapi.Status) bool { s.FeatureLevel = release7; return s.Slot != 2 }, "release 7"},
		"release 7, and one stale": {func(s *adminapi.Status) bool { s.FeatureLevel, s.Bundle = release7, "old"; return true }, "release 7"},
		"two are down":             {func(s *adminapi.Status) bool { return s.Slot != 1 && s.Slot != 2 }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			withCrossedGroup(t, func(f *admintest.Fleet, o *Operator) {
				async := *f.Config
				async.SecondSite = "async"
				synced, bundle := digestOf(f), admin.WantedOf(f.Config).Bundle
				f.Edit = func(s *adminapi.Status) bool {
					s.Layout, s.Bundle, s.SecondSite = synced, bundle, voter.Protected
					for slot := range s.Roster.Slots() {
						s.Roster.Seats[slot].Voter.Level = session.EighthLevel
					}
					return c.lag(s)
				}
				_, err := o.AwaitChange(f.T.Context(), &async, false)
				if c.want == "" {
					require.NoError(f.T, err)
				} else {
					wantError(f.T, err, c.want)
				}
			})
		})
	}
}

func TestAZoneDoesNotReturnWhileAGroupOfRelease7HasAVoterDown(t *testing.T) {
	withCrossedGroup(t, func(f *admintest.Fleet, o *Operator) {
		t, returned, isDown := f.T, admin.WantedOf(f.Config), true
		f.Config.Sites = fleet.Sites{"west": fleet.Lost}
		f.Edit = func(s *adminapi.Status) bool {
			s.Layout, s.Bundle, s.SecondSite, s.FeatureLevel = returned.Layout, returned.Bundle, voter.Protected, session.EighthLevel-1
			return !isDown || s.Slot != 2
		}
		for range 2 { // the second finds the return recorded
			_, err := o.Return(t.Context(), "west")
			wantError(t, err, "g0-s2 may have older files")
		}
		l, err := o.Look(t.Context())
		if require.NoError(t, err); l.CostOf("east").Exposed == (Count{}) {
			t.Errorf("the status says %q", l.CostOf("east").Loss())
		}
		isDown = false
		_, err = o.Return(t.Context(), "west")
		require.NoError(t, err)
	})
}

func TestADrainOrALossIsNotDoneUntilTheVotersHaveIt(t *testing.T) {
	for _, do := range []func(*Operator, context.Context, string) (*Layout, error){(*Operator).Drain, (*Operator).Lose} {
		withCrossedGroup(t, func(f *admintest.Fleet, o *Operator) {
			before := digestOf(f)
			f.Edit = func(s *adminapi.Status) bool {
				s.Layout, s.SecondSite = before, voter.Protected
				return s.Slot != 2
			}
			_, err := do(o, f.T.Context(), "127.0.0.3")
			wantError(f.T, err, "yet to reach g0-s0")
		})
	}
}

func TestALossIsNotDoneBeforeItsLastStandInsServe(t *testing.T) {
	withCrossedGroup(t, func(f *admintest.Fleet, o *Operator) {
		f.Edit = func(s *adminapi.Status) bool { return s.Slot != 1 && s.Slot != 2 }
		planned := &Layout{Sites: fleet.Sites{"127.0.0.2": fleet.Lost, "127.0.0.3": fleet.Lost}} // which foresaw no stand-in
		_, err := o.makeUpFor(f.T.Context(), planned, "two hosts")
		if !slices.ContainsFunc(f.Config.Relocations(), func(m fleet.Relocation) bool { return m.Group == 0 }) {
			f.T.Fatal("no stand-in was started")
		}
		wantError(f.T, err, ":9000")
	})
}

func TestSeveralSitesAreLostAtOnceUnlessThatTakesAPlan(t *testing.T) {
	for _, c := range []struct {
		lost    fleet.Sites
		more    []string
		refused bool
	}{
		{fleet.Sites{"west": fleet.Lost}, []string{"127.0.0.4", "127.0.0.5"}, false},
		{fleet.Sites{"west": fleet.Lost}, []string{"127.0.0.3", "127.0.0.4"}, true},
		{nil, []string{"west", "127.0.0.4"}, true},
	} {
		withCrossedGroup(t, func(f *admintest.Fleet, o *Operator) {
			f.Config.Sites = c.lost
			f.Edit = func(s *adminapi.Status) bool {
				return s.Slot < 3 && !slices.Contains(c.more, fmt.Sprint("127.0.0.", s.Slot+1))
			}
			_, err := o.LoseAll(f.T.Context(), c.more...)
			if c.refused {
				wantError(f.T, err, "one site at a time")
			}
			if isRecorded := f.Config.Sites[c.more[0]] == fleet.Lost; isRecorded == c.refused {
				f.T.Errorf("losing %v leaves %v, and gives %v", c.more, f.Config.Sites, err)
			}
		})
	}
}
