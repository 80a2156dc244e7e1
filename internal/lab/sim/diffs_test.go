package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"example.com/muster/internal/store/session"
)

// Three entries are in flight. Two have diffs, and the third rewrites a session that the first has written.
func TestDiffsSurviveWhatBefallsTheirEntries(t *testing.T) {
	for name, befall := range map[string]func(w *World, five []*Process, appends *Trap){
		"a failover": func(w *World, five []*Process, appends *Trap) {
			appends.Release(five...)
			w.Run(100 * ms)
			kill(five[0])
		},
		"a power cut while only the witness and the leader have them": func(w *World, five []*Process, _ *Trap) {
			kill(five...)
			restart(&five[1], &five[2], &five[3], &five[4])
		},
		"a restart from each log": func(w *World, five []*Process, appends *Trap) {
			appends.Release(five...)
			w.Run(100 * ms)
			kill(five...)
			restart(&five[0], &five[1], &five[2], &five[3], &five[4])
		},
	} {
		variant(t, name, func(w *World) {
			w.Limits.CompressAll = false
			five, common := atRestWithWitnesses(w, 1), w.noise(2000)
			set := func(key string, n int) session.Op {
				return session.Op{Kind: session.Set, Key: []byte(key), Value: slices.Concat(common[:900], fmt.Append(nil, n), common[900:])}
			}
			w.Do(set("a", 0))
			w.Do(set("b", 0))
			w.Run(second)
			appends := w.Catch(isAppend)
			for _, op := range []session.Op{set("a", 10), set("b", 200), set("a", 3000)} {
				begin(w, five[0], op)
				w.Run(20 * ms)
			}
			tail := slices.Concat(w.Witnesses[0].Records()[0].Tail...)
			w.Require("the tail has one whole value and two diffs", len(tail) > 2000 && len(tail) < 3000)
			appends.Lift()
			befall(w, five, appends)
			w.AwaitWrite()
			for _, op := range []session.Op{set("a", 3000), set("b", 200)} {
				w.Require("the session has its last value", bytes.Equal(w.Do(get(string(op.Key))).Value, op.Value))
			}
			restart(&five[0])
		})
	}
}
