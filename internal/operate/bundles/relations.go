package bundles

import (
	"context"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/operate/admin"
)

// RelationsOf says how each bundle that a voter has stands to the folder's, if that has one.
func RelationsOf(c *admin.Client, groups []*admin.Group) map[string]bundle.Relation {
	own := c.Config.Bundle()
	if own == nil {
		return nil
	}
	relations := map[string]bundle.Relation{own.ID(): bundle.Same}
	for _, g := range groups {
		for _, p := range g.Running() {
			if _, known := relations[p.Status.Bundle]; !known && p.Status.Bundle != "" {
				relations[p.Status.Bundle] = relationOf(c, p, own)
			}
		}
	}
	return relations
}

// relationOf says how a voter's bundle stands to the folder's, or Foreign if that is unknown.
func relationOf(c *admin.Client, p admin.Process, own *bundle.Bundle) bundle.Relation {
	if own.Includes(p.Status.Bundle) {
		return bundle.Older
	}
	if s := NewExchange(c.Config, "").Ask(context.Background(), "", []string{p.Addr}, own); s.Err == nil {
		return s.Head.Compare(own)
	}
	return bundle.Foreign
}
