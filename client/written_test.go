package client

import (
	"testing"
	"unique"
)

func TestAReplyThatWasOvertakenDisplacesNoLaterWrite(t *testing.T) {
	source, target := unique.Make("source"), unique.Make("target")
	for name, late := range map[string]*written{
		"from the last owner":  {position: "earlier", heldIn: source, conn: 3},
		"from the last leader": {position: "earlier", heldIn: target, conn: 1},
	} {
		ws := new(writes)
		ws.note(7, &written{position: "later", heldIn: target, conn: 2})
		ws.note(7, late)
		if w := ws.unjudged(7, target); w == nil || w.also == nil || w.also.position != "later" {
			t.Errorf("%s: the hash slot has %+v to be judged", name, ws[7].Load())
		}
	}
}
