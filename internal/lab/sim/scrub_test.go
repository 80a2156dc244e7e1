package sim

import (
	"bytes"
	"path"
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

// The log's last seconds are idle, so the stamps have been synced. Nothing else vouches for a witness's disks.
func TestAWitnessLatchesIfThreeOfItsLogsLoseTheirEndsAfterAPowerCut(t *testing.T) {
	scenario(t, func(w *World) {
		data := atRestWithWitnesses(w, 1)
		x := w.Witnesses[0].World
		x.SegmentBytes = 1 << 20
		five := x.Processes()
		restartAll(five)
		seated(x, five...)
		save(w, "before")
		kill(five[3:]...)
		ends := map[string]int{}
		for _, p := range five[:3] {
			for _, file := range p.Dir.Files() {
				if path.Ext(file) == ".open" {
					ends[file] = len(bytes.TrimRight(p.Dir.Read(file), "\x00")) - 8 // without the next record's marker
				}
			}
		}
		save(w, "saved")
		kill(data...)
		w.Run(3 * second)
		for _, p := range five[:3] {
			p.Dir.PowerCut()
			for _, file := range p.Dir.Files() {
				if end, found := ends[file]; found {
					p.Dir.Truncate(file, end)
				}
			}
		}
		restartAll(five)
		latched(x, five[0], "empty or damaged")
		x.Excuse() // its recover gives up the lost entries
		restartAll(data)
	})
}
