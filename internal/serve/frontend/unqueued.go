package frontend

import (
	"cmp"
	"slices"
	"time"
)

// Every budget of work in flight follows the time that an answer takes with no queue, since by Little's law
// a voter needs that much of its work in flight to keep busy. Distance, disks and other programs all change that time,
// so it is measured in every state. While there is room, it is the usual time of an interval's quickest answer.
//
// In an overload every request has a queue ahead of it. But the voter then cuts its budget whenever answers are slow, and
// if half as much in flight hardly shortens them, no queue caused the delay. That shows when the time has risen.
// To see whether it has fallen, the voter now and then makes such cuts on purpose. See journal/one-rule-for-admission.md.
const (
	// These are in intervals. The rise is slow, so that the queue with which a small excess begins hardly counts.
	risesOver, fallsOver = 128, 32
	// Small rounds cost more for each command. So a voter keeps up to usualTimes its usual queue, or
	// the load that it was carrying near its limit would now be an overload too.
	usualTimes = 3
	// Cuts on purpose lose the work of a few answers' time, so they are rare.
	remeasureAfter = 4 * time.Second
)

// A sample has the means of an interval's answers: their time, and the budget and the weight in flight when they were let in.
type sample struct {
	took          time.Duration
	budget, ahead int
}

// samples are the latest, newest first. A stall delays requests with any budget, so nothing is decided by one alone.
type samples [3]sample

// unqueued estimates that time.
type unqueued struct {
	time       time.Duration
	measuredAt time.Duration
	// usual is from before an overload, or zero once that has measured the time.
	usual sample
	// remeasuring asks for cuts, whatever the goal.
	remeasuring bool
	// beforeCut is from before the halving that is under way, or zero.
	beforeCut sample
}

// goal is how long a request should take in an overload.
func (u *unqueued) goal() time.Duration { return 2*u.time + allowedQueue }

// headroom returns by what factor more could have been in flight, in an overload. Under one it asks for a cut.
func (u *unqueued) headroom(s sample) float64 {
	took := float64(s.took + 1)
	usual := min(float64(u.usual.took)/took, float64(u.usual.ahead)/float64(s.ahead+1))
	return max(float64(u.goal())/took, usualTimes*usual)
}

// noteUsual takes an interval in which there was room, outside an overload.
func (u *unqueued) noteUsual(now, quickest time.Duration, s sample) {
	if u.measuredAt == 0 {
		u.time = quickest
	}
	if u.usual.took == 0 {
		u.usual.took = u.time
	}
	*u = unqueued{time: toward(u.time, quickest), measuredAt: now, usual: sample{
		took: toward(u.usual.took, s.took), ahead: u.usual.ahead + (s.ahead-u.usual.ahead)/risesOver,
	}}
}

// toward moves an average by one interval. A stall counts for little.
func toward(average, took time.Duration) time.Duration {
	if took < average {
		return average - (average-took)/fallsOver
	}
	return average + min(took-average, average+time.Millisecond)/risesOver
}

// noteOverloaded takes an interval of an overload. It reports whether it has measured the time afresh. The last cut has then gone too far.
func (u *unqueued) noteOverloaded(now time.Duration, latest samples) (measured bool) {
	u.remeasuring = u.remeasuring || u.time > allowedQueue && now-u.measuredAt > remeasureAfter
	newest, before := latest[0], u.beforeCut
	budget := max(latest[0].budget, latest[1].budget, latest[2].budget)
	slices.SortFunc(latest[:], func(a, b sample) int { return cmp.Compare(a.took, b.took) })
	quickest, typical := latest[0], latest[1]
	halved := budget <= before.budget/2
	inVain := halved && quickest.took > before.took*3/4 && typical.ahead < before.ahead*3/4
	switch {
	case !u.remeasuring && u.headroom(quickest) >= 1:
		u.beforeCut = sample{}
	case inVain, budget <= leastBudget, typical.took <= allowedQueue:
		*u = unqueued{time: typical.took, measuredAt: now}
		return true
	case halved, before == sample{}:
		u.beforeCut = sample{typical.took, newest.budget, typical.ahead}
	}
	return false
}

// leastTrial is the least budget until the last cut has been judged.
func (u *unqueued) leastTrial() int { return u.beforeCut.budget * 9 / 20 }
