package upkeep

import (
	"context"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/voter"
)

func TestAVoterThatHasYetToHearOfANewLeaderStopsNoRelocationOrRestart(t *testing.T) {
	commands := map[string]func(*moves.Mover) error{
		"a relocation": func(m *moves.Mover) error {
			_, _, err := (&Relocator{Mover: m}).Assess(context.Background())
			return err
		},
		"a restart": func(m *moves.Mover) error { _, err := PlanRestart(context.Background(), m.Client); return err },
		"the check between hosts": func(m *moves.Mover) error {
			_, err := votersOn(context.Background(), m.Client, HostRestart{groups: []int{0}}, nil)
			return err
		},
	}
	for name, command := range commands {
		for lasts, want := range map[time.Duration]bool{time.Second: false, time.Hour: true} {
			admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
				began := time.Now()
				f.Edit = func(s *adminapi.Status) bool {
					s.Supervised = true
					if s.Slot == 1 && time.Since(began) < lasts {
						s.State = voter.NoQuorum
					}
					return true
				}
				err := command(m)
				if refused := err != nil && strings.Contains(err.Error(), "is not whole"); refused != want {
					t.Errorf("beside a voter that knows no leader for %v, %s gave %v", lasts, name, err)
				}
			})
		}
	}
}

func TestAHostWhoseFollowerIsHeardByItsLeaderIsNotGone(t *testing.T) {
	admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
		f.Edit = func(s *adminapi.Status) bool {
			s.Hears = []int{1, 2, 3}
			return s.Slot < 3
		}
		g := m.Look(context.Background(), 0)[0]
		for slot, alive := range map[int]bool{3: true, 4: false} {
			if err := moves.CheckDead(g, func(addr string) bool { return addr == f.Config.Addr(0, slot) }); alive != (err != nil) {
				t.Errorf("calling slot %d gone gave %v", slot, err)
			}
		}
	})
}
