package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/operate/adminapi"
	"example.com/muster/internal/operate/fleet"
	"example.com/muster/internal/protocol/voter"
)

func TestARoundMovesOneSlotOfAGroupAndKeepsTheirOrder(t *testing.T) {
	var moves []fleet.Relocation
	for group := range arrivalsPerRound + 1 {
		for slot, to := range []string{"new", fmt.Sprint("other-", group)} {
			moves = append(moves, fleet.Relocation{Voter: fleet.Voter{Group: group, Slot: slot}, To: to})
		}
	}
	round, rest := nextRound(moves)
	second := func(m fleet.Relocation) bool { return m.Slot == 1 }
	if len(round) != arrivalsPerRound || slices.ContainsFunc(round, second) || len(round)+len(rest) != len(moves) {
		t.Errorf("the round is %v, and leaves %v", round, rest)
	}
}

func TestASlotIsHandedOverOnlyIfItsGroupAndItsNewDiskAllow(t *testing.T) {
	for want, change := range map[string]func(*Group){
		"<nil>":           func(*Group) {},
		"is not whole":    func(g *Group) { g.Slots[1].Condition = Down },
		"make room there": func(g *Group) { g.Others[0].Usage.DiskFree = 1 << 20 },
		"nothing answers": func(g *Group) { g.Others = nil },
		"nil":             func(g *Group) { g.Slots[0].Condition, g.Slots[1].Condition = Down, Down }, // it is a repair
	} {
		g := &Group{Health: Degraded, latest: &adminapi.Status{StoreBytes: 1 << 20}, Others: []Process{{
			Addr: "new:1", Usage: adminapi.Usage{DiskFree: 1 << 30, DiskSize: 1 << 30},
			status: &adminapi.Status{Status: voter.Status{Standby: true}},
		}}}
		for slot := range g.Slots {
			g.Slots[slot] = Process{Slot: slot, Condition: Follower}
		}
		change(g)
		r := &Relocator{Mover: &Mover{Client: NewClient(&fleet.Config{})}}
		if got := fmt.Sprint(r.checkHandOver(g, fleet.Relocation{To: "new"}, "new:1")); !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
