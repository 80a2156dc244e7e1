package aliases

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"strings"

	"example.com/muster/client"
	"example.com/muster/internal/config/udsfnames"
)

// MarkContested must succeed before an alias is taken from a session. If that is a Nudsf item which has
// a unique value by it, this marks its schema, so that the gateways no longer take a free alias for a free value.
func MarkContested(ctx context.Context, fleet *client.Client, loser client.Info, alias string) error {
	at := strings.LastIndex(alias, "/"+udsfnames.UniquePath)
	if !strings.HasPrefix(alias, udsfnames.KeyPrefix) || at < 0 {
		return nil
	}
	for _, id := range loser.TagValues(udsfnames.SchemaTag) {
		key := udsfnames.Key(alias[:at+1], udsfnames.SchemasPath, id)
		_, err := client.Bytes(fleet).Patch(ctx, key, 0, client.Tag(udsfnames.ContestedTag, "true"))
		if err != nil && !errors.Is(err, client.ErrNotFound) { // a gateway checks the items before it stores a lost schema again
			return err
		}
	}
	return nil
}

// markUnchecked has the gateways check a Nudsf schema's items, since a loss may have left them and the schema from different times. Its ETag stays.
func (r *Repair) markUnchecked(ctx context.Context, key string) error {
	for {
		s, err := client.Bytes(r.Client).Get(ctx, key)
		if err == nil {
			shown := cmp.Or(s.Tags[udsfnames.ETagTag], strconv.FormatInt(s.Version, 10))
			err = r.rewrite(ctx, s, client.Tag(udsfnames.UncheckedTag, "true"), client.Tag(udsfnames.ETagTag, shown))
		}
		if errors.Is(err, client.ErrNotFound) {
			return nil
		} else if !errors.Is(err, client.ErrConflict) {
			return err
		}
	}
}
