package orders

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// MigrationOrder returns the unsigned order that restarts a group which has yet to be enrolled, or why that could lose writes.
func (p Plan) MigrationOrder(wall time.Time) (Order, error) {
	switch {
	case p.Serving:
		return Order{}, errors.New("it has a quorum")
	case p.Migration == nil:
		return Order{}, fmt.Errorf("nothing shows that it has yet to be enrolled: %s", strings.Join(p.Doubts, "; "))
	case len(p.Migration.Doubts) > 0:
		return Order{}, errors.New(strings.Join(p.Migration.Doubts, "; "))
	}
	o, err := p.Migration.Order(Migrate, wall)
	o.Lossless = true // for a founder of the last release, which takes any order for a recovery
	return o, err
}
