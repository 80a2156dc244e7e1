package check

import (
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/lab/drill/record"
)

// A judgement is of one session's history.
type judgement struct {
	key          string
	history      history
	saved        int
	unread       bool  // it had saved writes, and was never read back
	lost         error // a saved write is missing
	illegal      error // no order of the operations explains the replies
	searchGaveUp bool
}

// checkSessions judges each session by itself, which linearizability allows.
func (v *Verdict) checkSessions(r *record.Record, patience time.Duration) {
	byKey := map[string][]*record.Exchange{}
	for _, e := range r.Exchanges {
		byKey[e.Request.Key] = append(byKey[e.Request.Key], e)
	}
	keys, bans := slices.Sorted(maps.Keys(byKey)), indexBans(r.Bans)
	judgements := make([]judgement, len(keys))
	var judges errgroup.Group
	judges.SetLimit(runtime.GOMAXPROCS(0))
	for i, key := range keys {
		judges.Go(func() error {
			judgements[i] = judge(key, byKey[key], bans, patience)
			return nil
		})
	}
	_ = judges.Wait() // none fails
	for _, j := range judgements {
		v.addJudgement(j)
	}
}

func judge(key string, exchanges []*record.Exchange, bans bans, patience time.Duration) judgement {
	j := judgement{key: key}
	if j.history, j.illegal = newHistory(exchanges, bans); j.illegal != nil {
		j.unread = true
		return j
	}
	var last *operation
	if last, j.saved = j.history.lastSaved(); last != nil {
		readBack := j.history.readBack()
		if j.unread = readBack == nil || readBack.From < last.Until; !j.unread {
			j.lost = j.history.lostWrite(last, readBack)
		}
	}
	switch porcupine.CheckOperationsTimeout(model, j.history.forPorcupine(), patience) {
	case porcupine.Illegal:
		j.illegal = fmt.Errorf("no order of its %d operations explains the replies", len(j.history))
	case porcupine.Unknown:
		j.searchGaveUp = true
	}
	return j
}

func (v *Verdict) addJudgement(j judgement) {
	v.Counts.Sessions++
	v.Counts.Operations += len(j.history)
	v.Counts.SavedWrites += j.saved

	switch durable := v.Of(record.Durable); {
	case j.lost != nil:
		durable.add(Broken, "session %s: %v", j.key, j.lost)
	case j.unread:
		durable.add(Unknown, "session %s was not read back", j.key)
	case j.saved > 0:
		durable.pass()
	}
	switch linearizable := v.Of(record.Linearizable); {
	case j.illegal != nil:
		linearizable.add(Broken, "session %s: %v", j.key, j.illegal)
		if v.counterexample == nil {
			v.counterexample = j.history
		}
	case j.searchGaveUp:
		linearizable.add(Unknown, "session %s: the checker ran out of time; check the record again with more --patience", j.key)
	case len(j.history) > 0:
		linearizable.pass()
	}
}

// HasCounterexample reports whether DrawCounterexample has something to draw.
func (v *Verdict) HasCounterexample() bool { return v.counterexample != nil }

// DrawCounterexample writes Porcupine's page about the first illegal history.
func (v *Verdict) DrawCounterexample(w io.Writer) error {
	_, info := porcupine.CheckOperationsVerbose(model, v.counterexample.forPorcupine(), time.Minute)
	return porcupine.Visualize(model, info, w)
}
