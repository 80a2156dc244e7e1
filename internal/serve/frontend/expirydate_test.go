package frontend

import (
	"fmt"
	"testing"
	"time"

	"example.com/muster/internal/store/writeid"
)

func TestNoDateBecomesATTLWhileTheClocksAreInDoubt(t *testing.T) {
	g, doubts := newDatingGroup(t), false
	g.cfg.DoubtsDate = func() bool { return doubts }
	w, date := dial(g.Service), fmt.Sprint(" EXAT ", time.Now().Add(time.Hour).Unix())
	first := "ONCE " + writeid.Dated(g.wall, "a") + " SET k old" + date
	g.expect(w, first, "+OK")

	doubts = true
	g.expect(w, first, "+OK")
	for _, command := range []string{"SET k new", "SET k new GET", "GETEX k"} {
		g.expect(w, command+date, "-ERR the clocks")
	}
	g.expect(w, "SET other v EX 5", "+OK")
	g.expect(w, "MULTI", "+OK")
	g.expect(w, "DEL k", "+QUEUED")
	g.expect(w, "SET k new"+date, "+QUEUED")

	doubts = false
	g.expect(w, "EXEC", "[-ERR the clocks")
	g.expect(w, "GETEX k"+date, `"old"`)
}
