package recovery

import (
	"time"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/writeid"
)

// firstHorizon gives a new group the horizon of one that has been serving. A client whose clock
// is far behind is then refused from its first write, and not only once some ID has been forgotten.
func firstHorizon(c *admin.Client, groups []*admin.Group) writeid.Span {
	forgotten := writeid.BirthAt(admin.LatestTime(time.Now(), groups).Add(-session.IDMemory(c.Config.IDWindow())))
	return writeid.Span{First: forgotten, Last: forgotten}
}
