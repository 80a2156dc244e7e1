package main

import (
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"
)

func TestARefusalIsFinalUnlessAnOperatorSeatsThatProcess(t *testing.T) {
	for _, c := range []struct {
		name   string
		order  Order
		broken bool
	}{
		{"a replace that names it", Order{3, 4, []string{"replace", "--with", "10.9.0.1"}}, false},
		{"a replace that names another", Order{3, 4, []string{"replace", "--with", "10.9.0.2"}}, true},
		{"a replace before the refusal", Order{0, 0.5, []string{"replace", "--with", "10.9.0.1"}}, true},
		{"a recover of its group", Order{3, 4, []string{"recover", "--group", "1", "--confirm", "p"}}, false},
		{"a recover of another", Order{3, 4, []string{"recover", "--group", "0", "--confirm", "p"}}, true},
		{"a site that is lost", Order{3, 4, []string{"site", "lose", zoneOf("10.9.0.1")}}, true},
		{"its site's return", Order{3, 4, []string{"site", "return", zoneOf("10.9.0.1")}}, false},
		{"another site's return", Order{3, 4, []string{"site", "return", "elsewhere"}}, true},
		{"only a plan", Order{3, 4, []string{"recover", "--group", "1"}}, true},
	} {
		v := judge(&Record{
			Refusals: []Refusal{{1, 2, "boot"}},
			Orders:   []Order{c.order},
			Probes:   []Probe{{From: 5, To: 6, Host: "10.9.0.1", Boot: "boot", Group: 1, Ready: true}},
		})
		if v.broken[113] > 0 != c.broken {
			t.Errorf("%s: the breaches were %v", c.name, v.examples)
		}
	}
}

func TestTooLateNeedsAnOldIDOrARecovery(t *testing.T) {
	recovery := []Order{{100, 110, []string{"recover", "--confirm", "p"}}}
	for id, broken := range map[LateID]bool{
		{Born: 10, At: 10 + window - 1}: true,
		{Born: 10, At: 10 + window}:     false,
		{Born: 95, At: 111}:             false,
		{Born: 114, At: 115}:            false,
		{Born: 116, At: 117}:            true,
	} {
		if v := judge(&Record{LateIDs: []LateID{id}, Orders: recovery}); v.broken[114] > 0 != broken {
			t.Errorf("%+v: the breaches were %v", id, v.examples)
		}
	}
}

func TestOnlyAnIDFromBeforeARecoversReturnIsExcused(t *testing.T) {
	t.Cleanup(func() { recoveredAt = atomic.Value{} })
	born := func(at time.Duration) string { return fmt.Sprint(epoch.Add(at).UnixMilli(), "-1") }
	early, late := born(43*time.Second), born(48*time.Second)
	if predatesRecovery(early) {
		t.Error("an ID was excused with no recover")
	}
	recoveredAt.Store(math.Inf(1))
	if !predatesRecovery(late) || predatesRecovery("") {
		t.Error("during a recover, just the calls with dated IDs must be excused")
	}
	recoveredAt.Store(47.5)
	if !predatesRecovery(early) || predatesRecovery(late) {
		t.Error("after a recover, just the IDs from before its return must be excused")
	}
}
