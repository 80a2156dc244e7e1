package sim

import (
	"bytes"
	"testing"
	"time"
)

func TestDamageToEachRunningVotersLogInTurnLosesNothing(t *testing.T) {
	scenario(t, func(w *World) {
		const key = "a key that the files show"
		a, b, c, d, e := serving(w)
		five := []*Process{a, b, c, d, e}
		w.Idle(time.Hour) // or a checkpoint might drop the damaged file
		kept := save(w, key)
		for _, p := range five {
			w.AwaitWrite()
			w.Run(second)
			for _, file := range p.Dir.Files() {
				if at := bytes.Index(p.Dir.Read(file), []byte(key)); at >= 0 {
					p.Dir.Rot(file, at)
				}
			}
			w.Require("its log is damaged", p.stillDamaged())
			w.Require("it is mended", w.Within(10*second, func() bool { return !p.stillDamaged() }))
			seated(w, five...)
		}
		restartAll(five)
		kept()
	})
}
