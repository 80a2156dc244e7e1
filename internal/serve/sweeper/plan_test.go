package sweeper

import (
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
)

// The model is one leader, for an hour in which a steady number of aliases is replaced each second.
func TestWorkFollowsWhatThereIsToFree(t *testing.T) {
	const seconds = 3600
	for _, c := range []struct{ groups, inUse, perSecond, mostChecks, mostDials, mostUnused int }{
		{groups: 400, inUse: 1000},
		{groups: 400, inUse: 67_500},
		{400, 67_500, 100, 140, 1, 52_000},
		{400, 67_500, 2000, 2800, 16, 54_000},
		{400, 1000, 100, 3, 1, 52_000},
		// While the panel is the whole fleet, the unused are what a few seconds bring, at a bounded rate of checks.
		{groups: panelSize, inUse: 100_000},
		{panelSize, 100_000, 100, 20_100, 0, 500},
		{panelSize, 100_000, 2000, 20_100, 0, 10_000},
		{panelSize, 100_000, 50_000, 100_000, 0, 50_000},
	} {
		var p planner
		var unused, worst, checks, dials int
		for second := range seconds {
			unused += c.perSecond
			worst = max(worst, unused)
			sample := survey{reserved: (c.inUse + unused) * panelSize / c.groups, unused: unused * panelSize / c.groups}
			sample.partial = c.groups > panelSize
			now := time.Unix(int64(second), 0)
			if extent, pays := p.choose(sample, now); extent != nothing {
				if !pays {
					p.rest(c.inUse, c.groups-panelSize, now)
				}
				unused, checks, dials = 0, checks+c.inUse, dials+c.groups-panelSize
			}
		}
		if checks > c.mostChecks*seconds || dials > c.mostDials*seconds || worst > c.mostUnused {
			t.Errorf("%+v: %d checks of aliases in use, %d connections, and up to %d unused", c, checks, dials, worst)
		}
	}
}

func TestAFewUnusedReservationsAreSweptOnceTheyStopComing(t *testing.T) {
	var p planner
	few, now := survey{reserved: 10_000, unused: 1, partial: true}, time.Unix(0, 0)
	expect := func(after time.Duration, want extent) {
		t.Helper()
		if got, _ := p.choose(few, now.Add(after)); got != want {
			t.Errorf("after %v: got %v, want %v", after, got, want)
		}
	}
	expect(0, nothing)
	expect(grace, untidyGroups)
	p.rest(few.reserved, 0, now.Add(grace))
	expect(2*grace, nothing)
	expect(time.Minute, untidyGroups)
}

func TestThePanelStaysSmallAndFindsAGroupThatHasMostReservations(t *testing.T) {
	var p panel
	reserved, now := slices.Repeat([]int{1}, 400), time.Unix(0, 0)
	p.update(reserved, now)
	before := slices.Clone(p.groups)
	if p.update(reserved, now.Add(rotateEvery-1)); len(before) != panelSize || !slices.Equal(p.groups, before) {
		t.Errorf("the panel was %v, and is now %v", before, p.groups)
	}
	reserved[7] = 1 << 40
	p.update(reserved, now.Add(rotateEvery))
	if p.update(reserved, now.Add(2*rotateEvery)); len(p.groups) != panelSize || !slices.Contains(p.groups, 7) {
		t.Errorf("the panel is %v", p.groups)
	}
}

func TestASweepHurriesOnlyOnceItHasFallenBehind(t *testing.T) {
	const most = maxConnections * pipelineSize
	for unused, want := range map[int]int{0: 128, 25: 128, 30: 128, 50: 1024, 75: most, 100: most} {
		if got := stride(unused, 100); got != want {
			t.Errorf("with %d%% unused it checks %d at once, want %d", unused, got, want)
		}
	}
}

func TestOpenBugALargeGroupKeepsAnUnusedAliasForOverTenSeconds(t *testing.T) {
	const inUse = 1_000_000
	var p planner
	swept := time.Unix(0, 0)
	p.rest(inUse, 0, swept)
	extent, _ := p.choose(survey{reserved: inUse + 1, unused: 1, untidy: []int{0}}, swept.Add(30*time.Second))
	openbug.Shows(t, extent == nothing, "a group with %d reservations is not swept again within 30 s", inUse)
}
