package moves

import (
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

func TestNoOrderIsRepeatedWhileItsTargetMayBeClosed(t *testing.T) {
	restored := session.Restoration{ID: "restored"}
	for name, c := range map[string]struct {
		source, target session.Restoration
		led, want      bool
	}{
		"it is closed":                       {target: session.Restoration{ID: "restored", Closed: true}, led: true},
		"it serves after a restore":          {source: restored, target: restored, led: true, want: true},
		"it is down after a restore":         {source: restored},
		"it is down, and none has been made": {want: true},
	} {
		target := &admin.Group{Number: 1, Restore: c.target}
		if c.led {
			target.Slots = []admin.Process{{Condition: admin.Leader, Status: &adminapi.Status{Status: voter.Status{Role: voter.Leader}}}}
		}
		if err := checkOpen(&admin.Group{Restore: c.source}, target); (err == nil) != c.want {
			t.Errorf("if %s, the check gives %v", name, err)
		}
	}
}
