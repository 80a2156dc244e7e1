package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

func TestAWriteThatWasScreenedByAStartingVoterIsNotApplied(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		five := []*Process{a, b, c, d, e}
		kill(five...)
		restartAll(five)
		sent, refused := 0, 0
		for range 1000 {
			for _, p := range five {
				p.input(func(now time.Duration) {
					if p.voter.Sessions().Level() > session.FirstLevel {
						return
					}
					request := voter.NewRequest(&session.Op{Kind: session.Set, Key: []byte("early")}, func(_ *session.Result, refusal *voter.Refusal) {
						if refusal != nil {
							refused++
						}
					})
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
