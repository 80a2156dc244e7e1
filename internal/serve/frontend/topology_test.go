package frontend

import (
	"strings"
	"testing"
)

func TestClusterNodesAlwaysSaysWhichNodeIsMyself(t *testing.T) {
	for _, groups := range []int{1, 21, 400} {
		for slot, line := range []string{
			"10.0.0.0:7000@7001 myself,master",
			"10.0.0.1:7000@7001 myself,slave",
			"10.9.9.9:7000@7001 myself,slave", // the map has this slot vacant
		} {
			s, _ := newService(groups, Config{})
			s.cfg.Slot, s.cfg.Addr = slot, "10.9.9.9:7000"
			w := dial(s)
			w.send(frame("CLUSTER", "MYID"))
			id := strings.Trim(show(w.read())[0], `"`)
			w.send(frame("CLUSTER", "NODES"))
			nodes := string(w.read())
			want := id + " " + line
			if !strings.Contains(nodes, want) || strings.Count(nodes, "myself") != 1 {
				t.Errorf("with %d groups, expected one line like %q in:\n%.500s", groups, want, nodes)
			}
		}
	}
}
