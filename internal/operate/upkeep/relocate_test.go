package upkeep

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/voter"
)

func TestASlotIsHandedOverOnlyIfItsGroupAndItsNewDiskAllow(t *testing.T) {
	for want, change := range map[string]func(*admin.Group){
		"<nil>":           func(*admin.Group) {},
		"is not whole":    func(g *admin.Group) { g.Slots[1].Condition = admin.Down },
		"make room there": func(g *admin.Group) { g.Others[0].Usage.DiskFree = 1 << 20 },
		"nothing answers": func(g *admin.Group) { g.Others = nil },
		"nil":             func(g *admin.Group) { g.Slots[0].Condition, g.Slots[1].Condition = admin.Down, admin.Down }, // it is a repair
	} {
		g := &admin.Group{Slots: make([]admin.Process, fleet.Slots), Health: admin.Degraded, Latest: &adminapi.Status{StoreBytes: 1 << 20}, Others: []admin.Process{{
			Addr: "new:1", Usage: adminapi.Usage{DiskFree: 1 << 30, DiskSize: 1 << 30},
			Status: &adminapi.Status{Status: voter.Status{Standby: true}},
		}}}
		for slot := range g.Slots {
			g.Slots[slot] = admin.Process{Slot: slot, Condition: admin.Follower}
		}
		change(g)
		r := &Relocator{Mover: &moves.Mover{Client: admin.NewClient(&fleet.Config{})}}
		if got := fmt.Sprint(r.checkHandOver(g, fleet.Relocation{To: "new"}, "new:1")); !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestOnlyAHostThatDoesNotAnswerIsSuggestedAsGone(t *testing.T) {
	g := &admin.Group{Slots: make([]admin.Process, fleet.Slots), Health: admin.Latched}
	for slot := range g.Slots {
		g.Slots[slot] = admin.Process{Slot: slot, Addr: fmt.Sprint("db", slot, ":1"), Condition: admin.Condition(voter.RecoveryRequired)}
	}
	f := &fleet.Config{}
	r := &Relocator{Mover: &moves.Mover{Client: admin.NewClient(f)}}
	if err := r.checkMovable(f, g); err == nil || strings.Contains(err.Error(), "--gone") {
		t.Error("every host answers, and it says", err)
	}
	g.Slots[3].Condition = admin.Down
	if err := r.checkMovable(f, g); !strings.Contains(fmt.Sprint(err), "db3 --gone") {
		t.Error("db3 is down, and it says", err)
	}
}

func TestAHostMustHaveRoomForAllTheVotersThatAreToMoveThere(t *testing.T) {
	for freeMiB, fits := range map[int64]bool{7: false, 8: true} {
		var groups []*admin.Group
		var moves []fleet.Relocation
		for number := range 4 {
			groups = append(groups, &admin.Group{Slots: make([]admin.Process, fleet.Slots), Number: number, Latest: &adminapi.Status{StoreBytes: 1 << 20}, Others: []admin.Process{{
				Addr: "new:1", Usage: adminapi.Usage{DiskFree: (freeMiB - int64(number)) << 20, DiskSize: 1 << 30},
				Status: &adminapi.Status{Status: voter.Status{Standby: true}},
			}}})
			moves = append(moves, fleet.Relocation{Voter: fleet.Voter{Group: number}, To: "new"})
		}
		r := &Relocator{}
		r.expectArrivals(groups, moves)
		var err error
		for _, m := range moves {
			err = cmp.Or(err, r.checkHeir(groups[m.Group], m, "new:1"))
		}
		if (err == nil) != fits {
			t.Errorf("with %d MiB free for four stores of 1 MiB: %v", freeMiB, err)
		}
	}
}
