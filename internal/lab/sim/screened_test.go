package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

func TestAWriteThatWasScreenedByAStartingVoterIsNotApplied(t *testing.T) {
	expectScreenedRefused(t, (*session.Batch).Add)
}

// The front end only recalls a write that it means to refuse, as for a feature level that the empty store lacks.
func TestAWriteThatAStartingVoterWouldRejectIsTriedAgain(t *testing.T) {
	expectScreenedRefused(t, (*session.Batch).AddRecall)
}

func expectScreenedRefused(t *testing.T, add func(*session.Batch, *session.Op)) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		five := []*Process{a, b, c, d, e}
		kill(five...)
		restartAll(five)
		sent, refused, write := 0, 0, &session.Op{Kind: session.Set, Key: []byte("early")}
		for range 1000 {
			for _, p := range five {
				p.input(func(now time.Duration) {
					if p.voter.Sessions().Level() > session.FirstLevel {
						return
					}
					request := voter.NewRequest(write, func(_ *session.Result, refusal *voter.Refusal) {
						if refusal != nil {
							refused++
						}
					})
					request.Batch.Reset()
					add(&request.Batch, write)
					request.Screened = true
					sent++
					p.voter.Submit(now, request)
				})
			}
			w.Run(20 * ms)
			if w.Leader() != nil {
				break
			}
		}
		seated(w, five...)
		w.Await("every one is refused", func() bool { return sent > 0 && refused == sent })
	})
}
