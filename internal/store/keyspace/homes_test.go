package keyspace

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAResizeLeavesEachGroupAnEvenShareOfOneHome(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		a, b := random.IntN(8000), 8000+random.IntN(8000)
		homes := []Range{{First: 0, Last: a}, {First: a + 1, Last: b}, {First: b + 1, Last: HashSlots - 1}}
		m := Even(1 + random.IntN(40))
		for range 4 {
			groups := 3 + random.IntN(40)
			m = m.After(m.BalanceWithin(groups, homes))
			var sizes [3][]int
			total := 0
			for group := range groups {
				shares := Shares(m.RangesOf(group), homes)
				most := slices.Max(shares)
				home := slices.Index(shares, most)
				sizes[home], total = append(sizes[home], most), total+most
			}
			uneven := slices.ContainsFunc(sizes[:], func(of []int) bool { return slices.Max(of)-slices.Min(of) > 1 })
			if again := m.BalanceWithin(groups, homes); total != HashSlots || uneven || len(again) > 0 {
				t.Fatalf("seed %d: the homes %v have groups of %v, and a second plan has %v", seed, homes, sizes, again)
			}
		}
	}
}

func TestAGrowMovesNoHashSlotBetweenHomes(t *testing.T) {
	homes, before := Even(2).Ranges(), Even(4)
	transfers := before.BalanceWithin(7, homes)
	for _, transfer := range transfers {
		from, to := Shares(before.RangesOf(transfer.Source), homes), Shares(before.After(transfers).RangesOf(transfer.Target), homes)
		if slices.Index(from, 0) != slices.Index(to, 0) {
			t.Errorf("%+v goes from a group with the shares %v to one with %v", transfer, from, to)
		}
	}
}
