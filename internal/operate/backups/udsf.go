package backups

import (
	"bytes"
	"slices"

	"example.com/muster/internal/config/udsfnames"
	"example.com/muster/internal/store/session"
)

// markUnchecked has the gateways check each Nudsf schema's items. Those were cut at other instants, and may lack the aliases of their unique values.
// The mark is loaded with the schema, so no write can come before it.
func markUnchecked(it *session.Item) {
	if !bytes.HasPrefix(it.Key, []byte(udsfnames.KeyPrefix)) || !udsfnames.IsSchema(string(it.Key)) {
		return
	}
	if mark := (session.Label{Kind: session.Tag, Name: []byte(udsfnames.UncheckedTag), Value: []byte("true")}); !it.Labels.Has(mark) {
		it.Labels = slices.Clip(it.Labels).Append(mark)
	}
}
