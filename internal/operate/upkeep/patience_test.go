package upkeep

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/moves"
)

const timeout = time.Minute

func patiently() context.Context {
	return admin.WithPatience(context.Background(), timeout, func(error) {})
}

// lagBy has group 0 apply an entry every millisecond, which slots 3 and 4 store so much later.
func lagBy(f *admintest.Fleet, lag func() time.Duration) {
	began := time.Now()
	f.Edit = func(s *adminapi.Status) bool {
		s.Supervised, s.Applied = true, 1e6+uint64(time.Since(began).Milliseconds())
		if entries := uint64(lag().Milliseconds()); s.Group == 0 && s.Slot == 0 {
			s.Lag = []uint64{0, 0, 1, entries, entries}
		}
		return true
	}
}

func TestAGroupIsHealthyOnlyIfItsVotersAreUpToDate(t *testing.T) {
	for lag, want := range map[time.Duration]admin.Health{0: admin.Healthy, 500 * time.Millisecond: admin.Healthy, 3 * time.Second: admin.Degraded} {
		admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
			lagBy(f, func() time.Duration { return lag })
			r, err := health.Inspect(patiently(), m.Client)
			if err != nil {
				t.Fatal(err)
			}
			named := 0
			for _, p := range r.Problems {
				if strings.Contains(p.What, "is behind") && (strings.HasPrefix(p.What, "slot 3") || strings.HasPrefix(p.What, "slot 4")) {
					named++
				}
			}
			if fails := want != admin.Healthy; r.Groups[0].Health != want || (named == 2) != fails || (len(r.Failed("voters")) > 0) != fails {
				t.Errorf("with a lag of %v the group is %s, and the problems are %+v", lag, r.Groups[0].Health, r.Problems)
			}
		})
	}
}

func TestNoVoterIsStoppedWhileOthersAreBehind(t *testing.T) {
	admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
		lagBy(f, func() time.Duration { return time.Minute })
		host := apart(m)
		g := m.Look(patiently(), 0)[0]
		move := fleet.Relocation{Voter: fleet.Voter{Slot: 1}}
		if err := (&Relocator{Mover: m}).checkHandOver(g, move, f.Config.Addr(0, 1)); !errors.Is(err, admin.ErrBehind) {
			t.Errorf("a relocation gave %v", err)
		}
		if _, err := checkWhole(m.Client, []*admin.Group{g}, host, nil); !errors.Is(err, admin.ErrBehind) {
			t.Errorf("a restart gave %v", err)
		}
	})
}

// apart puts one voter of group 0 on a host of its own, so that a restart of that is allowed.
func apart(m *moves.Mover) HostRestart {
	m.Config.Voters[0][1] = "127.0.0.2:7003"
	return HostRestart{Host: "127.0.0.2", groups: []int{0}}
}

func TestARestartWaitsForVotersToCatchUpUntilItsTimeout(t *testing.T) {
	for lasts, want := range map[time.Duration]error{timeout / 2: nil, time.Hour: admin.ErrBehind} {
		admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
			began, host := time.Now(), apart(m)
			lagBy(f, func() time.Duration { return min(max(lasts-time.Since(began), 0)*100, time.Minute) })
			_, err := votersOn(patiently(), m.Client, host, nil)
			if took, least := time.Since(began), min(lasts, timeout)-time.Second; !errors.Is(err, want) || took < least || took > least+admin.CheckPatience {
				t.Errorf("beside voters that are behind for %v, it gave %v after %v", lasts, err, took)
			}
		})
	}
}

func TestACommandWaitsForASlowVoterAndNotForAFrozenOne(t *testing.T) {
	for name, c := range map[string]struct {
		delay   time.Duration
		heard   bool
		passes  bool
		soonest time.Duration
		latest  time.Duration
	}{
		"slow":          {delay: 7 * time.Second, heard: true, passes: true, soonest: 7 * time.Second, latest: timeout},
		"frozen":        {delay: time.Hour, soonest: admin.CheckPatience, latest: 2 * admin.CheckPatience},
		"slow for ever": {delay: time.Hour, heard: true, soonest: timeout, latest: 2 * timeout},
	} {
		admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
			f.Delay = func(addr string) time.Duration {
				if addr == fleet.HTTPAddr(f.Config.Addr(0, 4)) {
					return c.delay
				}
				return 0
			}
			f.Edit = func(s *adminapi.Status) bool {
				s.Hears = []int{1, 2, 3}
				if c.heard {
					s.Hears = append(s.Hears, 4)
				}
				return true
			}
			began := time.Now()
			_, _, err := (&Relocator{Mover: m}).Assess(patiently())
			if took := time.Since(began); (err == nil) != c.passes || took < c.soonest || took > c.latest {
				t.Errorf("%s: after %v it gave %v", name, took, err)
			}
		})
	}
}
