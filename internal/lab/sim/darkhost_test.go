package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestAWitnessKeepsItsRoomForARestartWhileItsDiskStaysFull(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		w.RestartBytes = 1 << 20
		_, b, _, _, _ := serving(w)
		w.Run(5 * second)
		for range 5000 { // another program takes whatever is free
			w.Run(ms)
			b.Dir.Limit(b.Dir.Usage())
		}
		kept, five, era := save(w, "saved"), w.Processes(), w.Roster().Era
		restartAll(five)
		w.Await("an era begins", func() bool { return w.Roster().Era != era })
		kept()
	})
}

// A witness that restarted without its dark slots would vouch for the group's old disks. See journal/short-restart.md.
func TestAWitnessWaitsForDarkSlotsThatAloneShowARollback(t *testing.T) {
	for restored := 1; restored <= 2; restored++ {
		variant(t, fmt.Sprint(restored, " of its disks restored"), func(w *World) {
			five := atRestWithWitnesses(w, 1)
			voters := w.Witnesses[0].Processes()
			kill(voters[3:]...)
			save(w, "earlier")
			ofWitness, ofGroup := backUpAll(voters[:restored]), backUpAll(five)
			kept, own := save(w, "saved"), make([]*Directory, len(five))
			for slot, p := range five {
				own[slot] = p.Dir
			}
			w.Run(3 * second) // so that it is in no tail
			kill(voters[:3]...)
			restartAllOn(five, ofGroup)
			restartAllOn(voters[:restored], ofWitness)
			restartAll(voters[3:])
			noRollCall(w, 2*time.Minute)
			restartAll(voters[restored:3])
			latched(w, five[0], "the witnesses have recorded")
			restartAllOn(five, own)
			seated(w, five...)
			kept()
		})
	}
}
