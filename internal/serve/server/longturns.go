package server

import (
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/store/session"
)

// turnWindow is the least time for which a long turn stays in the metrics. It outlasts the usual gap between two scrapes.
const turnWindow = time.Minute

// turnPhases name the parts of a turn: handling what has arrived, the voter's own step, which applies entries, and sending.
var turnPhases = [...]string{"input", "voter", "output"}

// turnCauses are the phases, and then the store's chores.
const turnCauses = len(turnPhases) + session.Chores

func turnCause(cause int) string {
	if cause < len(turnPhases) {
		return turnPhases[cause]
	}
	return session.Chore(cause - len(turnPhases)).String()
}

// longTurns records how long the loop's turns take. Every request waits for the turn that is under way.
type longTurns struct {
	all adminapi.Histogram
	// current and previous have the longest of each cause, in the window that began at since and in the one before.
	current, previous [turnCauses]time.Duration
	since             time.Duration
	// effort is the store's after the last turn that was observed, and unobserved after the next.
	effort, unobserved [session.Chores]int64
}

// observe puts a turn down to the heaviest chore, if that accounts for a quarter of it, and otherwise to its longest phase.
// A unit of effort takes about a nanosecond.
func (t *longTurns) observe(now time.Duration, phases [len(turnPhases)]time.Duration, effort [session.Chores]int64) {
	var took time.Duration
	cause := 0
	for i, phase := range phases {
		took += phase
		if phase > phases[cause] {
			cause = i
		}
	}
	heaviest := took / 4
	for chore := range effort {
		if work := time.Duration(effort[chore] - t.effort[chore]); work > heaviest {
			heaviest, cause = work, len(turnPhases)+chore
		}
	}
	t.roll(now)
	t.effort, t.current[cause] = effort, max(t.current[cause], took)
	t.all.Observe(took.Seconds(), 1)
}

func (t *longTurns) roll(now time.Duration) {
	for range min((now-t.since)/turnWindow, 2) {
		t.previous, t.current, t.since = t.current, [turnCauses]time.Duration{}, now
	}
}

// observeLastTurn follows the voter's step in each turn. This one's time is not known until the next.
func (s *server) observeLastTurn(now time.Duration) {
	t := &s.longTurns
	t.observe(now, s.loop.LastTurn(), t.unobserved)
	t.unobserved = s.voter.Sessions().Effort()
}

func (t longTurns) clone() longTurns {
	t.all = t.all.Clone()
	return t
}

func newLongTurns() longTurns { return longTurns{all: adminapi.NewHistogram(latencyBounds)} }

func (t *longTurns) collect(e exporter) {
	e.histogram("turn_duration_seconds", "Time that each turn of the voter's loop took, without its sync.", t.all)
	for cause := range turnCauses {
		e.with("cause", turnCause(cause)).gauge("longest_turn_seconds", "The longest turn of the last one to two minutes that had this cause.",
			max(t.current[cause], t.previous[cause]).Seconds())
	}
}
