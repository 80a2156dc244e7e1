package moves

import (
	"testing"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/session"
)

func TestNoOrderIsRepeatedWhileItsTargetMayBeClosed(t *testing.T) {
	restored := session.Restoration{ID: "restored"}
	for name, c := range map[string]struct {
		source, target session.Restoration
		want           bool
	}{
		"it is closed":                       {target: session.Restoration{ID: "restored", Closed: true}},
		"it is down after a restore":         {source: restored},
		"it is down, and none has been made": {want: true},
	} {
		if err := checkOpen(&admin.Group{Restore: c.source}, &admin.Group{Number: 1, Restore: c.target}); (err == nil) != c.want {
			t.Errorf("if %s, the check gives %v", name, err)
		}
	}
}
